"""Until the activation, a machine can return to the earlier release, and keeps its pool (UPG2, P1).

A pool of the earlier level is on a disk. Its upgraded server is killed, and the earlier release
takes over. If that refuses the file, the script follows the remedy that it prints. In the control,
the earlier release has served the pool throughout. Needs PREVIOUS_POOLFS, and /tmp on a disk.
"""
import json
import os
import shutil
import signal
import subprocess
import tempfile

from harness.gateway_farm import get_previous_binary, make_content, run_test
from harness.processes import run_checked
from harness.verdict import SetupError
from harness.waiting import wait_until

PATHS = [f"/cache/object{index}" for index in range(50)]


def try_start_server(farm, binary):
    farm.binaries["server"] = binary
    farm.start_single_server("server")

    def is_serving():
        return farm.run_command("operator", "status", farm.url).returncode == 0

    wait_until(lambda: farm.servers["server"].poll() is not None or is_serving(), 30)
    return farm.servers["server"].poll() is None


def roll_back(farm, pool_path, is_control):
    previous_binary = get_previous_binary()
    farm.get_pool_path = lambda node: pool_path
    farm.url = "tcp://" + farm.get_endpoint("server")
    run_checked(previous_binary, "mkfs", pool_path, "--size", "64M")
    status = subprocess.check_output([previous_binary, "status", "--json", pool_path], timeout=40)
    initial_level = json.loads(status)["active_level"]
    if not try_start_server(farm, previous_binary if is_control else farm.binary):
        raise SetupError("the server has not started: " + farm.read_log("server"))
    farm.create_tree()
    farm.start_gateway("writer")
    if any(farm.send_request("writer", "PUT", p, make_content(p))[0] != 201 for p in PATHS):
        raise SetupError("a PUT has failed")
    farm.daemons["writer"].terminate()
    farm.daemons["writer"].wait(30)
    if farm.get_status()["active_level"] != initial_level:
        raise SetupError(f"the pool does not have level {initial_level}")
    farm.stop_server("server", signal.SIGKILL)

    if not try_start_server(farm, previous_binary):
        print(refusal := farm.read_log("server", 1))
        if "fsck --accept" not in refusal:
            return "the earlier release refuses a pool of its level"
        subprocess.run([previous_binary, "fsck", "--accept", pool_path], timeout=40)
        if not try_start_server(farm, previous_binary):
            return "the earlier release refuses a pool of its level, also after its remedy"
    farm.start_gateway("reader")
    lost_paths = [p for p in PATHS if farm.send_request("reader", "GET", p)[1] != make_content(p)]
    return lost_paths and f"{len(lost_paths)} of {len(PATHS)} confirmed objects are lost"


def test(farm, is_control):
    directory = tempfile.mkdtemp(prefix="rollback-", dir="/tmp")
    try:
        if "tmpfs" in subprocess.check_output(["stat", "-f", "-c", "%T", directory], text=True):
            raise SetupError("/tmp is not on a disk")
        return roll_back(farm, os.path.join(directory, "pool"), is_control)
    finally:
        shutil.rmtree(directory)


run_test(test)

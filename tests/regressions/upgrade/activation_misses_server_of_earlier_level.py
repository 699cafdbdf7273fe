"""`poolfs upgrade --activate` must refuse while any server has an earlier level (UPG3).

Case 1 names the pool by its file while a server of that level serves that file. Case 2 has a pair
whose `poolfs arbiter` has that level. In the control, those servers run the program under test.
Needs PREVIOUS_POOLFS.
"""
import subprocess

from harness.gateway_farm import get_previous_binary, run_test
from harness.processes import run_checked
from harness.verdict import SetupError
from harness.waiting import wait_until


def activate_by_file(farm):
    path, url = farm.get_pool_path("single"), "tcp://" + farm.get_endpoint("single")
    run_checked(get_previous_binary(), "mkfs", path, "--size", "64M")
    farm.start_single_server("single")
    if not wait_until(lambda: farm.run_command("operator", "status", url).returncode == 0, 20):
        raise SetupError("the server has not started: " + farm.read_log("single"))
    return subprocess.run([farm.binary, "upgrade", path, "--activate"], timeout=40).returncode == 0


def activate_pair(farm):
    run_checked(get_previous_binary(), "mkfs", farm.get_pool_path("a"), "--size", "64M")
    farm.start_arbiter("arbiter")
    farm.start_peer_server("a", "b", "arbiter")
    farm.start_peer_server("b", "a", "arbiter")
    farm.url = f"tcp://{farm.get_endpoint('a')}+{farm.get_endpoint('b')}"
    farm.require_redundancy()
    return farm.run_command("operator", "upgrade", farm.url, "--activate").returncode == 0


def test(farm, is_control):
    if not is_control:
        farm.binaries = dict.fromkeys(["single", "arbiter"], get_previous_binary())
    results = {"the file's server": activate_by_file(farm), "the arbiter": activate_pair(farm)}
    if is_control:
        return None if results["the arbiter"] else "the activation refuses an upgraded pair"
    return [f"the activation ignores the level of {name}" for name in results if results[name]]


run_test(test)

"""A release must refuse each file of a server whose format it lacks, and must change no file.

The server is killed, so its log has confirmed changes. Each file in turn then gets the first line
of a later level. No message may advise `--accept` or a removal, and the pool is whole once the file
is back. With --control, no file changes.
"""
import hashlib
import pathlib

from harness.disk_ring import DiskRing
from harness.verdict import exit_with_verdict, is_control_run
from harness.waiting import wait_until

FILE_NAMES = (".pool.log", ".pool.sums", ".pool.start", "pool.machines")


def hash_files(ring):
    """The server may recover the machine's other replica."""
    return {name: hashlib.sha256(pathlib.Path(ring.get_path(0, name)).read_bytes()).digest()
            for name in (*FILE_NAMES, "pool")}


def check_refusal(ring, name):
    pathlib.Path(ring.get_path(0, "pool.machines")).touch()
    old_hashes = hash_files(ring)
    ring.clear_server_logs()
    ring.start_server(0)
    wait_until(lambda: ring.servers[0].poll() is not None or ring.is_redundant(), 25, 0.1)
    if ring.servers[0].poll() is None:
        return f"the server runs with a {name} of level 200"
    messages = [ring.read_log("server0")]
    if name != "pool.machines":
        messages.append(ring.run_command("fsck", "--accept", "--force", ring.get_path(0)).stderr)
    for message in messages:
        if "level 200" not in message or "--accept" in message or "remove" in message:
            return f"the refusal of {name} is: {message}"
    if hash_files(ring) != old_hashes and name != "pool.machines":
        return f"the refusal of {name} changes a file"
    return None


def find_bug():
    ring = DiskRing()
    ring.start_pool()
    ring.add_files(20, 20_000)
    ring.cut_power([0])
    for name in () if is_control_run() else FILE_NAMES:
        path = pathlib.Path(ring.get_path(0, name))
        path.touch()
        content = path.read_bytes()
        path.write_bytes(b"poolfs level 200\n" + content)
        if failure := check_refusal(ring, name):
            return failure
        path.write_bytes(content)
    ring.start_server(0)
    if not ring.wait_for_redundancy():
        return "the pool is not redundant with the original files"
    lost_count = ring.count_lost_files()
    return f"{lost_count} confirmed files are lost" if lost_count else None


exit_with_verdict(find_bug, 150)

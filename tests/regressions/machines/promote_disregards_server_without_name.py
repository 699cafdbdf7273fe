#!/usr/bin/env python3
"""`promote --force` must not discard the files of a running server that does not know its name.

After a machine change, cache3 alone has the latest files of some partitions. All servers restart,
and only the name service of cache3 is down. So its server runs, but serves no file.

With --control, the server of cache3 resolves its name.
"""
from harness.named_machines import list_bad_files, run_test, write_files

FIRST_MACHINES = ["cache0", "cache1", "cache2"]
NAMES = [f"entry{index}" for index in range(24)]
# Gives the command its own /etc/hosts, which is the file $0.
WITH_HOSTS_FILE = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"']


def test(machines, is_control):
    url = machines.start_ring(FIRST_MACHINES)
    machines.start_waiting_server("cache3", FIRST_MACHINES)
    machines.run_change("machine", "remove", url, "cache2", "--add", "cache3")
    machines.stop_server("cache2")
    mount_point = machines.mount_pool("writer", url)
    machines.stop_server("cache1")
    write_files(mount_point, NAMES)
    machines.unmount_pool("writer")
    for node in ("cache0", "cache3"):
        machines.stop_server(node)

    def copy_hosts_file(is_complete):
        with open("/etc/hosts") as source, open(machines.get_path("cache3.hosts"), "w") as target:
            target.write(source.read() if is_complete else "127.0.0.1 localhost\n")

    copy_hosts_file(is_control)
    make_command = machines.make_command
    machines.make_command = lambda *arguments: [
        *WITH_HOSTS_FILE, machines.get_path("cache3.hosts"), *make_command(*arguments)
    ]
    machines.start_waiting_server("cache3", FIRST_MACHINES)
    machines.make_command = make_command
    for node in ("cache0", "cache1"):
        machines.start_waiting_server(node, FIRST_MACHINES)
    if is_control:
        machines.require_redundancy(url)
    result = machines.run_command("operator", "promote", url, "--force", timeout=60)
    print(result.stdout + result.stderr)
    copy_hosts_file(True)
    if not machines.is_redundant_within(url, 20):
        return "the pool is not redundant after the name resolves"
    mount_point = machines.try_mount("reader", url)
    if mount_point is None:
        return "an older file was promoted, and a mount fails: " + machines.read_log("reader", 1)
    if errors := list_bad_files(mount_point, NAMES):
        return f"{len(errors)} of {len(NAMES)} confirmed files are lost: {errors[:3]}"
    return None


run_test(test)

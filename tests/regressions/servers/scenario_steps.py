"""Steps that several scripts perform on a network_cluster.Network."""
import os
import signal
import subprocess

from harness.files import read_partitions, write_partitions
from harness.waiting import wait_until

BOOT_SCRIPT = """
  echo "$1" > boot_id
  mount --bind disk /var/lib
  mount --bind boot_id /proc/sys/kernel/random/boot_id
  mount -t tmpfs tmpfs /sys/class
  mkdir -p /sys/class/dmi/id
  echo "$2" > /sys/class/dmi/id/product_uuid
  exec "$3" mount ../pool mount --foreground --fuse-transport dev
"""


def boot_machine(network, node, firmware_uuid):
    """Mounts the pool in a mount namespace with its own boot ID, and returns the mount point."""
    directory = f"{network.directory}/{node}"
    for name in ("disk", "mount"):
        os.makedirs(f"{directory}/{name}", exist_ok=True)
    command = ["unshare", "--mount", "sh", "-ec", BOOT_SCRIPT, "boot", node, firmware_uuid]
    daemon = network.daemons[node] = subprocess.Popen([*command, network.binary], cwd=directory)
    network.processes.append(daemon)
    path = f"/proc/{daemon.pid}/root{directory}/mount"
    assert wait_until(lambda: os.stat(path).st_dev != os.stat(directory).st_dev, 30)
    return path


def replace_machines_during_pause(network, replacement_count, is_cut_off=False):
    """Returns a description of the bug if the paused mount then fails to read its file."""
    machines = ["a", "b", "c"]
    options = ("--failover-timeout", "1h")
    path = network.mount_pool("host", network.start_ring(machines, *options))
    content = os.urandom(1 << 20)
    write_partitions(path, content)
    network.daemons["host"].send_signal(signal.SIGSTOP)
    try:
        if is_cut_off:
            network.partition_nodes(["host"], machines)
        for index, node in enumerate(["d", "e", "f"][:replacement_count]):
            network.stop_server(machines[index], signal.SIGKILL)
            machines[index] = node
            network.start_ring_server(node, machines, *options)
            assert network.wait_for_redundancy(network.get_ring_url(machines), 40)
    finally:
        network.daemons["host"].send_signal(signal.SIGCONT)
    result = read_partitions(path, content)
    if result != content:
        return f"the read gives {result!r:.40}: {network.read_log('host', 1).strip()}"


def start_peer_pair(network):
    """Starts the servers `a` and `b` with the arbiter `c`, and returns the URL of their pool."""
    result = network.run_local_command("mkfs", network.get_pool_path("a"), "--size", "64M")
    result.check_returncode()
    network.start_arbiter("c")
    for node, peer in ("ab", "ba"):
        network.start_peer_server(node, peer, "c", "--failover-timeout", "30s")
    url = network.get_ring_url(["a", "b"])
    assert network.wait_for_redundancy(url, 90), network.read_log("a")
    return url

"""Fills and measures cache trees, and starts gateways and uploads."""
import hashlib
import http.client
import os

from harness.cluster import Host
from harness.files import KIB, MIB, write_sized_file
from harness.network import find_free_port, is_listening
from harness.verdict import SetupError
from harness.waiting import wait_until


def make_digest(key):
    return hashlib.sha256(str(key).encode()).hexdigest()


def publish_entry(tree, key, size):
    """Writes a temporary file in `tree`, and renames it to cas/DIGEST."""
    os.makedirs(f"{tree}/cas", exist_ok=True)
    path = f"{tree}/cas/{make_digest(key)}"
    write_sized_file(f"{path}.part", size)
    os.rename(f"{path}.part", path)
    return path


def append_until_error(descriptor, max_size, chunk_size=MIB):
    """Returns the written size, and the errno that ended the writes, or 0."""
    size = 0
    try:
        while size < max_size:
            size += os.write(descriptor, b"f" * chunk_size)
    except OSError as error:
        return size, error.errno
    return size, 0


def fill_pool(path):
    """Appends to `path` until not even one block can be written."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    size = sum(append_until_error(descriptor, 4096 * MIB, chunk)[0] for chunk in (MIB, 4 * KIB))
    os.close(descriptor)
    return size


def measure_directory(directory):
    """Returns the number of files below `directory`, and their size in whole 4 KiB blocks."""
    sizes = {}
    for parent, _, names in os.walk(directory):
        for name in names:
            try:
                status = os.lstat(f"{parent}/{name}")
            except OSError:
                continue
            sizes[status.st_ino] = -(-status.st_size // 4096) * 4096
    return len(sizes), sum(sizes.values())


def get_tree_size(cluster):
    """Returns the size in bytes that `poolfs status` reports for the only cache tree."""
    return cluster.get_status()["cache_trees"][0]["size"]


def start_gateway(cluster, *options, port=None, user=None, pool=None, host_name=None):
    name, port = f"gateway{len(cluster.hosts)}", port or find_free_port()
    prefix = (
        ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host_name]
        if host_name
        else []
    )
    credentials = {} if user is None else {"user": user, "group": user, "extra_groups": []}
    arguments = ("gateway", pool or cluster.pool, "--http-listen", f"127.0.0.1:{port}", *options)
    process = cluster.start_process(name, *arguments, prefix=prefix, **credentials)
    host = Host(cluster.get_path(name), port, process)
    cluster.hosts.append(host)
    wait_until(lambda: is_listening(port) or process.poll() is not None, 20)
    if process.poll() is not None or host.send_request("GET", "/readyz")[0] != 200:
        raise SetupError(f"the gateway is not ready: {host.read_log()}")
    return host


def begin_upload(host, path, size, first_part):
    """Returns a connection that has sent the headers of a PUT of `size` bytes, and `first_part`."""
    connection = http.client.HTTPConnection("127.0.0.1", host.port, timeout=60)
    connection.putrequest("PUT", path)
    connection.putheader("Content-Length", str(size))
    connection.endheaders()
    connection.send(first_part)
    return connection

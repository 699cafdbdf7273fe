"""HTTP clients in a private network namespace, which the daemon treats as remote."""
import ctypes
import os
import subprocess

from harness.verdict import SetupError

CLONE_NEWNET = 0x40000000
TOKEN = "0123456789abcdef"
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
ADDRESS = "192.0.2.1"
LIBC = ctypes.CDLL(None, use_errno=True)


def enter_namespace(descriptor):
    if LIBC.setns(descriptor, CLONE_NEWNET) != 0:
        raise SetupError(f"setns fails with errno {ctypes.get_errno()}")


def create_namespaces():
    """Returns two new network namespaces with a link between them, and enters the first."""
    namespaces = []
    for _ in range(2):
        if LIBC.unshare(CLONE_NEWNET) != 0:
            raise SetupError(f"unshare fails with errno {ctypes.get_errno()}")
        namespaces.append(os.open("/proc/self/ns/net", os.O_RDONLY))
    for namespace, commands in (
        (
            namespaces[1],
            f"link add client type veth peer server netns /proc/{os.getpid()}/fd/{namespaces[0]}\n"
            "address add 192.0.2.2/24 dev client\nlink set client up\n",
        ),
        (namespaces[0], f"address add {ADDRESS}/24 dev server\nlink set server up\nlink set lo up"),
    ):
        enter_namespace(namespace)
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return namespaces


def read_response(connection):
    response = connection.getresponse()
    return response.status, response.read()


def send_request(connection, method, path, body=None):
    connection.request(method, path, body, HEADERS)
    return read_response(connection)

"""Starts each daemon in a PID namespace of its own, as in a container whose mount propagates to its
machine.
"""
import concurrent.futures
import ctypes
import os
import subprocess

from harness.waiting import wait_or_fail

CLONE_NEWPID = 0x20000000


def start_hosts(cluster, is_control, *options):
    """Returns two mount points. With `is_control`, the daemons share the PID namespace of their
    callers.
    """
    subprocess.run(["mount", "--make-shared", "/dev/shm"], check=True)
    cluster.create_pool()

    def start_daemon(mount):
        if not is_control and ctypes.CDLL(None).unshare(CLONE_NEWPID):
            raise RuntimeError("unshare(CLONE_NEWPID) has failed")
        command = [
            "unshare",
            "--mount-proc",
            "--propagation",
            "unchanged",
            cluster.binary,
            "mount",
            cluster.url,
            mount,
            "--foreground",
            *options,
        ]
        with open(f"{cluster.directory}/hosts.log", "a") as log:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    mounts = [f"{cluster.directory}/host{index}" for index in range(2)]
    for mount in mounts:
        os.mkdir(mount)
        # unshare() affects only the children of the calling thread.
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            cluster.daemons[mount] = executor.submit(start_daemon, mount).result()
        cluster.processes.append(cluster.daemons[mount])
        wait_or_fail(lambda: os.path.ismount(mount), 20, f"mount at {mount}", interval=0.02)
    return mounts

#!/usr/bin/env python3
"""`mount --allow-idmap` works if the newest other mount is unmounted just after the daemon has
listed it, which a preloaded library does. With --control, nothing is unmounted.
"""
import os
import subprocess

from harness.mount_cluster import run_test

LIBRARY_SOURCE = b"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/mount.h>
enum { kListmountCall = 458 };
long syscall(long number, long a, long b, long c, long d, long e, long f) {
  long (*next)(long, ...) = dlsym(RTLD_NEXT, "syscall");
  const long result = next(number, a, b, c, d, e, f);
  if (number == kListmountCall && result > 0) umount2(OTHER_MOUNT, MNT_DETACH);
  return result;
}
"""


def test(cluster, is_control):
    cluster.start_hosts(0)
    path, other, library = (f"{cluster.directory}/{name}" for name in ("host", "other", "lib.so"))
    os.mkdir(path)
    os.mkdir(other)
    command = ["cc", "-shared", "-fPIC", f'-DOTHER_MOUNT="{other}"', "-xc", "-", "-o", library]
    subprocess.run(command, input=LIBRARY_SOURCE, check=True)

    def can_mount(environment):
        command = [cluster.binary, "mount", cluster.url, path, "--allow-other", "--allow-idmap"]
        if subprocess.run(command, env={**os.environ, **environment}).returncode != 0:
            return False
        subprocess.run(["umount", "--lazy", path], check=True)
        return True

    if not can_mount({}):
        print("this kernel does not support --allow-idmap")
        return None
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", other], check=True)
    if not can_mount({} if is_control else {"LD_PRELOAD": library}):
        return "the mount failed beside an unrelated unmount"


run_test(test)

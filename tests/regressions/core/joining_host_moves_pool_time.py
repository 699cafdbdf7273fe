#!/usr/bin/env python3
"""The pool time ignores the wrong clock of one host in three.

Two hosts with correct clocks are paused for about 3 s, of a 120 s lease, while a third host mounts
whose wall clock is 12 hours ahead. Afterwards, the two must still stamp files with the true time.

With --control, the two hosts are not paused. Needs a C compiler for the clock's preload library.
"""

import os
import signal
import subprocess
import time

from harness.files import write_unbuffered
from harness.library_cluster import run_test
from harness.verdict import SetupError

CLOCK_LIBRARY_SOURCE = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* output) {
  int result = syscall(SYS_clock_gettime, clock_id, output);
  if (result == 0 && clock_id == CLOCK_REALTIME) output->tv_sec += 12 * 3600;
  return result;
}
"""


def find_violation(cluster, is_control):
    library_path = f"{cluster.directory}/clock.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
        input=CLOCK_LIBRARY_SOURCE,
        check=True,
    )
    cluster.make_pool("--size", "64M")
    hosts = [cluster.start_host(name, cluster.pool_path) for name in ("first", "second")]
    time.sleep(1)
    if not is_control:
        for host in hosts:
            host.process.send_signal(signal.SIGSTOP)
    skewed = cluster.start_host(
        "skewed", cluster.pool_path, environment={"LD_PRELOAD": library_path}
    )
    for host in hosts:
        host.process.send_signal(signal.SIGCONT)
    if "cannot be preloaded" in skewed.read_log():
        raise SetupError(skewed.read_log())
    time.sleep(8)
    write_unbuffered(f"{hosts[0].path}/file", b"x")
    lead_seconds = os.stat(f"{hosts[0].path}/file").st_mtime - time.time()
    return (
        f"a host with a correct clock stamps {lead_seconds:.0f} s ahead"
        if abs(lead_seconds) > 5
        else None
    )


run_test(find_violation, uses_one_cpu=True)

#!/usr/bin/env python3
"""`poolfs fsck --data` of a durable pool must block no host (OPS2), and cause no failover.

The drives read 30 MB/s, and the file data is not in the page cache. A host looks up missing names,
which needs no access to a drive. With one event loop for each replica, every connection shares the
loop that reads the pages for `fsck`. With N loops, one connection in N does.

With --control, another mount reads all files in place of `fsck`, which loads the drives as much.
"""
import os
import re
import threading
import time

from harness.disk_ring import DiskRing
from harness.verdict import SetupError, exit_with_verdict, is_control_run

READ_RATE = 30_000_000
# A loaded machine delays a few lookups as well. A blocked event loop delays many.
MAX_LATENCY_SECONDS = 0.35
MAX_SLOW_LOOKUP_COUNT = 3


def measure_misses(mount_point, stop_event, latencies):
    while not stop_event.wait(0.005):
        start_time = time.monotonic()
        os.path.exists(f"{mount_point}/cache/missing{len(latencies)}")
        latencies.append(time.monotonic() - start_time)


def find_bug():
    ring = DiskRing(pool_size="450M", disk_size=480 << 20, server_options=["--threads", "1"])
    ring.start_pool()
    ring.add_files(300, 1 << 20)
    ring.stop_servers()
    for disk in ring.disks:
        disk.unmount_file_system()
        disk.mount_file_system()
        disk.enable_concurrent_requests()
    ring.start_pool()
    mount_point = ring.mount_pool()
    if mount_point is None or not ring.wait_for_redundancy():
        raise SetupError("the restarted pool does not serve")
    for disk in ring.disks:
        disk.send_command("set_read_rate", READ_RATE)
    ring.clear_server_logs()

    stop_event, latencies = threading.Event(), []
    thread = threading.Thread(target=measure_misses, args=(mount_point, stop_event, latencies))
    thread.start()
    if is_control_run():
        if ring.count_lost_files():
            raise SetupError("a file is unreadable")
    else:
        result = ring.run_command("fsck", "--data", ring.url)
        print(f"fsck: status {result.returncode}: {result.stderr}")
    stop_event.set()
    thread.join()

    slow_count = sum(latency > MAX_LATENCY_SECONDS for latency in latencies)
    failover_count = sum(len(re.findall("it won the ticket", ring.read_log(f"server{index}")))
                         for index in ring.servers)
    summary = (f"{slow_count} misses took more than {MAX_LATENCY_SECONDS} s, the slowest "
               f"{max(latencies):.2f} s, and there were {failover_count} failovers")
    print(summary)
    return summary if slow_count > MAX_SLOW_LOOKUP_COUNT or failover_count > 1 else None


exit_with_verdict(find_bug, 170)

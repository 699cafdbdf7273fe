"""Runs cases in a process that the daemons of two hosts may not trace.

The daemons run as user 65534 with --allow-other and CAP_DAC_READ_SEARCH, as docs/installation.md
describes, and the cases as user 2001. A daemon that asks for CAP_SYS_PTRACE gets it. With --control
the daemons' own user runs the cases. With --same-user it does so on mounts without options, which
shows the bugs if kernel.yama.ptrace_scope is 1, as on Ubuntu.
"""
import os
import sys

from access_harness import Cluster, SetupError, run_as_user

DAEMON_ID, JOB_ID, ROUND_COUNT = 65534, 2001, 5


def start_hosts(cluster):
    if "--same-user" in sys.argv:
        return [cluster.start_host(has_listener=False) for _ in range(2)]
    for capability in ("dac_read_search", "dac_read_search,+sys_ptrace"):
        try:
            options = {"has_listener": False, "capability": capability}
            return [cluster.start_host("--allow-other", **options) for _ in range(2)]
        except SetupError as error:
            if "CAP_SYS_PTRACE" not in str(error) or "sys_ptrace" in capability:
                raise


def check_cases(cases, binary, is_control):
    uid = DAEMON_ID if is_control or "--same-user" in sys.argv else JOB_ID
    with Cluster(binary) as cluster:
        root_host = cluster.start_host(has_listener=False)
        os.chmod(root_host.path, 0o777)
        cluster.stop_host(root_host)
        cluster.use_daemon_user(DAEMON_ID)
        hosts = start_hosts(cluster)
        violations = []
        for case, expected in cases:
            results = [
                run_as_user(
                    uid, lambda: case(*(f"{host.path}/{case.__name__}{index}" for host in hosts))
                )
                for index in range(ROUND_COUNT)
            ]
            if failures := [result for result in results if result != expected]:
                violations.append(
                    f"{case.__name__} gives {failures[0]} in {len(failures)} of"
                    f" {ROUND_COUNT} rounds"
                )
        return violations

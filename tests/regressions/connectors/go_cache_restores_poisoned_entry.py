#!/usr/bin/env python3
"""After `prune --created-since`, no host may use or upload its local copy of a removed entry.

One host stores a wrong output, and two others download it. After the prune, the first of those
must have a miss, as must a new host. The second must get the output that is stored afterwards.
The control leaves out the downloads before the prune.
"""
from harness.client_cluster import ClientCluster
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from cache_program_steps import CacheProgram


def check_prune(binary, is_control):
    with ClientCluster(binary) as cluster:
        program = CacheProgram(cluster)
        program.put_output("faulty", b"poisoned")
        if not is_control and {program.get_output("first"), program.get_output("second")} != {
            b"poisoned"
        }:
            raise SetupError("the entry is not shared")
        cluster.run_command(
            "prune", f"{program.host.path}/cache", "--created-since", "2000-01-01T00:00:00Z"
        )
        outputs = [program.get_output("first"), program.get_output("new")]
        program.put_output("new", b"correct")
        outputs.append(program.get_output("second"))
        return [] if outputs == [None, None, b"correct"] else [f"the hosts get {outputs}"]


run_test(check_prune)

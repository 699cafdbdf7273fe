#!/usr/bin/env python3
"""A command that meets a damaged entry in the pool must be able to replace it.

One byte of the pool changes. A command gets the entry, and then stores it again. The control leaves
the pool intact.
"""
import base64
import hashlib
import json
import mmap
import os
import subprocess

from harness.client_cluster import ClientCluster
from harness.listener_cluster import run_test
from harness.verdict import SetupError
from cache_program_steps import ACTION_ID, CacheProgram


def check_replacement(binary, is_control):
    with ClientCluster(binary) as cluster:
        program, content = CacheProgram(cluster), os.urandom(20000)
        program.put_output("first", content)
        with open(cluster.pool_file, "r+b") as file, mmap.mmap(file.fileno(), 0) as pool:
            if (offset := pool.find(content[100:132])) < 0:
                raise SetupError("the pool does not hold the output")
            pool[offset] ^= not is_control
        program.host = cluster.start_host()
        process = subprocess.Popen(
            [
                binary,
                "go-cache",
                f"{program.host.url}/cache/go",
                "--local-directory",
                cluster.directory,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        request = {"ID": 1, "Command": "get", "ActionID": ACTION_ID}
        print(json.dumps(request), file=process.stdin, flush=True)
        for _ in range(2):
            process.stdout.readline()
        output_id = base64.b64encode(hashlib.sha256(content).digest()).decode()
        request.update(Command="put", OutputID=output_id, BodySize=len(content))
        process.communicate(f'{json.dumps(request)}\n"{base64.b64encode(content).decode()}"\n')
        return [] if program.get_output("last") == content else ["the entry stays damaged"]


run_test(check_replacement)

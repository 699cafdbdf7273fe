#!/usr/bin/env python3
"""go-cache must store entries with any token file that the listener has accepted.

`head -c 64 /dev/urandom | base64` wraps its output after 76 characters. A mount that refuses such
a file is correct too. The control has the same token on one line.
"""
import base64
import glob
import hashlib
import json
import os
import subprocess

from harness.client_cluster import ClientCluster
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError


def store_entry(binary, is_control):
    with ClientCluster(binary) as cluster:
        token_path = f"{cluster.directory}/token"
        encode_token = base64.b64encode if is_control else base64.encodebytes
        write_with_parents(token_path, encode_token(os.urandom(64)))
        os.chmod(token_path, 0o600)
        try:
            host = cluster.start_host("--http-token-file", token_path)
        except SetupError as error:
            if not is_control and "token" in str(error):
                return []
            raise
        cluster.run_command("cache", "create", f"{host.path}/cache")
        digest = base64.b64encode(hashlib.sha256(b"").digest()).decode()
        requests = [
            {"ID": 1, "Command": "put", "ActionID": digest, "OutputID": digest},
            {"ID": 2, "Command": "close"},
        ]
        result = subprocess.run(
            [binary, "go-cache", f"{host.url}/cache/go", "--http-token-file", token_path]
            + ["--local-directory", cluster.directory],
            input="".join(json.dumps(request) + "\n" for request in requests),
            capture_output=True,
            text=True,
            timeout=30,
        )
        if glob.glob(f"{host.path}/cache/go/*/*"):
            return []
        return [f"the pool has no entry: {result.stderr.strip()}"]


run_test(store_entry)

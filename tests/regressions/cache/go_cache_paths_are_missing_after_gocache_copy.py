#!/usr/bin/env python3
"""go-cache works after GOCACHE was saved and restored by a tool that follows symbolic links.

go-cache gives Go its paths through the symbolic link GOCACHE/poolfs-HASH. The copy replaces that
link by a directory. Expected: the file that `go list -export` prints exists. With --control, the
copy preserves symbolic links.
"""
import os
import shutil
import subprocess

from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError

GO = os.environ.get("GO", "go")  # Version 1.24 or later.


def test(binary, is_control):
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache")
        home = f"{cluster.directory}/home"
        go_cache = f"{home}/go-build"
        os.makedirs(f"{home}/module/library")
        environment = {
            "HOME": home,
            "GOCACHE": go_cache,
            "GOPROXY": "off",
            "GOTOOLCHAIN": "local",
            "GOCACHEPROG": f"{binary} go-cache http://127.0.0.1:{host.port}/cache/go",
        }

        def build_module(library_version, user_version):
            for name, text in {
                "go.mod": "module example\ngo 1.24\n",
                "library/library.go": f"package library\nconst Version = {library_version}\n",
                "user.go": (
                    'package user\nimport "example/library"\n'
                    f"const Version = library.Version + {user_version}\n"
                ),
            }.items():
                with open(f"{home}/module/{name}", "w") as source:
                    source.write(text)
            return subprocess.run(
                [GO, "list", "-export", "-f", "{{.Export}}", "."],
                cwd=f"{home}/module",
                env=environment,
                capture_output=True,
                text=True,
                timeout=60,
            )

        if (result := build_module(1, 1)).returncode != 0:
            raise SetupError(result.stderr)
        try:
            shutil.copytree(go_cache, f"{home}/copy", symlinks=is_control)
        except shutil.Error:
            pass  # The files ACTION.action are dangling symbolic links.
        shutil.rmtree(go_cache)
        os.rename(f"{home}/copy", go_cache)
        results = [build_module(2, version) for version in (1, 2, 3)]
        return [
            f"`go list -export` exited with {result.returncode}, and its file "
            f"'{result.stdout.strip()}' is missing"
            for result in results
            if not os.path.isfile(result.stdout.strip())
        ][-1:]


run_test(test)

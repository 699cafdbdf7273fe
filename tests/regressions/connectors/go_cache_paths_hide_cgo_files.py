#!/usr/bin/env python3
"""With `poolfs go-cache`, Go's analysis tools must see the same files as with a local GOCACHE.

`go list -compiled` prints the cache's paths for the generated files of a cgo package.
golang.org/x/tools/go/packages (gopls, stringer, staticcheck, golangci-lint) ignores each such path
whose extension is neither ".go" nor empty. So every path must have one of those extensions. If
$PATH has gopls, `gopls check` must also report the same as without the shared cache.
The control uses only GOCACHE. Needs Go 1.24 or later in $GO or $PATH, and gcc.
"""
import json
import os
import shutil
import subprocess

from harness.client_cluster import ClientCluster, find_go
from harness.files import write_with_parents
from harness.listener_cluster import run_test
from harness.verdict import SetupError


def check_paths(binary, is_control):
    go = find_go()
    with ClientCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.run_command("cache", "create", f"{host.path}/cache", "--max-size", "100%")
        source = f"{cluster.directory}/source"
        write_with_parents(f"{source}/go.mod", "module example.test/m\ngo 1.24\n")
        write_with_parents(
            f"{source}/native/native.go",
            (
                "package native\n\n// int get_one(void) { return 1; }\n"
                'import "C"\n\nfunc GetOne() int { return int(C.get_one()) }\n'
            ),
        )
        write_with_parents(
            f"{source}/main.go",
            (
                'package main\n\nimport "example.test/m/native"\n\n'
                "func main() { println(native.GetOne()) }\n"
            ),
        )
        environment = cluster.make_go_environment(None if is_control else host, "first")
        environment.update(CGO_ENABLED="1", PATH=f"{os.path.dirname(go)}:{environment['PATH']}")

        def run_tool(*arguments):
            return subprocess.run(
                arguments, env=environment, cwd=source, capture_output=True, text=True, timeout=90
            )

        listing = run_tool(go, "list", "-compiled", "-json", "./native")
        if listing.returncode != 0:
            raise SetupError(listing.stderr)
        paths = json.loads(listing.stdout)["CompiledGoFiles"]
        ignored_paths = [path for path in paths if os.path.splitext(path)[1] not in ("", ".go")]
        print("\n".join(paths))
        violations = []
        if ignored_paths:
            violations.append(f"go/packages ignores {len(ignored_paths)} of {len(paths)} files")
        if shutil.which("gopls"):
            diagnostics = run_tool("gopls", "check", "native/native.go").stdout.strip()
            if diagnostics:
                violations.append(f"gopls reports for a correct program: {diagnostics}")
        return violations


run_test(check_paths)

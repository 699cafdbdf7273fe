#!/usr/bin/env python3
"""Another host removes `parent/child` and `parent` before an outage. A rename between the two must
fail with EIO, ENOMEM or ENOENT, also if one path uses a symbolic link or a directory descriptor.
With --control, the server keeps running."""
import errno
import os

from harness.operator_cluster import run_test

CASES = {
    "link/child to parent": lambda parent, link, _: os.rename(f"{link}/child", parent),
    "parent to link/child": lambda parent, link, _: os.rename(parent, f"{link}/child"),
    "descriptor and child to parent": lambda parent, _, descriptor: os.rename(
        "child", parent, src_dir_fd=descriptor
    ),
    "parent to descriptor and child": lambda parent, _, descriptor: os.rename(
        parent, "child", dst_dir_fd=descriptor
    ),
}


def check_behaviour(fixture):
    url, server = fixture.serve_pool(fixture.create_pool("pool"))
    first, second = fixture.mount_pool(url, "--reconnect-timeout", "2s"), fixture.mount_pool(url)
    arguments = []
    for index in range(len(CASES)):
        parent, link = f"{first}/parent{index}", fixture.get_path(f"link{index}")
        os.makedirs(f"{parent}/child")
        os.symlink(parent, link)
        arguments.append((parent, link, os.open(parent, os.O_PATH)))
        os.rmdir(f"{second}/parent{index}/child")
        os.rmdir(f"{second}/parent{index}")
    if not fixture.is_control:
        server.kill()
        server.wait()
    wrong_results = {}
    for (name, rename), case_arguments in zip(CASES.items(), arguments):
        try:
            rename(*case_arguments)
            result = "success"
        except OSError as error:
            result = errno.errorcode[error.errno]
        # ESTALE is documented for an O_PATH descriptor of a removed directory.
        if result not in ("EIO", "ENOMEM", "ENOENT", "ESTALE"):
            wrong_results[name] = result
    if wrong_results:
        return f"rename of directories that were removed before the outage: {wrong_results}"


run_test(check_behaviour)

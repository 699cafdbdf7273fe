#!/usr/bin/env python3
"""`export` must copy the intact files of a directory that has a damaged name or damaged extended
attributes, and exit with 1. A base file whose whiteout is damaged must stay removed."""
import os
import tarfile

from harness.files import write_file
from harness.operator_cluster import run_test
from harness.records import ATTRIBUTE_KIND, NAME_KIND, damage_record

DAMAGED_PATHS = ["damaged-in-root", "results/damaged-in-directory"]


def check_behaviour(fixture):
    base = fixture.get_path("base")
    os.makedirs(f"{base}/results")
    for name in ("base-file", "removed-file"):
        write_file(f"{base}/results/{name}", b"saved")
    pool = fixture.create_pool("pool", "--base", base, size="32M")
    root = fixture.mount_pool(pool)
    os.unlink(f"{root}/results/removed-file")
    os.mkdir(f"{root}/results/child")
    os.setxattr(f"{root}/results/child", "user.key", b"value")
    paths = ["results/child/file", *(f"results/{index}" for index in range(200))]
    for path in paths + ([] if fixture.is_control else DAMAGED_PATHS):
        write_file(f"{root}/{path}", b"saved")
    fixture.unmount_pool(root)
    if not fixture.is_control:
        for name in ("removed-file", *map(os.path.basename, DAMAGED_PATHS)):
            damage_record(pool, NAME_KIND, lambda record: name.encode() in record)
        damage_record(pool, ATTRIBUTE_KIND, lambda record: True)
    expected_paths = {f"./{path}" for path in paths + ["results/base-file"]}
    for location in (pool, fixture.serve_pool(pool)[0]):
        result = fixture.export_pool(location, check=False)
        if os.path.getsize(fixture.get_path("backup.tar")) == 0:
            return f"export writes nothing: {result.stderr}"
        with tarfile.open(fixture.get_path("backup.tar")) as archive:
            differences = expected_paths ^ {member.name for member in archive if member.isfile()}
        if differences:
            return f"{len(differences)} files differ, such as {min(differences)}: {result.stderr}"
        for text in ("entries of .:", "entries of ./results:", "attributes of ./results/child:"):
            if not fixture.is_control and (result.returncode != 1 or text not in result.stderr):
                return f"export does not report the {text} {result.stderr}"


run_test(check_behaviour)

#!/usr/bin/env python3
"""Git LFS objects are not cache entries, so neither `prune` nor a budget removes one.

Git LFS stores an object as .git/lfs/objects/XX/YY/DIGEST, where XX and YY are the first four digits
of DIGEST. Two repositories get 24 objects each, and 4 of them have YY == "ac", as 1 in 256 has.
One repository is outside every tree, and `prune --max-size 0` runs above it. The other is in a
tree with a budget of 4 MiB, into which 16 MiB of entries are PUT. Expected: all objects remain.
With --control, those 4 objects have YY == "ad".
"""
import hashlib
import itertools
import os
import time

from harness.files import KIB
from harness.listener_cluster import ListenerCluster, run_test
from harness.verdict import SetupError


def generate_objects(second_directory):
    contents = (f"asset {index}\n".encode() for index in itertools.count())

    def has_directory(content):
        return hashlib.sha256(content).hexdigest()[2:4] == second_directory

    def is_ordinary(content):
        return hashlib.sha256(content).hexdigest()[2:4] != "ac"

    return [
        *itertools.islice(filter(has_directory, contents), 4),
        *itertools.islice(filter(is_ordinary, contents), 20),
    ]


def store_objects(repository, contents):
    paths = []
    os.makedirs(f"{repository}/.git/lfs/tmp")
    for content in contents:
        digest = hashlib.sha256(content).hexdigest()
        directory = f"{repository}/.git/lfs/objects/{digest[:2]}/{digest[2:4]}"
        os.makedirs(directory, exist_ok=True)
        with open(f"{repository}/.git/lfs/tmp/object", "wb") as output:
            output.write(content)
        os.rename(f"{repository}/.git/lfs/tmp/object", f"{directory}/{digest}")
        paths.append(f"{directory}/{digest}")
    return paths


def test(binary, is_control):
    contents = generate_objects("ad" if is_control else "ac")
    with ListenerCluster(binary) as cluster:
        host = cluster.start_host()
        cluster.create_tree(f"{host.path}/cache", "--max-size", "4M")
        paths = {
            "prune": store_objects(f"{host.path}/jobs/repository", contents),
            "the budget": store_objects(f"{host.path}/cache/repository", contents),
        }
        time.sleep(1)
        print(
            cluster.run_command(
                "prune", f"{host.path}/jobs", "--max-size", "0", "--verbose", check=False
            ).stdout
        )
        for index in range(128):
            status, text = host.send_request("PUT", f"/cache/put/{index}", b"x" * (128 * KIB))
            if status != 201:
                raise SetupError(f"PUT gives {status}: {text}")
        time.sleep(3)
        counts = {cause: sum(not os.path.exists(path) for path in paths[cause]) for cause in paths}
        return [
            f"{cause} removed {count} of {len(contents)} Git LFS objects"
            for cause, count in counts.items()
            if count
        ]


run_test(test)

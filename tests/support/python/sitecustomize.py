"""Makes every Python test keep its logs and history when it removes its directory in /dev/shm.

run-isolated puts this module on PYTHONPATH, and discards the copies if the test passes.
"""

import contextlib
import os
import shutil
from typing import Any

remove_tree = shutil.rmtree


def copy_evidence(directory: str, output_directory: str) -> None:
    # Other names are not even examined, since they can be mounts of a stopped daemon.
    for name in os.listdir(directory):
        if name.endswith(".log"):
            os.makedirs(output_directory, exist_ok=True)
            shutil.copy(f"{directory}/{name}", output_directory)
        elif name == "history":
            shutil.copytree(f"{directory}/{name}", f"{output_directory}/{name}")


def copy_evidence_and_remove_tree(path: Any, *arguments: Any, **options: Any) -> None:
    parent, name = os.path.split(path)
    if parent == "/dev/shm":
        with contextlib.suppress(OSError):
            copy_evidence(path, f"{os.environ['TEST_EVIDENCE_DIRECTORY']}/{name}")
    remove_tree(path, *arguments, **options)


setattr(shutil, "rmtree", copy_evidence_and_remove_tree)

"""Checks that the test which a defect patch names passes without the defect, and fails with it.

A patch starts with a description and the lines "Target: <CMake target>" and "Test: <CTest name>".
A test that times out before any assertion has failed has not caught its defect.
Only the objects that depend on a patched file are compiled, into build/defects/PATCH/. They are
linked with the other objects of build/release. JOBS limits the parallel processes.
"""

import argparse
import enum
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = ROOT / "build/release"
OUTPUT_DIRECTORY = ROOT / "build/defects"
JOB_COUNT = int(os.environ.get("JOBS") or len(os.sched_getaffinity(0)))
TEST_TIMEOUT_SECONDS = 600
RUN_ISOLATED = str(ROOT / "tests/support/run-isolated")
# The patched copy of src/ is always new, and ccache would distrust its headers.
CCACHE = ["env", f"CCACHE_BASEDIR={ROOT}",
          "CCACHE_SLOPPINESS=include_file_ctime,include_file_mtime", "ccache"]

job_slots = threading.Semaphore(JOB_COUNT)


class Outcome(enum.Enum):
    PASSED = "passes"
    FAILED = "fails"
    TIMED_OUT = "times out"
    NOT_STARTED = "does not start"


class Defect:
    def __init__(self, path: Path) -> None:
        self.name = path.stem
        self.text = path.read_text()
        self.target: str = re.findall(r"^Target: (.*)", self.text, re.M)[0]
        self.test_name: str = re.findall(r"^Test: (.*)", self.text, re.M)[0]
        self.files = {ROOT / name for name in re.findall(r"^--- a/(\S+)", self.text, re.M)}
        self.directory = OUTPUT_DIRECTORY / self.name

    def get_log_path(self, has_defect: bool) -> Path:
        return OUTPUT_DIRECTORY / f"{self.name}{'' if has_defect else '.without'}.log"

    def apply_patch(self, directory: Path, *options: str) -> None:
        command = ["patch", "--batch", "--silent", "--strip=1", "--fuzz=0", "--forward",
                   "--no-backup-if-mismatch", *options]
        if subprocess.run(command, cwd=directory, input=self.text, text=True).returncode != 0:
            sys.exit(f"{self.name}.patch: does not apply; update it to the current source")


def run_build_command(*command: str) -> str:
    with job_slots:
        result = subprocess.run(command, cwd=BUILD_DIRECTORY, text=True, capture_output=True)
    if result.returncode != 0:
        sys.exit(f"{shlex.join(command)} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def get_output_path(command: list[str]) -> str:
    return command[command.index("-o") + 1]


def run_with_output_path(command: list[str], path: Path) -> str:
    path.parent.mkdir(parents=True, exist_ok=True)
    index = command.index("-o") + 1
    run_build_command(*command[:index], str(path), *command[index + 1:])
    return str(path)


class ReleaseBuild:
    def __init__(self, targets: set[str]) -> None:
        if not (BUILD_DIRECTORY / "build.ninja").exists():
            subprocess.run(["cmake", "--preset", "release"], cwd=ROOT, check=True)
        run_build_command("ninja", f"-j{JOB_COUNT}", *targets)
        commands = [shlex.split(entry["command"]) for entry in
                    json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())]
        self.compile_commands = {get_output_path(command): command for command in commands}
        # Ninja prints ": && COMMAND && :".
        self.link_commands = {
            target: shlex.split(run_build_command("ninja", "-t", "commands", "-s", name)
                                .split("&&")[1])
            for target in targets
            for name in run_build_command("ninja", "-t", "query", target).split()[3:4]}
        self.sources_by_object = {
            block.partition(":")[0]: {Path(os.path.normpath(BUILD_DIRECTORY / name))
                                      for name in re.findall(r"^ +(.*src/.*)", block, re.M)}
            for block in run_build_command("ninja", "-t", "deps").split("\n\n")}
        # CTest's commands have the form "run-isolated ... --timeout SECONDS PROGRAM ARGUMENT...".
        self.test_commands: dict[str, list[str]] = {
            test["name"]: test["command"][test["command"].index("--timeout") + 2:]
            for test in json.loads(run_build_command("ctest", "--show-only=json-v1"))["tests"]
            if RUN_ISOLATED in test.get("command", [])}

    def is_linked(self, object_path: str, target: str) -> bool:
        library = "/lib" + re.findall(r"CMakeFiles/(.*?)\.dir/", object_path)[0] + ".a"
        return any(argument == object_path or argument.endswith(library)
                   for argument in self.link_commands[target])

    def build_defect(self, defect: Defect) -> list[str]:
        """Returns the paths of the test program and of poolfs, both with the defect."""
        shutil.rmtree(defect.directory, ignore_errors=True)
        shutil.copytree(ROOT / "src", defect.directory / "src")
        defect.apply_patch(defect.directory)
        targets = [defect.target, "poolfs_cli"]
        objects = [path for path in self.compile_commands
                   if defect.files & self.sources_by_object.get(path, set())
                   and any(self.is_linked(path, target) for target in targets)]
        # A header has up to a hundred dependents, and optimization doubles their compile time.
        options = ["-w", "-g0"] + (["-O0"] if len(objects) > 10 else [])

        def compile_object(path: str) -> str:
            command = [argument.replace(f"{ROOT}/src", f"{defect.directory}/src")
                       for argument in self.compile_commands[path]]
            return run_with_output_path(CCACHE + command + options, defect.directory / path)

        with ThreadPoolExecutor(JOB_COUNT) as executor:
            new_objects = dict(zip(objects, executor.map(compile_object, objects)))
        programs = []
        for target in targets:
            linker, *arguments = (name for name in self.link_commands[target]
                                  if name not in objects)
            # The linker skips a member of a library whose symbols an earlier object has defined.
            inputs = [new for old, new in new_objects.items() if self.is_linked(old, target)]
            name = Path(get_output_path(arguments)).name
            programs.append(run_with_output_path([linker, *inputs, *arguments],
                                                 defect.directory / name))
        return programs

    def run_test(self, defect: Defect, has_defect: bool) -> Outcome:
        if defect.test_name not in self.test_commands:
            sys.exit(f"{defect.name}.patch: there is no test {defect.test_name}")
        program, *arguments = self.test_commands[defect.test_name]
        environment = {**os.environ, "POOLFS_BINARY": str(BUILD_DIRECTORY / "poolfs")}
        if has_defect:
            program, environment["POOLFS_BINARY"] = self.build_defect(defect)
            # The evidence of an intended failure is removed with the build.
            environment["FAILURE_DIRECTORY"] = str(defect.directory)
            # A test can hang after its first failed assertion.
            environment["GTEST_BREAK_ON_FAILURE"] = "1"
        log_path = defect.get_log_path(has_defect)
        with job_slots, log_path.open("w") as log:
            start_time = time.monotonic()
            status = subprocess.run(
                ["timeout", "--signal=KILL", str(TEST_TIMEOUT_SECONDS + 10), RUN_ISOLATED,
                 "--name", defect.name, "--timeout", str(TEST_TIMEOUT_SECONDS), program,
                 *arguments], cwd=OUTPUT_DIRECTORY, env=environment, stdin=subprocess.DEVNULL,
                stdout=log, stderr=log).returncode
            has_timed_out = time.monotonic() - start_time >= TEST_TIMEOUT_SECONDS
        shutil.rmtree(defect.directory, ignore_errors=True)
        if has_timed_out and b": Failure\n" not in log_path.read_bytes():
            return Outcome.TIMED_OUT
        if status in (126, 127):
            return Outcome.NOT_STARTED
        return Outcome.PASSED if status == 0 else Outcome.FAILED


def report_failure(defect: Defect, has_defect: bool, outcome: Outcome) -> None:
    output = defect.get_log_path(has_defect).read_text(errors="replace")
    condition = "with" if has_defect else "without"
    print(f"{output}FAILED {defect.name}: {defect.test_name} {outcome.value} {condition} the "
          "defect\n", end="", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/defects/run", description=__doc__)
    parser.add_argument("--check", action="store_true", help="only check that each patch applies")
    parser.add_argument("patches", nargs="*", type=Path, metavar="PATCH", help="default: all")
    options = parser.parse_args()
    paths = options.patches or sorted((ROOT / "tests/defects").glob("*.patch"))
    defects = [Defect(path) for path in paths]
    for defect in defects:
        defect.apply_patch(ROOT, "--dry-run")
    if options.check:
        return 0

    build = ReleaseBuild({"poolfs_cli"} | {defect.target for defect in defects})
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)

    def check_without_defect(defect: Defect) -> bool:
        outcome = build.run_test(defect, has_defect=False)
        if outcome != Outcome.PASSED:
            report_failure(defect, False, outcome)
        return outcome == Outcome.PASSED

    def check_with_defect(defect: Defect) -> bool:
        outcome = build.run_test(defect, has_defect=True)
        if outcome == Outcome.FAILED:
            print(f"caught  {defect.name:48} {defect.test_name}\n", end="", flush=True)
            return True
        report_failure(defect, True, outcome)
        return False

    with ThreadPoolExecutor(JOB_COUNT) as executor:
        one_per_test = {defect.test_name: defect for defect in defects}
        has_passed = dict(zip(one_per_test,
                              executor.map(check_without_defect, one_per_test.values())))
        caught_count = sum(executor.map(
            check_with_defect, [defect for defect in defects if has_passed[defect.test_name]]))
    print(f"{caught_count} of {len(defects)} defects caught; the logs are in {OUTPUT_DIRECTORY}")
    return 0 if caught_count == len(defects) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except OSError as error:
        sys.exit(f"tests/defects/run: {error}")

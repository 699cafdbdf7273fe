"""report.py RUN_DIRECTORY STAGE: reads the output of a stage, which ends with its exit status.

Writes STAGE.log, prints each failure as soon as it occurs, and appends one line for each test to
the file `results`. A stage that runs no test, or fails outside its tests, counts as one test.
"""

import re
import sys
from pathlib import Path

CTEST_RESULT = re.compile(r" *\d+/\d+ Test +#\d+: (\S+) [. ]*(?:\*\*\*)?(.*?) +[\d.]+ sec")
CTEST_PROGRESS = re.compile(r" +Start +\d+: |\d+% tests passed, ")
# The formats of tests/guest/run and tests/defects/run, where the output precedes a failure.
OTHER_PASS = re.compile(r"(?:passed +\d+ s|caught) +(\S+)")
OTHER_FAILURE = re.compile(r"FAILED (\S+)(?:: (.*))?$")
STAGE_END = re.compile(r"stage-exit-status (\d+)$")
# The first pattern that matches gives the cause.
CAUSE_PATTERNS = [r"^ +\d+ (\w+Sanitizer: .*)", r"^\S+: FAILED: (.*)",
                  r"(\S+: Failure\n(?:[^[\n].*\n){1,5})", r"(.*\berror: .*)",
                  r"((?:.+\n){1,3})\s*\Z"]
EVIDENCE_NOTICE = "run-isolated: the output"
MAX_PRINTED_LINE_COUNT = 60
PROGRESS_INTERVAL = 500


def find_cause(lines: list[str]) -> str:
    output = "".join(line for line in lines if not line.startswith(EVIDENCE_NOTICE))
    matches = (re.search(pattern, output, re.M) for pattern in CAUSE_PATTERNS)
    return next((" ".join(match[1].split())[:400] for match in matches if match), "no output")


class StageReport:
    def __init__(self, run_directory: Path, stage: str) -> None:
        self.stage = stage
        self.results = (run_directory / "results").open("a", buffering=1)
        self.passed_count = self.failed_count = 0
        self.output_lines: list[str] = []
        # The name and outcome of a failed CTest test, whose output follows its result.
        self.pending_failure: tuple[str, str] | None = None

    def record_pass(self, name: str) -> None:
        self.results.write(f"passed {self.stage}: {name}\n")
        self.output_lines.clear()
        self.passed_count += 1
        if self.passed_count % PROGRESS_INTERVAL == 0:
            print(f"{self.stage}: {self.passed_count} tests have passed", flush=True)

    def record_failure(self, name: str, outcome: str | None) -> None:
        cause = ": ".join(filter(None, [outcome, find_cause(self.output_lines)]))
        summary = f"FAILED {self.stage}: {name}: {cause}\n"
        self.results.write(summary)
        lines = self.output_lines[-MAX_PRINTED_LINE_COUNT:]
        print("".join(f"    {line}" for line in lines) + summary, end="", flush=True)
        self.output_lines.clear()
        self.failed_count += 1

    def record_ctest_result(self, name: str, outcome: str) -> None:
        self.output_lines.clear()
        if outcome == "Passed":
            self.record_pass(name)
        # The stage `uring` runs these tests, and may skip none.
        elif (self.stage, outcome) != ("release", "Skipped") or not re.search("[/_]uring", name):
            self.pending_failure = (name, outcome)

    def record_stage_end(self, exit_status: int) -> None:
        if exit_status != 0 and self.failed_count == 0:
            self.record_failure("the stage", f"exit status {exit_status}")
        elif self.passed_count + self.failed_count == 0:
            self.record_pass("the stage")

    def parse_line(self, line: str) -> None:
        ctest_result, stage_end = CTEST_RESULT.match(line), STAGE_END.match(line)
        if self.pending_failure and (ctest_result or stage_end or CTEST_PROGRESS.match(line)):
            self.record_failure(*self.pending_failure)
            self.pending_failure = None
        if self.pending_failure:
            self.output_lines.append(line)
        elif ctest_result:
            self.record_ctest_result(ctest_result[1], ctest_result[2])
        elif stage_end:
            self.record_stage_end(int(stage_end[1]))
        elif match := OTHER_PASS.match(line):
            self.record_pass(match[1])
        elif match := OTHER_FAILURE.match(line):
            self.record_failure(match[1], match[2])
        else:
            self.output_lines.append(line)


def main() -> None:
    run_directory, stage = Path(sys.argv[1]), sys.argv[2]
    report = StageReport(run_directory, stage)
    with (run_directory / f"{stage}.log").open("wb", buffering=0) as log:
        for line in sys.stdin.buffer:
            log.write(line)
            report.parse_line(line.decode(errors="replace"))


if __name__ == "__main__":
    main()

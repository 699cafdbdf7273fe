"""The command line of bench/compare."""

import argparse
import os
import re
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from . import library, network_suite
from .charts import draw_charts
from .compilation import measure_compilation
from .main_job import EXPERIMENTS, measure_main_job
from .results import Figures, Results, ResultWriter
from .systems import SOURCE_DIRECTORY, Builds, enable_fuse_uring
from .targets import format_target_table, list_targets

Measurement = Callable[[], dict[str, Figures]]


def name_case(name: str, measure: Callable[[], Figures]) -> tuple[str, Measurement]:
    return name, lambda: {name: measure()}


def measure_publish_variant(name: str, build: Path, *options: str) -> dict[str, Figures]:
    cases = library.run_library_benchmark(build, "scaling", "--hosts=1,32", *options)
    return {case.replace("scaling", f"publish.{name}"): figures for case, figures in cases.items()}


def list_measurements(builds: Builds) -> Iterator[tuple[str, Measurement]]:
    for name, experiment in EXPERIMENTS.items():
        for system in experiment.systems:
            yield name_case(f"{name}.{system}",
                            partial(measure_main_job, builds, experiment, system))
    for name in library.BENCHMARKS:
        yield f"library.{name}", partial(library.run_library_benchmark, builds.current, name)
    yield "library.baseline", partial(measure_publish_variant, "baseline", builds.baseline)
    yield "library.write-back", partial(measure_publish_variant, "poolfs-write-back",
                                        builds.current, "--write-back")
    for transport in ("uring", "dev"):
        yield name_case(f"compile.{transport}", partial(measure_compilation, builds, transport))
    for count in library.FILE_COUNTS:
        yield name_case(f"capacity.{count}", partial(library.measure_capacity, builds, count))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/compare", epilog="Example: sudo bench/compare --rounds 1 --only closed",
        description="Runs the comparison. It needs root, Linux 6.14 and 40 GiB of memory.")
    parser.add_argument("suite", nargs="?", choices=["mapped", "network"], default="mapped",
                        help="a mapped pool (the default), or a memory server; before any option")
    parser.add_argument("--baseline-build", type=Path, required=True, help=argparse.SUPPRESS)
    parser.add_argument("--rounds", type=int, default=3, help="runs of each case (default: 3)")
    parser.add_argument("--only", default="", metavar="REGEX",
                        help="run the cases whose names match")
    parser.add_argument("--list", action="store_true", help="print the names of the cases")
    parser.add_argument("--output", type=Path, default=SOURCE_DIRECTORY / "build/comparison",
                        metavar="DIR", help="for results.txt, targets.md and the charts")
    parser.add_argument("--redraw", action="store_true",
                        help="measure nothing, and use the results.txt in the output directory")
    return parser.parse_args()


def run_rounds(measurements: list[Measurement], round_count: int, results_path: Path) -> None:
    if os.geteuid() != 0:
        raise RuntimeError("root is required, to start the peers and enable FUSE over io_uring")
    results_path.parent.mkdir(parents=True, exist_ok=True)
    with enable_fuse_uring(), results_path.open("w") as results_file:
        writer = ResultWriter([results_file, sys.stdout])
        for measure in measurements * round_count:
            for case, figures in measure().items():
                writer.write_case(case, figures)


def run_program() -> None:
    arguments = parse_arguments()
    builds = Builds(SOURCE_DIRECTORY / "build/release", arguments.baseline_build.resolve())
    measurements, targets = list_measurements(builds), list_targets()
    if arguments.suite == "network":
        measurements = (name_case(*case) for case in network_suite.list_cases(builds))
        targets = network_suite.list_targets()
    selected = {name: measure for name, measure in measurements if re.search(arguments.only, name)}
    if not selected:
        raise RuntimeError(f"no case matches '{arguments.only}'; see --list")
    if arguments.list:
        print("\n".join(selected))
        return
    results_path = arguments.output / "results.txt"
    if not arguments.redraw:
        run_rounds(list(selected.values()), arguments.rounds, results_path)
    results = Results(results_path)
    (arguments.output / "targets.md").write_text(format_target_table(results, targets))
    draw_charts(results, arguments.output)
    print(f"The results, targets and charts are in {arguments.output}", file=sys.stderr)


if __name__ == "__main__":
    try:
        run_program()
    except (OSError, RuntimeError, re.error) as error:
        sys.exit(f"compare: {error}")

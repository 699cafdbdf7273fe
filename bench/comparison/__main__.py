"""The command line of bench/compare."""

import argparse
import contextlib
import os
import re
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from . import library, network_suite
from .charts import draw_charts
from .compilation import measure_compilation
from .main_job import BASELINE_COMMITS, EXPERIMENTS, measure_main_job
from .programs import prepare_programs
from .results import Figures, Results, ResultWriter
from .summary import list_summary_lines
from .systems import SOURCE_DIRECTORY, enable_fuse_uring

Measurement = Callable[[], dict[str, Figures]]
DEFAULT_CASES = r"^(mapped|loopback|saturated|deleting|builds)\."


def name_case(name: str, measure: Callable[[], Figures]) -> tuple[str, Measurement]:
    return name, lambda: {name: measure()}


def list_measurements(baselines: dict[str, Path]) -> Iterator[tuple[str, Measurement]]:
    for name, experiment in EXPERIMENTS.items():
        for system in experiment.systems:
            yield name_case(f"{name}.{system}",
                            partial(measure_main_job, experiment, system, baselines))
    yield name_case("plain-tcp", network_suite.measure_plain_tcp)
    for system in network_suite.CACHE_SYSTEMS:
        yield name_case(f"link.{system}", partial(network_suite.measure_cache, system))
    for name in library.BENCHMARKS:
        yield f"library.{name}", partial(library.run_library_benchmark, name, "--hosts=1,32")
    yield "library.write-back", library.measure_write_back
    for transport in ("dev", "uring"):
        yield name_case(f"compile.{transport}", partial(measure_compilation, transport))
    for count in library.FILE_COUNTS:
        yield name_case(f"capacity.{count}", partial(library.measure_capacity, count))


def parse_baseline(text: str) -> tuple[str, Path]:
    commit, _, path = text.partition("=")
    if commit not in BASELINE_COMMITS or not path:
        raise argparse.ArgumentTypeError(
            f"expected COMMIT=PATH with the commit {' or '.join(BASELINE_COMMITS)}, got '{text}'")
    if not os.path.exists(path):
        raise argparse.ArgumentTypeError(f"'{path}' does not exist")
    return commit, Path(path).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/compare", epilog="Example: sudo bench/compare --rounds 1 --only mapped",
        description="Measures the figures of the README. It needs root and 8 GiB of memory, or "
                    "40 GiB for all cases.")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each case (default: 3)")
    parser.add_argument("--only", default=DEFAULT_CASES, metavar="REGEX",
                        help="run the cases whose names match, or all for '.' "
                             "(default: '%(default)s')")
    parser.add_argument("--io-uring", action="store_true",
                        help="include the cases of FUSE over io_uring, and enable it in the "
                             "kernel during the run; needs Linux 6.14")
    parser.add_argument("--baseline", type=parse_baseline, action="append", default=[],
                        metavar="COMMIT=PATH",
                        help="the poolfs binary or the source tree of a baseline, instead of "
                             "its checkout from the Git history; repeatable")
    parser.add_argument("--list", action="store_true", help="print the names of the cases")
    parser.add_argument("--output", type=Path, default=SOURCE_DIRECTORY / "build/comparison",
                        metavar="DIR", help="for results.txt, summary.md and the charts")
    parser.add_argument("--redraw", action="store_true",
                        help="measure nothing, and use the results.txt in the output directory")
    return parser.parse_args()


def run_rounds(measurements: list[Measurement], round_count: int, results_path: Path) -> None:
    results_path.parent.mkdir(parents=True, exist_ok=True)
    with results_path.open("w") as results_file:
        writer = ResultWriter([results_file, sys.stdout])
        for measure in measurements * round_count:
            for case, figures in measure().items():
                writer.write_case(case, figures)


def run_program() -> None:
    arguments = parse_arguments()
    selected = [name for name, _ in list_measurements({})
                if re.search(arguments.only, name) and (arguments.io_uring or "uring" not in name)]
    if not selected:
        raise RuntimeError(f"no case matches '{arguments.only}'; see --list and --io-uring")
    if arguments.list:
        print("\n".join(selected))
        return
    results_path = arguments.output / "results.txt"
    if not arguments.redraw:
        if os.geteuid() != 0:
            raise RuntimeError("root is required, to install and start the peers")
        baselines = prepare_programs(selected, dict(arguments.baseline))
        measurements = dict(list_measurements(baselines))
        with enable_fuse_uring() if arguments.io_uring else contextlib.nullcontext():
            run_rounds([measurements[name] for name in selected], arguments.rounds, results_path)
    results = Results(results_path)
    draw_charts(results, arguments.output)
    summary = "\n".join(list_summary_lines(results)) + "\n"
    (arguments.output / "summary.md").write_text(summary)
    print(f"\n{summary}")
    print(f"The results and charts are in {arguments.output}", file=sys.stderr)


if __name__ == "__main__":
    try:
        run_program()
    except (OSError, RuntimeError, re.error) as error:
        sys.exit(f"compare: {error}")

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
from .systems import SOURCE_DIRECTORY, enable_fuse_uring

Measurement = Callable[[], dict[str, Figures]]


def name_case(name: str, measure: Callable[[], Figures]) -> tuple[str, Measurement]:
    return name, lambda: {name: measure()}


def list_measurements() -> Iterator[tuple[str, Measurement]]:
    for name, experiment in EXPERIMENTS.items():
        for system in experiment.systems:
            yield name_case(f"{name}.{system}", partial(measure_main_job, experiment, system))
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


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/compare", epilog="Example: sudo bench/compare --rounds 1 --only mapped",
        description="Runs the comparison. It needs root, Linux 6.14 and 40 GiB of memory.")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each case (default: 3)")
    parser.add_argument("--only", default="", metavar="REGEX",
                        help="run the cases whose names match")
    parser.add_argument("--list", action="store_true", help="print the names of the cases")
    parser.add_argument("--output", type=Path, default=SOURCE_DIRECTORY / "build/comparison",
                        metavar="DIR", help="for results.txt and the charts")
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
    selected = {name: measure for name, measure in list_measurements()
                if re.search(arguments.only, name)}
    if not selected:
        raise RuntimeError(f"no case matches '{arguments.only}'; see --list")
    if arguments.list:
        print("\n".join(selected))
        return
    results_path = arguments.output / "results.txt"
    if not arguments.redraw:
        run_rounds(list(selected.values()), arguments.rounds, results_path)
    draw_charts(Results(results_path), arguments.output)
    print(f"The results and charts are in {arguments.output}", file=sys.stderr)


if __name__ == "__main__":
    try:
        run_program()
    except (OSError, RuntimeError, re.error) as error:
        sys.exit(f"compare: {error}")

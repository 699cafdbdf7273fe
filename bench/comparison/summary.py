"""The table of the README, and the ratios of poolfs to its baselines and peers."""

import statistics
from collections.abc import Iterator

from .results import Results

# The systems of the experiments "mapped" and "loopback".
THROUGHPUT_ROWS = {
    "poolfs mount": ("poolfs-dev", "poolfs-tcp-dev"),
    "poolfs over HTTP": ("poolfs-http", "poolfs-tcp-http"),
    "With two copies": ("", "poolfs-replicated-http"),
    "MooseFS": ("", "moosefs"),
    "nginx": ("", "nginx"),
}
PEER_PAIRS = [
    ("mapped.poolfs-dev-pinned", "mapped.floor-dev"),
    ("mapped.poolfs-uring-pinned", "mapped.floor-uring"),
    ("mapped.poolfs-http", "loopback.nginx"),
    ("loopback.poolfs-tcp-dev", "loopback.moosefs"),
    ("loopback.poolfs-tcp-http", "loopback.nginx"),
    ("loopback.poolfs-replicated-http", "loopback.poolfs-tcp-http"),
    ("saturated.poolfs-http", "saturated.nginx"),
    ("saturated.poolfs-replicated-http", "saturated.nginx"),
    ("saturated.poolfs-replicated-http", "saturated.poolfs-partitioned-http"),
]


def list_summary_lines(results: Results) -> Iterator[str]:
    """Omits each row whose cases have not run."""
    cases = results.list_cases("")
    yield "| Operations/s | Shared memory | Loopback TCP |\n|---|--:|--:|"
    for label, (mapped, loopback) in THROUGHPUT_ROWS.items():
        cells = [f"{round(results.get_median(case, 'per_second'), -2):,.0f}"
                 if case in cases else "" for case in (f"mapped.{mapped}", f"loopback.{loopback}")]
        if any(cells):
            yield f"| {label} | {' | '.join(cells)} |"
    yield "\n| Throughput of | Divided by | Median | Each round |\n|---|---|--:|---|"
    baseline_pairs = [(case.partition("@")[0], case) for case in cases
                      if "@" in case and not case.startswith("builds.")]  # Those have a fixed rate.
    for pair in baseline_pairs + PEER_PAIRS:
        if not set(pair) <= set(cases):
            continue
        samples = [results.get_samples(case, "per_second") for case in pair]
        ratios = [rate / reference_rate for rate, reference_rate in zip(*samples)]
        yield (f"| {' | '.join(pair)} | {statistics.median(ratios):.2f} | "
               f"{', '.join(f'{ratio:.2f}' for ratio in ratios)} |")

"""Compares the results with the performance targets."""

import statistics
from collections.abc import Iterator
from dataclasses import dataclass

from .library import FILE_COUNTS
from .results import Results, format_number
from .systems import VARIANTS

P99_COLUMNS = ["publish_p99", "hit_p99", "miss_p99"]


@dataclass(frozen=True)
class Target:
    description: str
    figure: tuple[str, str]  # A case and a column.
    reference: tuple[str, str] | None  # The figure is divided by this one, round by round.
    relation: str  # ">=" or "<=".
    limit: float


def make_ratio_target(case: str, reference_case: str, column: str, relation: str,
                      limit: float) -> Target:
    return Target(f"{case} / {reference_case}, {column}", (case, column), (reference_case, column),
                  relation, limit)


def make_absolute_target(case: str, column: str, relation: str, limit: float) -> Target:
    return Target(f"{case}, {column}", (case, column), None, relation, limit)


def list_mount_targets(variant: str) -> Iterator[Target]:
    closed, peak = f"closed.poolfs-{variant}", f"peak.poolfs-{variant}"
    is_uring = variant.startswith("uring")
    yield make_ratio_target(closed, "closed.moosefs", "per_second", ">=", 10 if is_uring else 3)
    for column in P99_COLUMNS if is_uring else []:
        yield make_ratio_target(closed, "closed.moosefs", column, "<=", 0.2)
    yield make_ratio_target(closed, f"closed.floor-{variant}", "per_second", ">=", 0.8)
    for column in P99_COLUMNS:
        yield make_ratio_target(peak, f"peak.floor-{variant}", column, "<=", 1.5)
    # Every operation of this mix is a create, and three in eight are renamed.
    yield make_absolute_target(f"writes.poolfs-{variant}", "per_second", ">=", 40_000)
    for fault in ("kill", "pause"):
        for column in P99_COLUMNS:
            yield make_ratio_target(f"{fault}.poolfs-{variant}", peak, column, "<=", 1.2)


def list_library_targets() -> Iterator[Target]:
    for count, limit in ((1, 4), (32, 20)):
        yield make_ratio_target(f"publish.poolfs.{count}", f"publish.tmpfs.{count}", "per_second",
                                ">=", limit)
    for count in (48, 256):
        yield make_absolute_target(f"scaling.{count}", "retries_per_operation", "<=", 0.05)
        yield make_ratio_target(f"scaling.{count}", "scaling.32", "per_second", ">=", 1)
    yield make_ratio_target("race.48", "race.1", "per_second", ">=", 0.5)
    yield make_absolute_target("race.48", "min_share", ">=", 0.1)
    for lookup in ("hit", "miss"):
        yield make_absolute_target(f"table.90.{lookup}", "buckets", "<=", 3)
        yield make_ratio_target(f"table.90.{lookup}", f"table.30.{lookup}", "ns", "<=", 1.5)
    for column in ("write_gb_per_second", "read_gb_per_second"):
        yield make_ratio_target("sequential.poolfs", "sequential.memcpy", column, ">=", 0.8)


def list_targets() -> Iterator[Target]:
    for variant in VARIANTS:
        yield from list_mount_targets(variant)
    yield from list_library_targets()
    for case in ("compile.uring", "compile.dev"):
        for column in ("cold_s", "warm_s"):
            yield Target(f"{case}, {column} / tmpfs_s", (case, column), (case, "tmpfs_s"), "<=",
                         1.05)
    small, medium, large = (f"capacity.{count}" for count in FILE_COUNTS)
    for column in ("lookup_ns", "miss_ns", "publish_ns", "hit_ns", "evict_ns"):
        yield make_ratio_target(large, small, column, "<=", 1.5)
    yield make_absolute_target(large, "mount_s", "<=", 1)
    for column in ("mkfs_s", "listing_ms", "prune_s", "fsck_s"):
        yield make_ratio_target(large, medium, column, "<=", 15)  # For ten times the files.


def format_target_row(results: Results, target: Target) -> str:
    values = results.get_samples(*target.figure)
    if target.reference:
        references = results.get_samples(*target.reference)
        values = [value / reference for value, reference in zip(values, references)]
    median = statistics.median(values)
    is_met = median >= target.limit if target.relation == ">=" else median <= target.limit
    return (f"| {target.description} | {target.relation} {target.limit} | {format_number(median)} "
            f"| {format_number(min(values))} to {format_number(max(values))} "
            f"| {'met' if is_met else '**missed**'} |\n")


def format_target_table(results: Results, targets: Iterator[Target]) -> str:
    table = "| figure | target | median | range | result |\n|---|---|---|---|---|\n"
    for target in targets:
        try:
            table += format_target_row(results, target)
        except KeyError:
            table += f"| {target.description} | {target.relation} {target.limit} | | | not run |\n"
    return table

#!/usr/bin/env python3
"""Prints the medians and ranges of the loads in results.jsonl files of run_plan.py, and ratios."""

import argparse
import json
import math
import statistics
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import Any

COLUMNS = ["ops/s", "hit_p50", "hit_p99", "publish_p50", "publish_p99", "max"]


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else math.nan


def get_columns(result: dict[str, Any]) -> dict[str, float]:
    total = result["total"]
    operations = total["operations"]
    return {"ops/s": total["operations_per_second"],
            **{f"{name}_{quantile}": operations[name][f"{quantile}_us"] / 1e3
               for name in ("hit", "publish") for quantile in ("p50", "p99")},
            "max": max(entry["max_us"] for entry in operations.values()) / 1e3}


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.1f}"


def format_usage(name: str, usages: list[dict[str, float]], operation_count: float) -> str:
    if not (cpu_seconds := [usage.get("cpu", 0) for usage in usages]) or not sum(cpu_seconds):
        return ""
    idle_shares = [usage["machine_idle"] / usage["machine_total"] for usage in usages]
    steal_share = max(usage["machine_steal"] / usage["machine_total"] for usage in usages)
    send_rate = max(usage["machine_sent"] / usage["machine_time"] for usage in usages) / 1e6
    maxima = ", ".join(f"{max(usage.get(key, 0) for usage in usages):.0f} {key}"
                       for key in ("threads", "resident_mib", "descriptors"))
    return (f"\n  {name}: {sum(cpu_seconds) / max(operation_count, 1) * 1e6:.0f} us/op, max/mean "
            f"{max(cpu_seconds) / statistics.mean(cpu_seconds):.2f}, idle {min(idle_shares):.0%}-"
            f"{max(idle_shares):.0%}, at most {steal_share:.0%} steal, "
            f"{send_rate:.0f} MB/s sent, {maxima}")


def format_load(result: dict[str, Any]) -> str:
    total = result["total"]
    operation_count = total["operations_per_second"] * result["duration_seconds"]
    columns = " ".join(f"{name} {format_number(value)}"
                       for name, value in get_columns(result).items())
    return (f"{result['label']}{'' if result['passed'] else ' FAILED'}: {columns} errors "
            f"{total['errors']} wrong {total['wrong_answers']} dropped "
            f"{total['dropped_operations']} evicted {total['evicted_hits']} "
            f"{total['first_error']} {total['first_wrong_answer']}"
            + "".join(format_usage(name, list(result[name].values()), operation_count)
                      for name in ("servers", "hosts")))


def summarize_probes(samples: list[Any], partitions: list[list[str]],
                     lost_servers: list[str]) -> dict[str, Any]:
    """`partitions` has the machines of each partition's copies. Latencies are in ms."""
    latencies: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for partition, offset, latency, *_ in samples:
        group = "lost" if set(partitions[partition]) & set(lost_servers) else "other"
        latencies[group][int(offset)].append(latency * 1e3)
    second_count = int(max(sample[1] for sample in samples)) + 1
    errors = [error for *_, error in samples if error]
    return {"lost_servers": lost_servers, "error_count": len(errors), "errors": errors[:3],
            "partitions": partitions, "slowest": sorted(samples, key=itemgetter(2))[-200:],
            **{group: [[len(values), get_quantile(values, 0.99), max(values, default=math.nan)]
                       for values in (latencies[group][second] for second in
                                      range(second_count))]
               for group in ("other", "lost")}}


def format_timeline(result: dict[str, Any]) -> str:
    probes = result.get("probes", {})
    lines = ["second completed errors store_p99 hit_p99 miss_p99 max"
             + " | other: count p99 max | lost: count p99 max" * bool(probes)]
    for second, interval in enumerate(result["timeline"]):
        classes = [interval[name] for name in ("store", "hit", "miss")]
        values = [entry["p99_us"] for entry in classes] + [max(c["max_us"] for c in classes)]
        lines.append(f"{second} {interval['completed']} {interval['errors']} "
                     + " ".join(format_number(value / 1e3) for value in values))
        for group in ("other", "lost") if probes and second < len(probes["other"]) else ():
            count, p99, maximum = probes[group][second]
            lines[-1] += f" | {count} {format_number(p99)} {format_number(maximum)}"
    if probes:
        # In second 0, the hosts open their connections.
        values = [p99 for count, p99, _ in probes["other"][1:] if count]
        usual_p99, worst_p99 = get_quantile(values, 0.5), max(values, default=math.nan)
        lines.append(f"partitions without a copy on {probes['lost_servers']}: p99 {usual_p99:.1f} "
                     f"in the median second, {worst_p99:.1f} in the worst after 0, "
                     f"ratio {worst_p99 / usual_p99:.2f}; {probes['error_count']} probe errors "
                     f"{probes['errors']}")
    return "\n".join(lines)


def format_table(results: list[dict[str, Any]], ratios: list[str]) -> str:
    runs = defaultdict(list)
    for result in results:
        runs[result["label"]].append(result)
    lines = [f"| Load | Runs | Failed | {' | '.join(COLUMNS)} |", "|---" * (len(COLUMNS) + 3) + "|"]
    medians: dict[str, dict[str, float]] = defaultdict(dict)
    for label, group in runs.items():
        cells = []
        for column in COLUMNS:
            values = [get_columns(result)[column] for result in group]
            medians[label][column] = statistics.median(values)
            cells.append("{} ({}-{})".format(
                *map(format_number, (medians[label][column], min(values), max(values)))))
        failure_count = sum(not result["passed"] for result in group)
        lines.append(f"| {label} | {len(group)} | {failure_count} | {' | '.join(cells)} |")
    for numerator, denominator in (ratio.split("/") for ratio in ratios):
        if numerator in runs and denominator in runs:
            cells = [f"{value / (medians[denominator][column] or math.nan):.2f}"
                     for column, value in medians[numerator].items()]
            lines.append(f"| {numerator} / {denominator} | | | {' | '.join(cells)} |")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", metavar="FILE", type=Path, nargs="+")
    parser.add_argument("--ratio", action="append", default=[], metavar="LABEL/LABEL")
    parser.add_argument("--timeline", metavar="LABEL", help="print each second of these loads")
    options = parser.parse_args()
    results = [json.loads(line) for path in options.files for line in path.read_text().splitlines()]
    for result in results:
        if result["label"] == options.timeline:
            print(format_load(result), format_timeline(result), sep="\n")
    print(format_table(results, options.ratio))


if __name__ == "__main__":
    main()

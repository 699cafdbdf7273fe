"""Draws one chart for each group of cases that the results contain."""

from dataclasses import dataclass
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from .results import Results

COLORS = {"poolfs": "#1565c0", "floor": "#ef6c00"}
OTHER_COLOR = "#9e9e9e"
P99_PANELS = {f"{name}_p99": f"{name} p99, µs" for name in ("publish", "hit")}
CLOSED_LOOP_PANELS = {"per_second": "operations per second", **P99_PANELS}


@dataclass(frozen=True)
class Chart:
    file_name: str
    title: str
    prefixes: dict[str, str]  # Maps the prefix of a case's name to the suffix of its label.
    panels: dict[str, str]  # Maps a column to its axis label.


CHARTS = [
    Chart("mapped.png", "8 hosts on shared memory, closed loop", {"mapped.": ""},
          CLOSED_LOOP_PANELS),
    Chart("loopback.png", "8 hosts over loopback TCP, closed loop", {"loopback.": ""},
          CLOSED_LOOP_PANELS),
    Chart("saturated.png", "8 hosts with 16 HTTP clients each, full pool", {"saturated.": ""},
          CLOSED_LOOP_PANELS),
    Chart("builds.png", "Whole builds on 8 hosts at 11,000 requests per second", {"builds.": ""},
          {"build_p50": "build p50, µs", "build_p99": "build p99, µs"}),
    Chart("peak.png", "48 hosts on shared memory at 20,000 operations per second, pool 90% full",
          {"peak.": "", "faults.": ", with faults"}, P99_PANELS),
    Chart("ccache.png", "Time that a ccache hit adds at a round trip of 0.4 ms", {"link.": ""},
          {"first_hit_ms": "first hit, ms", "repeated_hit_ms": "repeated hit, ms"}),
]


def draw_panel(axes: Axes, results: Results, cases: dict[str, str], column: str) -> None:
    for index, (case, label) in enumerate(cases.items()):
        samples = results.get_samples(case, column)
        median = results.get_median(case, column)
        color = COLORS.get(label.partition("-")[0], OTHER_COLOR)
        axes.barh(label, median, color=color,
                  xerr=[[median - min(samples)], [max(samples) - median]])
        axes.annotate(f"{median:,.0f}" if median >= 100 else f"{median:.3g}", (max(samples), index),
                      xytext=(3, 0), textcoords="offset points", va="center", fontsize=8)


def draw_chart(chart: Chart, results: Results, output_directory: Path) -> None:
    cases = {prefix + name: name + suffix for prefix, suffix in chart.prefixes.items()
             for name in results.list_cases(prefix)}
    if not cases:
        return
    figure = Figure(figsize=(12, 1.2 + 0.27 * len(cases)), layout="constrained")
    figure.suptitle(f"{chart.title} (median and range)")
    panels = figure.subplots(1, len(chart.panels), sharey=True)
    for axes, (column, axis_label) in zip(panels, chart.panels.items()):
        draw_panel(axes, results, cases, column)
        axes.set_xlabel(axis_label)
        axes.margins(x=0.25, y=0.02)
        axes.spines[["top", "right"]].set_visible(False)
    panels[0].invert_yaxis()
    figure.savefig(output_directory / chart.file_name, dpi=100)


def draw_charts(results: Results, output_directory: Path) -> None:
    for chart in CHARTS:
        draw_chart(chart, results, output_directory)

"""Draws flood rate, success and latency over time as SVG, with the events marked."""
import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from html import escape

from runner.report import Report
from runner.series import format_count

WIDTH = 960
LEFT, RIGHT = 64, 940
PANEL_HEIGHT = 110
PANEL_GAP = 44
LABEL_ROW_HEIGHT = 15
CHARACTER_WIDTH = 6.6
COLORS = ("#c0262d", "#157347", "#1f62c4")


@dataclass
class Panel:
    title: str
    lines: dict[str, tuple[str, Sequence[float | None]]]  # color and values, by label
    format_tick: Callable[[float], str]
    is_share: bool = False

    def compute_ticks(self) -> list[float]:
        values = [value for _, line in self.lines.values() for value in line if value is not None]
        if self.is_share:
            step = _round_up((1 - min(values, default=1)) / 2, 0.0005)
            return [1 - 2 * step, 1 - step, 1]
        step = _round_up(max(values, default=0) / 3.05, 1e-3)
        return [0, step, 2 * step, 3 * step]


def _round_up(value: float, minimum: float) -> float:
    """The next of 1, 2, 4 and 5 times a power of ten."""
    value = max(value, minimum)
    magnitude = 10.0 ** math.floor(math.log10(value))
    return next(factor * magnitude for factor in (1, 2, 4, 5, 10) if factor * magnitude >= value * 0.999)


def _render_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{escape(text)}</text>'


def _make_panels(report: Report) -> list[Panel]:
    series = report.per_second
    red, green, blue = COLORS
    return [
        Panel(
            "Packets/s",
            {
                "flood": (red, series.flood_pps),
                "SYNs at servers": (blue, series.server_syns_pps),
                "answered by filters": (green, series.filter_answered_pps),
            },
            format_count,
        ),
        Panel(
            "Real attempts answered",
            {
                "on the first SYN": (blue, series.first_syn_success),
                "within 3 s": (green, series.success),
            },
            lambda share: f"{100 * share:g}%",
            is_share=True,
        ),
        Panel(
            "p99 latency net of RTT",
            {
                "new connections": (green, series.handshake_excess_p99_ms),
                "sessions": (blue, series.session_excess_p99_ms),
            },
            lambda value: f"{value:g} ms" if value < 1000 else f"{value / 1000:g} s",
        ),
    ]


def _render_panel(panel: Panel, top: float, get_x: Callable[[float], float]) -> Iterator[str]:
    ticks = panel.compute_ticks()

    def get_y(value: float) -> float:
        return top + PANEL_HEIGHT * min(1, (ticks[-1] - value) / (ticks[-1] - ticks[0]))

    yield _render_text(LEFT, top - 12, panel.title, 'font-weight="bold"')
    for tick in ticks:
        yield f'<path d="M{LEFT} {get_y(tick):.1f}H{RIGHT}" stroke="#dde1e6"/>'
        yield _render_text(LEFT - 8, get_y(tick) + 4, panel.format_tick(tick), 'text-anchor="end"')
    legend_x = LEFT + 190.0
    for position, (label, (color, values)) in enumerate(panel.lines.items()):
        commands = [
            f"{'M' if previous is None else 'L'}{get_x(second):.1f} {get_y(value):.1f}"
            f"H{get_x(second + 1):.1f}"
            for second, (previous, value) in enumerate(itertools.pairwise([None, *values]))
            if value is not None
        ]
        # Earlier lines are wider, so that lines that coincide all stay visible.
        style = f'fill="none" stroke="{color}" stroke-width="{1.6 * (len(panel.lines) - position):.1f}"'
        style += ' opacity=".45"' if position < len(panel.lines) - 1 else ""
        if commands:
            yield f'<path d="{"".join(commands)}" {style}/><path d="M{legend_x:.1f} {top - 16}h16" {style}/>'
            yield _render_text(legend_x + 21, top - 12, label)
            legend_x += 40 + CHARACTER_WIDTH * len(label)


def _place_event_labels(
    report: Report, get_x: Callable[[float], float]
) -> list[tuple[float, float, int, str]]:
    """The event's x, the label's x, the label's row and its text. No two labels in a row overlap."""
    labels = []
    row_ends: dict[int, float] = {}
    for time_s, events in itertools.groupby(report.settings.scenario.event, lambda event: event.at_s):
        text = ", ".join(event.format_label() for event in events)
        width = CHARACTER_WIDTH * len(text)
        label_x = get_x(time_s) + 4 if get_x(time_s) + width < WIDTH else max(0, get_x(time_s) - width)
        row = next(row for row in itertools.count() if row_ends.get(row, -math.inf) + 8 < label_x)
        row_ends[row] = label_x + width
        labels.append((get_x(time_s), label_x, row, text))
    return labels


def render_plot(report: Report) -> str:
    second_count = len(report.per_second.flood_pps)

    def get_x(time_s: float) -> float:
        return LEFT + (RIGHT - LEFT) * min(time_s / second_count, 1)

    labels = _place_event_labels(report, get_x)
    panels = _make_panels(report)
    tops = [PANEL_GAP - 14 + index * (PANEL_HEIGHT + PANEL_GAP) for index in range(len(panels))]
    bottom = tops[-1] + PANEL_HEIGHT
    height = bottom + 32 + LABEL_ROW_HEIGHT * max((row + 1 for _, _, row, _ in labels), default=0)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" role="img" '
        'font-family="system-ui, sans-serif" font-size="12" fill="#1c2430">',
        "<title>Flood rate, success and latency over time</title>",
        f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
    ]
    for top, (start_s, end_s) in itertools.product(tops, report.settings.scenario.pass_.exempt_intervals_s):
        outline = f"M{get_x(start_s):.1f} {top}v{PANEL_HEIGHT}H{get_x(end_s):.1f}V{top}"
        parts.append(f'<path d="{outline}" fill="#f3f0e4"/>')
    label_parts = []
    for x, label_x, row, text in labels:
        y = bottom + 38 + LABEL_ROW_HEIGHT * row
        segments = (
            "".join(f"M{x:.1f} {top}v{PANEL_HEIGHT}" for top in tops) + f"M{x:.1f} {bottom + 22}V{y + 2}"
        )
        parts.append(f'<path d="{segments}" stroke="#667085" stroke-dasharray="3 3"/>')
        label_parts.append(
            _render_text(label_x, y, text, 'stroke="white" stroke-width="5" paint-order="stroke"')
        )
    for panel, top in zip(panels, tops):
        parts += _render_panel(panel, top, get_x)
    for second in range(0, second_count + 1, round(_round_up(second_count / 12, 1))):
        parts.append(_render_text(get_x(second), bottom + 17, f"{second} s", 'text-anchor="middle"'))
    return "\n".join([*parts, *label_parts, "</svg>\n"])

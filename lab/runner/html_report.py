"""A self-contained HTML page of a report."""
from collections.abc import Iterable
from html import escape

from runner.plot import render_plot
from runner.report import PHASE_HEADING, Report, format_title, list_key_figures, list_phase_figures
from runner.time_breakdown import list_breakdown_rows

STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; max-width: 60rem;
       margin: 2rem auto; padding: 0 1rem }
h2 { font-size: 1.1rem; margin: 2rem 0 .4rem }
svg { width: 100%; height: auto }
table { border-collapse: collapse; width: 100% }
td { border-top: 1px solid #dde1e6; padding: .3rem .8rem .3rem 0; vertical-align: top;
     overflow-wrap: anywhere }
td:first-child { width: 17rem }
b { white-space: nowrap; color: #667085 }
.passed, .held, .ok { color: #157347 }
.failed, .violated { color: #c0262d }
.invalid { color: #a15c00 }
"""


def _render_status(status: str) -> str:
    return f'<b class="{status}">{status}</b>'


def _render_table(title: str, rows: Iterable[Iterable[str]]) -> str:
    """The cells of `rows` are HTML."""
    body = "\n".join("<tr>" + "".join(f"<td>{cell}</td>" for cell in row) + "</tr>" for row in rows)
    return f"<h2>{title}</h2>\n<table>\n{body}\n</table>" if body else ""


def render_html_report(report: Report) -> str:
    title = escape(format_title(report.settings))
    return "\n".join(
        [
            '<!DOCTYPE html>\n<html lang="en">\n<meta charset="utf-8">',
            '<meta name="viewport" content="width=device-width">',
            f"<title>{title}: {report.verdict}</title>\n<style>{STYLE}</style>",
            f"<h1>{title}: {_render_status(report.verdict)}</h1>",
            f"<p>{escape(report.settings.scenario.description)}</p>",
            *(f'<p class="invalid">{escape(reason)}</p>' for reason in report.invalid_reasons),
            render_plot(report),
            _render_table(
                "Promises",
                (
                    (
                        f"{name}: {promise.summary}",
                        _render_status(promise.verdict),
                        "<br>".join(map(escape, promise.evidence)),
                    )
                    for name, promise in report.promises.items()
                ),
            ),
            _render_table("Figures", (map(escape, row) for row in list_key_figures(report).items())),
            _render_table(PHASE_HEADING, (map(escape, row) for row in list_phase_figures(report).items())),
            *(
                _render_table(
                    f"Where the time goes: {escape(phase.name)}",
                    (map(escape, row) for row in list_breakdown_rows(phase.breakdown).items()),
                )
                for phase in report.figures.phases
            ),
            _render_table(
                "Not applicable",
                (map(escape, note.split(": ", 1)) for note in report.settings.not_applicable),
            ),
            _render_table(
                "Pass criteria",
                (
                    (
                        escape(check.name),
                        _render_status("ok" if check.has_passed else "failed"),
                        escape(check.detail),
                    )
                    for check in report.checks
                ),
            ),
            _render_table(
                "Handshakes in flight",
                (
                    (escape(label), f"{count:,}")
                    for label, count in report.figures.handshakes_in_flight.items()
                ),
            ),
            "</html>\n",
        ]
    )

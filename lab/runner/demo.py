"""The command line of lab/demo."""
import argparse
from pathlib import Path

from harness.command_line import EXIT_CODES, parse_scale, run_main
from harness.host import get_usable_core_count
from runner.loader import SCENARIO_DIRECTORY, SMALL_SAMPLE_OVERRIDES, load_scenario, scale_scenario
from runner.report import Report, format_optional, print_promises
from runner.run import run_locally
from runner.scenario import Scenario

FULL_SCALE_CORE_COUNT = 16
MAX_SCALE_REDUCTIONS = 2
# Waking 60 servers every millisecond takes over a core at any load, so a small machine wakes them less often.
SMALL_MACHINE_ROUND_US = 4000
# The control runs are light, and below this scale their CPU limit is too small to enforce.
MIN_CONTROL_SCALE = 0.1


def compute_scale(core_count: int) -> float:
    """Falls faster than the core count, because 60 servers cost something even at a low load."""
    return float(f"{min(1, core_count / FULL_SCALE_CORE_COUNT) ** 1.8:.1g}")


def _run_step(title: str, name: str, scenario: Scenario, scale: float, output_directory: Path) -> Report:
    """Halves the load while this machine cannot generate it. A run that failed is never repeated."""
    print(f"\n== {title}\n")
    for reduction_count in range(MAX_SCALE_REDUCTIONS + 1):
        if reduction_count:
            scale /= 2
            print(
                f"\nThis machine could not generate the load. Scaling down to {scale:g} of the full size.\n"
            )
        report = run_locally(name, scale_scenario(scenario, scale), scale, output_directory / name)
        if report.verdict != "invalid":
            break
    return report


def _run_demo() -> int:
    parser = argparse.ArgumentParser(prog="lab/demo", description="Runs a fleet through a SYN flood.")
    parser.add_argument("--output", type=Path, default=Path("out"), metavar="DIR")
    parser.add_argument("--scale", type=parse_scale, metavar="F", help="default: from the number of cores")
    arguments = parser.parse_args()
    core_count = get_usable_core_count()
    scale = arguments.scale or compute_scale(core_count)
    if scale < 1:
        print(
            f"Rates and counts are scaled to {scale:g} of the full size, "
            f"which needs {FULL_SCALE_CORE_COUNT} cores. This machine has {core_count}.\n"
            "The client stacks get equal shares, so that each has enough attempts to be judged."
        )

    scenario = load_scenario(SCENARIO_DIRECTORY / "demo.toml", SMALL_SAMPLE_OVERRIDES if scale < 1 else [])
    if core_count < FULL_SCALE_CORE_COUNT:
        scenario.lab.router_round_us = SMALL_MACHINE_ROUND_US
    main_report = _run_step(scenario.description, "demo", scenario, scale, arguments.output)
    scale = max(main_report.settings.scale, MIN_CONTROL_SCALE)
    control = load_scenario(SCENARIO_DIRECTORY / "limited-servers.toml")
    protected = _run_step(
        "Control: CPU-limited servers behind the filter", "with-filter", control, scale, arguments.output
    )
    control.event = [event for event in control.event if event.action != "insert"]
    unprotected = _run_step(
        "Control: the same without the filter, which must fail",
        "without-filter",
        control,
        protected.settings.scale,
        arguments.output,
    )

    print("\n== Verdict\n")
    print_promises(main_report)
    print("    (P5 takes over two minutes: lab/run lab/scenarios/rotation.toml)\n")
    runs = ((main_report, "passed"), (protected, "passed"), (unprotected, "failed"))
    for report, expected_verdict in runs:
        print(
            f"{report.settings.name:<16}{report.verdict} (expected: {expected_verdict}) "
            f"at scale {report.settings.scale:g}, "
            f"{format_optional(report.figures.attempts.success, '.4%')} answered within 3 s"
        )
    has_passed = all(report.verdict == expected_verdict for report, expected_verdict in runs) and all(
        promise.verdict != "violated" for promise in main_report.promises.values()
    )
    is_invalid = any(report.verdict == "invalid" for report, _ in runs)
    verdict = "passed" if has_passed else "invalid" if is_invalid else "failed"
    print(f"\nDemo: {verdict.upper()}. Report: {arguments.output / 'demo/report.html'}")
    return EXIT_CODES[verdict]


def main() -> int:
    return run_main(_run_demo)

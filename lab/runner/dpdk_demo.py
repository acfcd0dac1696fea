"""The command line of lab/demo-dpdk: the main job, scaled to this machine."""

import argparse
import copy
from pathlib import Path

import numpy

from harness.command_line import EXIT_CODES, run_main
from harness.errors import LabError
from harness.host import get_usable_core_count
from runner.judge import SAFETY_CHECK_NAMES
from runner.loader import SCENARIO_DIRECTORY, load_scenario, scale_scenario
from runner.placement import make_local_inventory
from runner.records import RunSettings
from runner.report import Report
from runner.results import read_results
from runner.run import run_locally, run_machine
from runner.scenario import Event, Scenario, Sessions
from runner.series import compute_counter_rates, format_count

FULL_SCALE_CORE_COUNT = 32
# The share of its capacity at which a filter catches up after a stall before its rings overflow.
MAX_FILTER_UTILIZATION = 0.5
CALIBRATION_INTERVAL_S = (1, 4)
MAX_LOAD_REDUCTIONS = 4
SPEED_CHECK_PREFIXES = ("success", "flood answered", "handshake excess", "session excess")


def scale_to_cores(original: Scenario, core_count: int) -> tuple[Scenario, float]:
    """Returns the scale of the load too, which falls faster than the number of servers."""
    share = min(1, core_count / FULL_SCALE_CORE_COUNT)
    scale = float(f"{share**1.5:.2g}")
    scenario = scale_scenario(original, scale)
    scenario.fleet.servers = round(original.fleet.servers * share)
    for event in scenario.event:
        if event.role == "server":
            event.index_range = (0, scenario.fleet.servers - 1)
    scenario.lab.filter_workers = make_local_inventory(scenario, core_count).machine[0].filter_workers
    return scenario, scale


def _measure_capacity(original: Scenario, output_directory: Path) -> float:
    """The SYNs that the filter answers in a second, up to what the scenario's flood needs."""
    scenario = copy.deepcopy(original)
    scenario.duration_s = CALIBRATION_INTERVAL_S[1]
    rate = original.flood[0].rate_pps / MAX_FILTER_UTILIZATION
    scenario.flood[0].interval_s, scenario.flood[0].rate_pps = (0, scenario.duration_s), rate
    scenario.event = [Event(0, "insert", "filter", (0, 0))]
    scenario.clients.arrival_rate, scenario.sessions, scenario.phase = [], Sessions(), []
    scenario.fleet.servers, scenario.lab.nodes = 1, "simulated"
    inventory = make_local_inventory(scenario, get_usable_core_count())
    directory = run_machine(RunSettings("capacity calibration", scenario, 1, inventory), output_directory)
    record = read_results([directory]).machines[0]
    if record.lab_errors:
        raise LabError("; ".join(record.lab_errors))
    edges_s = numpy.array(CALIBRATION_INTERVAL_S, float)
    return float(compute_counter_rates(record.memif_samples, "flood_replies", edges_s)[0])


def is_overloaded(report: Report) -> bool:
    """Whether the run missed only what a lighter load can cure."""
    failed_names = {check.name for check in report.checks if check.is_measured and not check.has_passed}
    if report.verdict == "invalid":
        return failed_names.isdisjoint(SAFETY_CHECK_NAMES)
    return bool(failed_names) and all(name.startswith(SPEED_CHECK_PREFIXES) for name in failed_names)


def _run_within_capacity(name: str, scenario: Scenario, scale: float, output_directory: Path) -> list[Report]:
    """Halves the load while this machine cannot carry it. Returns every run's report."""
    print(f"\n== {scenario.description}")
    reports: list[Report] = []
    for reduction_count in range(MAX_LOAD_REDUCTIONS + 1):
        factor = 0.5**reduction_count
        scaled = scale_scenario(scenario, factor)
        print(f"\n{'That was too much for this machine. ' if reports else ''}{_describe_load(scaled)}\n")
        directory = output_directory / f"run-{reduction_count + 1}" if reports else output_directory
        reports.append(run_locally(name, scaled, scale * factor, directory))
        if not is_overloaded(reports[-1]):
            break
    return reports


def _describe_load(scenario: Scenario) -> str:
    return (
        f"{format_count(scenario.get_peak_flood_rate())} forged packets/s, {scenario.fleet.servers} servers, "
        f"{format_count(scenario.get_peak_arrival_rate())} connections/s"
    )


def _run_demo() -> int:
    parser = argparse.ArgumentParser(prog="lab/demo-dpdk", description="Runs the main job on DPDK.")
    parser.add_argument("--output", type=Path, default=Path("out/one-filter"), metavar="DIR")
    output_directory, core_count = parser.parse_args().output, get_usable_core_count()
    scenario, scale = scale_to_cores(load_scenario(SCENARIO_DIRECTORY / "one-filter.toml"), core_count)
    print(f"== Measuring the filter's capacity\n\nThe full size needs {FULL_SCALE_CORE_COUNT} cores.")
    capacity = _measure_capacity(scenario, output_directory / "calibration")
    print(f"\nOn these {core_count}, the filter answered {format_count(capacity)} SYN/s.")
    flood = scenario.flood[0]
    flood.rate_pps = min(flood.rate_pps, float(f"{MAX_FILTER_UTILIZATION * capacity:.2g}"))
    reports = _run_within_capacity("one-filter", scenario, scale, output_directory)
    print("\n== Verdict\n")
    for report in reports:
        print(f"{report.settings.name:<13}{report.verdict:<9}{_describe_load(report.settings.scenario)}")
        for check in (item for item in report.checks if not item.has_passed):
            print(f"    {check.name}: {check.detail}")
    return EXIT_CODES[reports[-1].verdict]


def main() -> int:
    return run_main(_run_demo)

"""The command line of lab/demo-dpdk: the main job, scaled to this machine."""

import argparse
import copy
from pathlib import Path

import numpy

from harness.command_line import EXIT_CODES, run_main
from harness.errors import LabError
from harness.host import get_usable_core_count
from runner.loader import SCENARIO_DIRECTORY, load_scenario, scale_scenario
from runner.placement import make_local_inventory
from runner.records import RunSettings
from runner.results import read_results
from runner.run import run_locally, run_machine
from runner.scenario import Event, Scenario, Sessions
from runner.series import compute_counter_rates, format_count

FULL_SCALE_CORE_COUNT = 32
# The share of its capacity at which a filter catches up after a stall before its rings overflow.
MAX_FILTER_UTILIZATION = 0.5
CALIBRATION_INTERVAL_S = (1, 4)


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


def _run_demo() -> int:
    parser = argparse.ArgumentParser(prog="lab/demo-dpdk", description="Runs the main job on DPDK.")
    parser.add_argument("--output", type=Path, default=Path("out/one-filter"), metavar="DIR")
    output_directory = parser.parse_args().output
    core_count, original = get_usable_core_count(), load_scenario(SCENARIO_DIRECTORY / "one-filter.toml")
    scenario, scale = scale_to_cores(original, core_count)
    print("== Measuring the filter's capacity\n")
    capacity = _measure_capacity(scenario, output_directory / "calibration")
    flood = scenario.flood[0]
    flood.rate_pps = min(flood.rate_pps, float(f"{MAX_FILTER_UTILIZATION * capacity:.2g}"))
    print(
        f"\n== {original.description}\n\nThe full size needs {FULL_SCALE_CORE_COUNT} fast cores. On these "
        f"{core_count}, the filter answered {format_count(capacity)} SYN/s, so this run has "
        f"{format_count(flood.rate_pps)} SYN/s, {scenario.fleet.servers} servers and "
        f"{format_count(scenario.get_peak_arrival_rate())} connections/s.\n"
    )
    return EXIT_CODES[run_locally("one-filter", scenario, scale, output_directory).verdict]


def main() -> int:
    return run_main(_run_demo)

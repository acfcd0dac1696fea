"""Whole runs on this machine, and the files that a judged run leaves."""
import copy
import dataclasses
from pathlib import Path

import numpy

from harness.errors import LabError
from harness.host import get_usable_core_count
from runner.applicability import adapt_scenario
from runner.html_report import render_html_report
from runner.machine import MachineRun
from runner.placement import make_local_inventory
from runner.plot import render_plot
from runner.records import RunSettings
from runner.report import Report, format_title, make_report, print_summary, write_json_report
from runner.results import read_results
from runner.scenario import Flood, Scenario, Sessions
from runner.series import compute_counter_rates, compute_node_rates, format_count

REPORT_FILE_NAMES = ("report.json", "report.html", "plot.svg")
# The share of rate_pps in each second. Shedding costs CPU, so a saturated filter answers less than it can.
CALIBRATION_STEPS = (0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1)
# The calibration flood must exceed what the filters answer by this factor, or they were not saturated.
MIN_CALIBRATION_OVERLOAD = 1.1
# One slow second looks like a small overload, so this factor applies while the machine can generate more.
TARGET_CALIBRATION_OVERLOAD = 1.5
# A flood that does not saturate the filters is repeated at this multiple, while the machine can generate it.
CALIBRATION_GROWTH = 2.5
MIN_CALIBRATION_DELIVERY = 0.9


def judge_directories(directories: list[Path], output_directory: Path) -> Report:
    report = make_report(read_results(directories))
    output_directory.mkdir(parents=True, exist_ok=True)
    json_path, html_path, plot_path = (output_directory / name for name in REPORT_FILE_NAMES)
    write_json_report(report, json_path)
    html_path.write_text(render_html_report(report), encoding="utf-8")
    plot_path.write_text(render_plot(report), encoding="utf-8")
    print_summary(report)
    print(f"Report: {html_path}", flush=True)
    return report


def run_locally(name: str, scenario: Scenario, scale: float, output_directory: Path) -> Report:
    """`scenario` is already scaled; `scale` labels the run."""
    for file_name in REPORT_FILE_NAMES:
        (output_directory / file_name).unlink(missing_ok=True)
    scenario, notes = adapt_scenario(scenario)
    capacity_pps = None
    if relative_floods := [flood for flood in scenario.flood if flood.capacity_multiple is not None]:
        capacity_pps = _measure_filter_capacity(
            scenario, relative_floods[0], output_directory / "calibration"
        )
        for flood in relative_floods:
            flood.rate_pps = capacity_pps * (flood.capacity_multiple or 0)
    inventory = make_local_inventory(scenario, get_usable_core_count())
    settings = RunSettings(name, scenario, scale, inventory, capacity_pps, notes)
    return judge_directories([run_machine(settings, output_directory)], output_directory)


def run_machine(settings: RunSettings, output_directory: Path) -> Path:
    scenario, machine = settings.scenario, settings.inventory.machine[0]
    print(
        f"{format_title(settings)}: {machine.servers} servers, {machine.filters} filters, "
        f"{scenario.sessions.count:,} sessions, {scenario.duration_s:g} s.\n"
        f"Workers: {machine.filter_workers} per filter, {machine.router_workers} router, "
        f"{machine.flood_workers} flood, {machine.client_workers} client"
        + (f", {machine.memif_workers} memif." if machine.memif_workers else "."),
        flush=True,
    )
    directory = output_directory / machine.name
    MachineRun(settings, machine, directory).run()
    return directory


def _measure_filter_capacity(original: Scenario, flood: Flood, output_directory: Path) -> float:
    """The most SYNs that the filters of t = 0 answer in a second."""
    capacity_pps = max_offered_pps = 0.0
    while True:
        answered_pps, offered_pps = _run_calibration(original, flood, output_directory)
        capacity_pps, max_offered_pps = max(capacity_pps, answered_pps), max(max_offered_pps, offered_pps)
        can_grow = offered_pps >= MIN_CALIBRATION_DELIVERY * flood.rate_pps
        overload = TARGET_CALIBRATION_OVERLOAD if can_grow else MIN_CALIBRATION_OVERLOAD
        if 0 < overload * capacity_pps <= max_offered_pps:
            print(f"Measured capacity: {format_count(capacity_pps)} SYN/s\n", flush=True)
            return capacity_pps
        if not capacity_pps or not can_grow:
            raise LabError(
                f"cannot measure the capacity: the filters answered {format_count(capacity_pps)} of "
                f"{format_count(offered_pps)} SYN/s; insert them at t = 0, and limit their CPU if this "
                "machine cannot saturate them"
            )
        flood = dataclasses.replace(flood, rate_pps=CALIBRATION_GROWTH * flood.rate_pps)


def _run_calibration(original: Scenario, flood: Flood, output_directory: Path) -> tuple[float, float]:
    """The highest answered and offered SYN rates, while `flood` rises to its rate_pps."""
    scenario = copy.deepcopy(original)
    scenario.duration_s = len(CALIBRATION_STEPS)
    scenario.flood = [
        dataclasses.replace(
            flood, interval_s=(second, second + 1), rate_pps=share * flood.rate_pps, pulse_s=None
        )
        for second, share in enumerate(CALIBRATION_STEPS)
    ]
    scenario.event = [event for event in scenario.event if event.at_s == 0]
    scenario.clients.arrival_rate, scenario.sessions, scenario.probe = [], Sessions(), []
    settings = RunSettings(
        "capacity calibration", scenario, 1, make_local_inventory(scenario, get_usable_core_count())
    )
    original.lab.filter_workers = settings.inventory.machine[0].filter_workers
    results = read_results([run_machine(settings, output_directory)])
    edges_s = numpy.arange(scenario.duration_s + 1.0)
    samples = results.get_node_samples("filter")
    capacity_pps = float(compute_node_rates(samples, lambda sample: sample.syns_answered, edges_s).max())
    offered_pps = compute_counter_rates(results.machines[0].router_samples, "to_filters", edges_s).max()
    return capacity_pps, float(offered_pps)

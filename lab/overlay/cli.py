"""The command line of lab/overlay/run."""

import argparse
import dataclasses
import os
import pathlib
import tempfile
import time

from harness.command_line import EXIT_CODES, run_main
from harness.host import raise_file_limit
from harness.launcher import Launcher
from overlay.judge import judge_run
from overlay.nodes import run_filter, run_servers
from overlay.router import run_router
from overlay.settings import Inventory, Scenario, Share, load_document
from runner.schema import require


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="lab/overlay/run", description="Runs this machine's share of the overlay lab.",
        epilog="Exit status on the router machine: 0 passed, 1 failed, 2 invalid.")
    parser.add_argument("scenario", type=pathlib.Path, metavar="SCENARIO", help="TOML file")
    parser.add_argument("--inventory", type=pathlib.Path, required=True, metavar="FILE",
                        help="the machines and their roles")
    parser.add_argument("--machine", required=True, metavar="NAME", help="this machine's name in --inventory")
    parser.add_argument("--start-time", type=int, required=True, metavar="T",
                        help="Unix time of the first phase, about 30 s ahead")
    parser.add_argument("--output", type=pathlib.Path, required=True, metavar="DIR",
                        help="receives the logs, and on the router machine report.json")
    return parser.parse_args()


def _run_share() -> int:
    arguments = _parse_arguments()
    scenario = load_document(Scenario, arguments.scenario)
    inventory = load_document(Inventory, arguments.inventory)
    machines = {machine.name: machine for machine in inventory.machine}
    require(arguments.machine in machines, f"--machine {arguments.machine} is not in {arguments.inventory}")
    lead_time_s = arguments.start_time - time.time()
    start_time = time.monotonic() + lead_time_s
    require(lead_time_s > 0, f"--start-time {arguments.start_time} was {-lead_time_s:.0f} s ago")
    require(os.geteuid() == 0, "the overlay lab needs root")
    raise_file_limit()
    arguments.output.mkdir(parents=True, exist_ok=True)
    report_path = arguments.output / "report.json"
    report_path.unlink(missing_ok=True)

    with tempfile.TemporaryDirectory(prefix="syntick-") as directory, Launcher(arguments.output) as launcher:
        share = Share(scenario, inventory, machines[arguments.machine], start_time, pathlib.Path(directory))
        if share.machine.role != "router":
            (run_filter if share.machine.role == "filter" else run_servers)(share, launcher)
            return 0
        observations = run_router(share, launcher)
    results = judge_run(share, observations)
    results.write_report(report_path, {
        "scenario": dataclasses.asdict(scenario), "inventory": dataclasses.asdict(inventory),
        "rotation_events": observations.rotation_events, "watch_events": observations.watch_events,
        "flood_samples": observations.flood_samples})
    return EXIT_CODES[results.get_verdict()]


def main() -> int:
    return run_main(_run_share)

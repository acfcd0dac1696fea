"""The command line of lab/run."""
import argparse
from pathlib import Path
from typing import get_args

from harness.command_line import EXIT_CODES, parse_scale, run_main
from harness.errors import LabError
from runner.applicability import adapt_scenario
from runner.keyrings import make_shared_keyrings
from runner.loader import load_scenario, scale_scenario
from runner.machine import MachineRun
from runner.placement import load_inventory
from runner.records import RunSettings
from runner.run import judge_directories, run_locally
from runner.scenario import FilterKind, NodeKind, Scenario, ServerKind
from runner.schema import require

USAGE = """
  lab/run SCENARIO --output DIR [--nodes KIND] [--filters KIND] [--scale F] [--set KEY=VALUE]... [...]
  lab/run SCENARIO --output DIR --inventory FILE --machine NAME --start-time T --keyrings DIR [...]
  lab/run --make-keyrings DIR
  lab/run --judge DIR... --output DIR"""


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="lab/run",
        usage=USAGE,
        description="Runs a scenario on real processes (docs/lab.md).",
        epilog="Exit status: 0 passed, 1 failed, 2 invalid.",
    )
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("scenario", nargs="?", type=Path, metavar="SCENARIO", help="TOML file")
    mode.add_argument(
        "--make-keyrings", type=Path, metavar="DIR", help="create the secrets that machines share"
    )
    mode.add_argument(
        "--judge", type=Path, nargs="+", metavar="DIR", help="judge the machines' collected outputs"
    )
    parser.add_argument(
        "--output", type=Path, metavar="DIR", help="receives report.json, report.html and the logs"
    )
    parser.add_argument(
        "--nodes", choices=get_args(NodeKind), help="linux runs real hosts, as root (default: simulated)"
    )
    parser.add_argument(
        "--servers", choices=get_args(ServerKind), help="what the Linux servers run (default: syntick)"
    )
    parser.add_argument(
        "--filters", choices=get_args(FilterKind), help="dpdk runs syntick-dpdk on memif (default: xdp)"
    )
    parser.add_argument(
        "--scale", type=parse_scale, default=1, metavar="F", help="multiplies rates and counts"
    )
    parser.add_argument(
        "--packets-per-datagram", type=int, metavar="N", help="bundles packets (default: the scenario's)"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="such as flood.0.rate_pps=5e6"
    )
    group = parser.add_argument_group("one machine of several")
    group.add_argument("--inventory", type=Path, metavar="FILE", help="the machines and what each runs")
    group.add_argument("--machine", metavar="NAME", help="this machine's name in the inventory")
    group.add_argument("--start-time", type=int, metavar="T", help="Unix time of t = 0, in whole seconds")
    group.add_argument("--keyrings", type=Path, metavar="DIR", help="a copy of the --make-keyrings directory")
    arguments = parser.parse_args()
    if not arguments.output and not arguments.make_keyrings:
        parser.error("--output is required")
    machine_options = (arguments.inventory, arguments.machine, arguments.start_time, arguments.keyrings)
    if any(machine_options) and not all(machine_options):
        parser.error("--inventory, --machine, --start-time and --keyrings go together")
    return arguments


def _run_share(arguments: argparse.Namespace, scenario: Scenario) -> int:
    inventory = load_inventory(arguments.inventory, scenario)
    machines = {machine.name: machine for machine in inventory.machine}
    require(
        arguments.machine in machines, f"--machine {arguments.machine} is not one of {', '.join(machines)}"
    )
    scenario, notes = adapt_scenario(scenario, len(machines))
    settings = RunSettings(arguments.scenario.stem, scenario, arguments.scale, inventory, None, notes)
    directory = arguments.output / arguments.machine
    record = MachineRun(
        settings, machines[arguments.machine], directory, arguments.start_time, arguments.keyrings
    ).run()
    if record.lab_errors:
        raise LabError("; ".join(record.lab_errors))
    print(f"Wrote {directory}. Collect every machine's directory, then run lab/run --judge.")
    return 0


def _run_command() -> int:
    arguments = _parse_arguments()
    if arguments.make_keyrings:
        make_shared_keyrings(arguments.make_keyrings)
        return 0
    if arguments.judge:
        return EXIT_CODES[judge_directories(arguments.judge, arguments.output).verdict]
    for key in ("nodes", "servers", "filters", "packets_per_datagram"):
        if (value := getattr(arguments, key)) is not None:
            arguments.set.append(f"lab.{key}={value!r}")
    scenario = scale_scenario(load_scenario(arguments.scenario, arguments.set), arguments.scale)
    if arguments.inventory:
        return _run_share(arguments, scenario)
    return EXIT_CODES[
        run_locally(arguments.scenario.stem, scenario, arguments.scale, arguments.output).verdict
    ]


def main() -> int:
    return run_main(_run_command)

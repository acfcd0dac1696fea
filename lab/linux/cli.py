"""The command line of lab/linux/demo."""

import argparse
import dataclasses
import os
import pathlib
import subprocess

from harness.command_line import EXIT_CODES, parse_scale, run_main
from harness.errors import LabError
from harness.host import REPOSITORY_ROOT, get_usable_core_count
from linux.network import MAX_SERVER_COUNT
from linux.placement import assign_cpus
from linux.stages import FULL_CONNECTION_RATE, STAGES, start_fleet
from linux.testbed import Rates, Settings, Testbed

FULL_SERVER_COUNT = 60
FULL_SCALE_CORE_COUNT = 30
SERVERS_PER_CORE = 2


def _parse_arguments(core_count: int) -> argparse.Namespace:
    # Falls faster than the core count, because the servers and sessions cost something at any load.
    scale = min(1, core_count / FULL_SCALE_CORE_COUNT) ** 1.4
    parser = argparse.ArgumentParser(prog="lab/linux/demo",
                                     description="Runs nginx in network namespaces through a SYN flood.")
    parser.add_argument("--output", type=pathlib.Path, default=REPOSITORY_ROOT / "out/linux", metavar="DIR")
    parser.add_argument("--stage", action="append", choices=STAGES, help="repeatable (default: all)")
    parser.add_argument("--servers", type=int, metavar="N", help="default: from the number of cores",
                        default=min(FULL_SERVER_COUNT, SERVERS_PER_CORE * core_count))
    parser.add_argument("--connection-rate", type=parse_scale, metavar="N",
                        default=round(FULL_CONNECTION_RATE * scale, -2), help="default: likewise")
    parser.add_argument("--flood-rate", type=parse_scale, default=0, metavar="N",
                        help="frames per second (default: the highest that the machine sustains)")
    parser.add_argument("--duration-s", type=parse_scale, default=5, metavar="N",
                        help="of each measurement at a constant load (default: 5)")
    parser.add_argument("--offload", action="store_true", help="answer SYNs in the filter's XDP program")
    arguments = parser.parse_args()
    if not 1 <= arguments.servers <= MAX_SERVER_COUNT:
        parser.error(f"--servers is {arguments.servers}; expected 1 to {MAX_SERVER_COUNT}")
    return arguments


def _run_demo() -> int:
    core_count = get_usable_core_count()
    arguments = _parse_arguments(core_count)
    if os.geteuid() != 0:
        raise LabError("the namespace lab needs root; `make demo` does not")
    placement = assign_cpus(sorted(os.sched_getaffinity(0))[:core_count], arguments.offload)
    rates = Rates(arguments.flood_rate, arguments.connection_rate)
    settings = Settings(arguments.servers, rates, rates, placement, arguments.offload, arguments.duration_s)
    print(f"{core_count} cores: {settings.server_count} servers and {rates.connection_rate:,.0f} "
          f"connections/s (full size: {FULL_SERVER_COUNT} and {FULL_CONNECTION_RATE:,}).\n"
          f"Cores: {len(placement.client_cpus)} for the clients, {len(placement.server_cpus)} for the "
          f"servers, {len(placement.filter_cpus)} for the filter, {len(placement.router_cpus)} for the "
          "router and the flood, which sends one frame per SYN over veth.")
    arguments.output.mkdir(parents=True, exist_ok=True)
    for path in (*arguments.output.glob("*.log"), *arguments.output.glob("report.json")):
        path.unlink()

    stages = {name: stage for name, stage in STAGES.items() if name in (arguments.stage or STAGES)}
    with Testbed(settings, arguments.output) as testbed:
        for name, run_stage in ({"start": start_fleet} | stages).items():
            testbed.results.start_stage(name, run_stage.__doc__ or "")
            try:
                run_stage(testbed)
            except (LabError, RuntimeError, subprocess.TimeoutExpired) as error:
                testbed.results.add_check("stage completed", False, error)
                break
    testbed.results.write_report(arguments.output / "report.json", dataclasses.asdict(settings))
    return EXIT_CODES[testbed.results.get_verdict()]


def main() -> int:
    return run_main(_run_demo)

"""The command line of lab/linux/demo."""

import argparse
import dataclasses
import os
import pathlib
import subprocess
from collections.abc import Callable

from harness.command_line import EXIT_CODES, parse_scale, run_main
from harness.errors import LabError
from harness.host import REPOSITORY_ROOT, get_usable_core_count
from linux.calibration import FULL_CONNECTION_RATE
from linux.checks import check_stage
from linux.full_rate import FULL_RATE_STAGES, start_full_rate
from linux.network import MAX_SERVER_COUNT
from linux.placement import assign_cpus
from linux.results import Results
from linux.stages import STAGES, start_fleet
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
    parser.add_argument("--stage", action="append", choices=STAGES | FULL_RATE_STAGES,
                        help="repeatable (default: all)")
    parser.add_argument("--servers", type=int, metavar="N", help="default: from the number of cores",
                        default=min(FULL_SERVER_COUNT, SERVERS_PER_CORE * core_count))
    parser.add_argument("--connection-rate", type=parse_scale, metavar="N",
                        default=round(FULL_CONNECTION_RATE * scale, -2), help="default: likewise")
    parser.add_argument("--flood-rate", type=parse_scale, default=0, metavar="N",
                        help="frames per second (default: the highest that the machine sustains)")
    parser.add_argument("--duration-s", type=parse_scale, default=5, metavar="N",
                        help="of each measurement at a constant load (default: 5)")
    arguments = parser.parse_args()
    if not 1 <= arguments.servers <= MAX_SERVER_COUNT:
        parser.error(f"--servers is {arguments.servers}; expected 1 to {MAX_SERVER_COUNT}")
    return arguments


def _run_stages(testbed: Testbed, stages: dict[str, Callable[[Testbed], None]]) -> None:
    placement = testbed.settings.placement
    print(f"\nCores: {len(placement.client_cpus)} for the clients, {len(placement.server_cpus)} for the "
          f"servers, {len(placement.filter_cpus)} for the filter's process. Each of "
          f"{len(placement.router_cpus)} sends the flood,\none frame per SYN over veth, and also runs the "
          "router and the filter's XDP program.")
    for name, run_stage in stages.items():
        testbed.results.start_stage(name, run_stage.__doc__ or "")
        try:
            with check_stage(testbed):
                run_stage(testbed)
        except (LabError, OSError, RuntimeError, subprocess.TimeoutExpired) as error:
            testbed.results.add_check("stage completed", False, error)
            break


def _run_demo() -> int:
    core_count = get_usable_core_count()
    arguments = _parse_arguments(core_count)
    if os.geteuid() != 0:
        raise LabError("the namespace lab needs root; `make demo` does not")
    print(f"{core_count} cores: {arguments.servers} servers and {arguments.connection_rate:,.0f} "
          f"connections/s (full size: {FULL_SERVER_COUNT} and {FULL_CONNECTION_RATE:,}).")
    os.environ.setdefault("TMPDIR", "/dev/shm")  # nginx serves nobody while an upload waits for a disk
    full_rate_directory = arguments.output / "full-rate"
    full_rate_directory.mkdir(parents=True, exist_ok=True)
    for pattern in ("*.log", "full-rate/*.log", "report.json"):
        for path in arguments.output.glob(pattern):
            path.unlink()

    cpus = sorted(os.sched_getaffinity(0))[:core_count]
    rates = Rates(arguments.flood_rate, arguments.connection_rate)
    results = Results()
    reported_settings: dict[str, object] = {}
    parts = ((False, {"start": start_fleet}, STAGES),
             (True, {"xdp-router": start_full_rate}, FULL_RATE_STAGES))
    for has_xdp_router, first_stage, choices in parts:
        stages = {name: stage for name, stage in choices.items() if name in (arguments.stage or choices)}
        if not stages:
            continue
        placement = assign_cpus(cpus, has_xdp_router=has_xdp_router)
        settings = Settings(arguments.servers, rates, rates, placement, arguments.duration_s, has_xdp_router)
        log_directory = full_rate_directory if has_xdp_router else arguments.output
        with Testbed(settings, results, log_directory) as testbed:
            _run_stages(testbed, first_stage | stages)
        values = dataclasses.asdict(settings)
        reported_settings |= {"full_rate": values} if has_xdp_router else values
    results.write_report(arguments.output / "report.json", reported_settings)
    return EXIT_CODES[results.get_verdict()]


def main() -> int:
    return run_main(_run_demo)

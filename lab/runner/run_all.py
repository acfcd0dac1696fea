"""The command line of lab/run-all."""
import argparse
from pathlib import Path

from harness.command_line import EXIT_CODES, parse_scale, run_main
from harness.errors import LabError
from harness.host import REPOSITORY_ROOT, get_usable_core_count
from runner.loader import SCENARIO_DIRECTORY, load_scenario, scale_scenario
from runner.run import run_locally
from runner.schema import require
from runner.sizing import estimate_required_core_count


def _run_scenarios() -> int:
    parser = argparse.ArgumentParser(prog="lab/run-all", description="Runs scenarios one after the other.")
    parser.add_argument(
        "scenarios",
        nargs="*",
        type=Path,
        metavar="SCENARIO",
        help="default: those in lab/scenarios for which this machine has enough cores",
    )
    parser.add_argument("--output", type=Path, default=REPOSITORY_ROOT / "out", metavar="DIR")
    parser.add_argument(
        "--scale", type=parse_scale, default=1, metavar="F", help="multiplies rates and counts"
    )
    arguments = parser.parse_args()
    paths = arguments.scenarios or sorted(SCENARIO_DIRECTORY.glob("*.toml"))
    scenarios = {path.stem: scale_scenario(load_scenario(path), arguments.scale) for path in paths}
    verdicts: dict[str, str] = {}
    skip_reasons: dict[str, str] = {}
    core_count = get_usable_core_count()
    for name, scenario in scenarios.items():
        required_count = estimate_required_core_count(scenario)
        if required_count > core_count and not arguments.scenarios:
            skip_reasons[name] = f"needs about {required_count} cores, and this machine has {core_count}"
            continue
        try:
            verdicts[name] = run_locally(name, scenario, arguments.scale, arguments.output / name).verdict
        except LabError as error:
            print(f"{name}: {error}")
            verdicts[name] = "invalid"
        print()
    for name, verdict in verdicts.items():
        print(f"{verdict:<9}{name}")
    for name, reason in skip_reasons.items():
        print(f"{'skipped':<9}{name}: {reason}")
    require(verdicts, "no scenario fits this machine; pass --scale, or name the scenarios to run")
    return (
        EXIT_CODES["failed"]
        if "failed" in verdicts.values()
        else max(map(EXIT_CODES.__getitem__, verdicts.values()))
    )


def main() -> int:
    return run_main(_run_scenarios)

"""The command line of lab/run-all."""
import argparse
from pathlib import Path

from harness.errors import LabError
from harness.host import REPOSITORY_ROOT
from runner.cli import parse_scale, run_main
from runner.loader import SCENARIO_DIRECTORY, load_scenario, scale_scenario
from runner.report import EXIT_CODES
from runner.run import run_locally


def _run_scenarios() -> int:
    parser = argparse.ArgumentParser(prog="lab/run-all", description="Runs scenarios one after the other.")
    parser.add_argument("scenarios", nargs="*", type=Path, metavar="SCENARIO", help="default: lab/scenarios")
    parser.add_argument("--output", type=Path, default=REPOSITORY_ROOT / "out", metavar="DIR")
    parser.add_argument(
        "--scale", type=parse_scale, default=1, metavar="F", help="multiplies rates and counts"
    )
    arguments = parser.parse_args()
    paths = arguments.scenarios or sorted(SCENARIO_DIRECTORY.glob("*.toml"))
    scenarios = {path.stem: scale_scenario(load_scenario(path), arguments.scale) for path in paths}
    verdicts: dict[str, str] = {}
    for name, scenario in scenarios.items():
        try:
            verdicts[name] = run_locally(name, scenario, arguments.scale, arguments.output / name).verdict
        except LabError as error:
            print(f"{name}: {error}")
            verdicts[name] = "invalid"
        print()
    for name, verdict in verdicts.items():
        print(f"{verdict:<9}{name}")
    return (
        EXIT_CODES["failed"]
        if "failed" in verdicts.values()
        else max(map(EXIT_CODES.__getitem__, verdicts.values()))
    )


def main() -> int:
    return run_main(_run_scenarios)

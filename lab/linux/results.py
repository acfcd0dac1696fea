"""The checks of a run, printed as they are made."""

import dataclasses
import json
import pathlib
import time

from runner.records import read_hardware


@dataclasses.dataclass(frozen=True)
class Check:
    stage: str
    name: str
    verdict: str  # "passed", "failed", or "invalid" if the lab lacked the CPU time for its load
    is_speed: bool  # depends on the machine's speed, not only on correctness
    details: str


class Results:
    def __init__(self) -> None:
        self.checks: list[Check] = []
        self._stage = ""
        self._start_time = time.monotonic()

    def start_stage(self, name: str, description: str) -> None:
        self._stage = name
        print(f"\n== {name}: {description} (at {time.monotonic() - self._start_time:.0f} s)", flush=True)

    def print_progress(self, message: str) -> None:
        print(f"   {'':<8}{message}", flush=True)

    def add_check(self, name: str, has_passed: bool, details: object, is_speed: bool = False,
                  failure_verdict: str = "failed") -> None:
        verdict = "passed" if has_passed else failure_verdict
        self.checks.append(Check(self._stage, name, verdict, is_speed, str(details)))
        print(f"   {'ok' if has_passed else verdict.upper():<8}{name}: {details}", flush=True)

    def get_verdict(self, stage: str | None = None) -> str:
        """An invalid stage's speed is not judged, but its other checks are."""
        invalid_stages = {check.stage for check in self.checks if check.verdict == "invalid"}
        verdicts = {"invalid" if check.is_speed and check.stage in invalid_stages else check.verdict
                    for check in self.checks if stage in (None, check.stage)}
        return next((verdict for verdict in ("failed", "invalid") if verdict in verdicts), "passed")

    def write_report(self, path: pathlib.Path, settings: dict[str, object]) -> None:
        path.write_text(json.dumps({
            "verdict": self.get_verdict(), "hardware": dataclasses.asdict(read_hardware()),
            "settings": settings, "checks": [*map(dataclasses.asdict, self.checks)]}, indent=2) + "\n")
        print("\n== Verdict")
        for stage in dict.fromkeys(check.stage for check in self.checks):
            print(f"   {stage:<18}{self.get_verdict(stage)}")
        print(f"\nDemo: {self.get_verdict().upper()}. Report and logs: {path.parent}")

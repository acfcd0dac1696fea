"""Runs the lab's router and flood generator, which take JSON commands on stdin and print JSON events."""

import json
import time

from harness.plans import make_flood_plan
from harness.processes import EventProcess
from support.processes import SYNTICK_LAB, NodeLauncher
from support.waiting import TIMEOUT_S


class LabProgram(EventProcess):
    def __init__(self, *arguments):
        super().__init__([SYNTICK_LAB, *arguments], timeout_s=TIMEOUT_S)


class Router(LabProgram):
    def __init__(self, *arguments):
        super().__init__("router", *(f"--service={service}" for service in NodeLauncher.SERVICES), *arguments)
        self.edge = self.listening["edges"][0]

    def run_command(self, name, **fields):
        self.send_command(name, **fields)
        event = self.wait_for_event("done", "error")
        assert event["event"] == "done", event

    def get_counters(self):
        self.send_command("stats")
        counters = self.wait_for_event("stats")["counters"]
        self.wait_for_event("done")
        return counters


class SynFlood(LabProgram):
    """Starts at once, and lasts `duration_s` or until the `with` statement ends."""

    def __init__(self, directory, tunnel, rate_pps, duration_s, *arguments):
        plan_path = directory / "flood-plan.json"
        plan = make_flood_plan(NodeLauncher.SERVICES, duration_s, {"syn": rate_pps}, ipv6_fraction=0.1)
        plan_path.write_text(json.dumps(plan))
        super().__init__("flood", "--plan", plan_path, "--router", tunnel, *arguments)
        self.send_command("start", monotonic_ns=time.monotonic_ns())

"""Runs the lab's router and flood generator, which take JSON commands on stdin and print JSON events."""

import json
import time

from harness.admin import parse_endpoint
from harness.daemons import format_service_flags
from harness.plans import make_flood_plan
from harness.processes import EventProcess
from support.processes import SYNTICK_LAB, NodeLauncher
from support.waiting import TIMEOUT_S

TUN_INTERFACE = "lab0"


class LabProgram(EventProcess):
    def __init__(self, *arguments):
        super().__init__([SYNTICK_LAB, *arguments], timeout_s=TIMEOUT_S)


class Router(LabProgram):
    def __init__(self, *arguments):
        super().__init__("router", *format_service_flags(NodeLauncher.SERVICES), *arguments)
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


def start_tun_router(testbed, client_prefixes, *arguments):
    """Move the calling thread to a new namespace, which routes the services to the returned Router."""
    namespace = testbed.create_namespace()
    testbed.enter_context(namespace.enter())
    router = testbed.enter_context(
        Router(*arguments, "--tun", TUN_INTERFACE, *(f"--tun-prefix={prefix}" for prefix in client_prefixes)))
    namespace.add_addresses(TUN_INTERFACE, "198.18.0.1/24", "2001:db8:1::1/64")
    namespace.run_ip(f"link set {TUN_INTERFACE} up",
                     *(f"route add {parse_endpoint(service)[0]} dev {TUN_INTERFACE}"
                       for service in NodeLauncher.SERVICES))
    return router


class SynFlood(LabProgram):
    """Starts at once, and lasts `duration_s` or until the `with` statement ends."""

    def __init__(self, directory, tunnel, rate_pps, duration_s, *arguments):
        plan_path = directory / "flood-plan.json"
        plan = make_flood_plan(NodeLauncher.SERVICES, duration_s, {"syn": rate_pps}, ipv6_fraction=0.1)
        plan_path.write_text(json.dumps(plan))
        super().__init__("flood", "--plan", plan_path, "--router", tunnel, *arguments)
        self.send_command("start", monotonic_ns=time.monotonic_ns())

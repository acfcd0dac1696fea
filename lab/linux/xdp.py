"""The device settings that XDP needs on a veth link, and floods of one frame per packet."""

import contextlib
import json
import pathlib
import subprocess
import tempfile
import time
from typing import IO, Any

from linux.namespace import Namespace

Event = dict[str, Any]


def prepare_filter_link(router: Namespace, router_interface: str, host: Namespace,
                        filter_interface: str) -> None:
    """Make the router's end behave like a wire, and accept the frames that XDP_TX returns.

    XDP sees only bytes, so checksums must be finished and VLAN tags in place. A veth accepts XDP frames only
    if it has a NAPI instance, which GRO provides.
    """
    router.run_command("ethtool", "-K", router_interface, "tx", "off", "txvlan", "off", "gro", "on")
    host.run_command("ethtool", "-K", filter_interface, "tx", "off")


class FrameFlood(contextlib.AbstractContextManager["FrameFlood"]):
    """A `syntick-lab frame-flood` process that is ready for `start_flood`. It ends with the `with` block."""

    def __init__(self, namespace: Namespace, syntick_lab: pathlib.Path, plan: Event,
                 *arguments: object, log: IO[bytes] | None = None) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".json") as plan_file:
            json.dump(plan, plan_file)
            plan_file.flush()
            command = namespace.wrap_command(syntick_lab, "frame-flood", "--plan", plan_file.name, *arguments)
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                             stderr=log, text=True)
            self.wait_for_event("listening")

    def __exit__(self, *exception: object) -> None:
        self._process.communicate()

    def start_flood(self) -> None:
        self._send_command({"command": "start", "monotonic_ns": time.monotonic_ns()})

    def request_report(self) -> Event:
        """Return the totals so far. The flood must still be running."""
        self._send_command({"command": "report"})
        return self.wait_for_event("report")

    def wait_for_event(self, name: str) -> Event:
        for line in self._process.stdout or ():
            event: Event = json.loads(line)
            if event["event"] == name:
                return event
        raise RuntimeError(f"frame-flood exited with code {self._process.wait()} before its {name} event")

    def _send_command(self, command: Event) -> None:
        print(json.dumps(command), file=self._process.stdin, flush=True)

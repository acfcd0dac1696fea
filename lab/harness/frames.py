"""The device settings that XDP needs on a veth link, and floods of one frame per packet."""

import json
import pathlib
import tempfile
import time
from typing import IO

from harness.host import get_binary
from harness.namespace import Namespace
from harness.processes import EventProcess, Message


def prepare_filter_link(router: Namespace, router_interface: str, host: Namespace,
                        filter_interface: str) -> None:
    """Make the router's end behave like a wire, and accept the frames that XDP_TX returns.

    XDP sees only bytes, so checksums must be finished and VLAN tags in place. A veth accepts XDP frames only
    if it has a NAPI instance, which GRO provides.
    """
    router.run_command("ethtool", "-K", router_interface, "tx", "off", "txvlan", "off", "gro", "on")
    host.run_command("ethtool", "-K", filter_interface, "tx", "off")


def attach_router_program(namespace: Namespace, interface: str, mode: str, name: str) -> None:
    path = pathlib.Path(get_binary("syntick-lab")).with_name("lab-router.bpf.o")
    namespace.run_ip(f"link set {interface} {mode} object {path} program {name}")


def accept_xdp_frames(namespace: Namespace, interface: str) -> None:
    """On Linux 6.12, an XDP frame wakes a veth's NAPI instance only if that veth has a program too."""
    attach_router_program(namespace, interface, "xdpdrv", "pass_frame")


class FrameFlood(EventProcess):
    """A `syntick-lab frame-flood` process that is ready for `start_flood`. It ends with the `with` block."""

    def __init__(self, namespace: Namespace, syntick_lab: pathlib.Path, plan: Message,
                 *arguments: object, log: IO[bytes] | None = None) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".json") as plan_file:
            json.dump(plan, plan_file)
            plan_file.flush()
            command = namespace.wrap_command(syntick_lab, "frame-flood", "--plan", plan_file.name, *arguments)
            super().__init__(command, log)

    def start_flood(self) -> None:
        self.send_command("start", monotonic_ns=time.monotonic_ns())

    def request_report(self) -> Message:
        """Return the totals so far. The flood must still be running."""
        self.send_command("report")
        return self.wait_for_event("report")

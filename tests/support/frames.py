"""A veth link between a router's namespace and a filter's, and raw Ethernet frames on it."""

import contextlib
import json
import socket
import struct

from harness.daemons import make_daemon_command
from harness.frames import FrameFlood, accept_xdp_frames, prepare_filter_link
from harness.namespace import add_veth
from harness.testbed import Testbed
from support.processes import SYNTICK, SYNTICK_LAB, NodeLauncher, run_command
from support.waiting import TIMEOUT_S

ROUTER_INTERFACE = "lab-router"
FILTER_INTERFACE = "lab-filter"

ETH_P_ALL = 3
SOL_PACKET = 263
PACKET_AUXDATA = 8
PACKET_IGNORE_OUTGOING = 23
TP_STATUS_VLAN_VALID = 0x10
SO_RCVBUFFORCE = 33
VLAN_TYPES = (b"\x81\x00", b"\x88\xa8")


def strip_padding(frame):
    """Remove whatever follows the IP packet of `frame`."""
    offset = 14
    while frame[offset - 2:offset] in VLAN_TYPES:
        offset += 4
    if frame[offset] >> 4 == 4:
        return frame[:offset + int.from_bytes(frame[offset + 2:offset + 4], "big")]
    return frame[:offset + 40 + int.from_bytes(frame[offset + 4:offset + 6], "big")]


def restore_vlan_tag(frame, ancillary_data):
    """Reinsert the tag that Linux moved from `frame` to its PACKET_AUXDATA."""
    status, tag_control, tag_type = struct.unpack("I12xHH", ancillary_data[0][2])
    if status & TP_STATUS_VLAN_VALID:
        return frame[:12] + struct.pack("!HH", tag_type, tag_control) + frame[12:]
    return frame


class FilterLink(Testbed):
    """Keeps the calling thread in the filter's namespace, where the admin endpoints listen.

    With `bond_options`, both ends are bonds of two veths, whose names end in 0 and 1.
    """

    def __init__(self, nodes, keyring_path, filter_arguments=(), queue_count=4, bond_options=None):
        super().__init__()
        self.router = self.create_namespace()
        self.host = self.create_namespace()
        suffixes = "01" if bond_options else [""]
        for suffix in suffixes:
            ends = self.router, ROUTER_INTERFACE + suffix, self.host, FILTER_INTERFACE + suffix
            add_veth(*ends, queue_count)
            prepare_filter_link(*ends)
        if bond_options:
            for namespace, bond in ((self.router, ROUTER_INTERFACE), (self.host, FILTER_INTERFACE)):
                namespace.run_ip(f"link add {bond} up type bond {bond_options}",
                                 *(f"link set {bond}{suffix} {setting}" for suffix in suffixes
                                   for setting in ("down", f"master {bond}")))
        accept_xdp_frames(self.router, ROUTER_INTERFACE)
        self.read_mac_addresses()
        self._nodes = nodes
        self._keyring_path = keyring_path
        self._filter_arguments = filter_arguments
        self._socket = None
        self.enter_context(self.host.enter())
        self.callback(nodes.stop_nodes)

    def make_filter_command(self, *arguments, keyring=None):
        return make_daemon_command(SYNTICK, "filter", FILTER_INTERFACE, keyring or self._keyring_path,
                                   NodeLauncher.SERVICES, *self._filter_arguments, *arguments)

    def start_filter(self, *arguments, keyring=None, **options):
        return self._nodes.start_command(*self.make_filter_command(*arguments, keyring=keyring), **options)

    @contextlib.contextmanager
    def create_flood(self, plan, *arguments):
        """The flood counts its replies with an XDP program, which replaces that of the router's end."""
        self.router.run_ip(f"link set {ROUTER_INTERFACE} xdpdrv off")
        with FrameFlood(self.router, SYNTICK_LAB, plan, "--interface", ROUTER_INTERFACE,
                        "--gateway-mac", self.filter_mac, *arguments) as flood:
            yield flood

    def get_program_id(self):
        """The id of the XDP program on the filter's interface, or None."""
        link = json.loads(run_command("ip", "-json", "link", "show", FILTER_INTERFACE).stdout)[0]
        return link.get("xdp", {}).get("prog", {}).get("id")

    def read_mac_addresses(self):
        self.filter_mac = self.host.get_mac_address(FILTER_INTERFACE)
        self._router_mac_bytes = bytes.fromhex(self.router.get_mac_address(ROUTER_INTERFACE).replace(":", ""))
        self._filter_mac_bytes = bytes.fromhex(self.filter_mac.replace(":", ""))

    def make_frame(self, packet, tags=b"", is_returned=False):
        """Frame an IP packet as the router sends it, or as the filter returns it."""
        packet = bytes(packet)
        addresses = [self._filter_mac_bytes, self._router_mac_bytes][::-1 if is_returned else 1]
        return b"".join(addresses) + tags + (b"\x08\x00" if packet[0] >> 4 == 4 else b"\x86\xdd") + packet

    def send_frame(self, frame):
        self._get_socket().send(frame)

    def receive_frame(self, timeout_s=TIMEOUT_S):
        """The next frame for the router with its VLAN tags in place, or None after `timeout_s`."""
        self._get_socket().settimeout(timeout_s)
        try:
            while True:
                frame, ancillary_data, _, _ = self._socket.recvmsg(16384, 64)
                if frame[:6] == self._router_mac_bytes:
                    break
        except TimeoutError:
            return None
        return restore_vlan_tag(frame, ancillary_data)

    def exchange_packet(self, packet):
        """Send an IP packet without tags, and return the bytes of the one that comes back."""
        self.send_frame(self.make_frame(packet))
        frame = self.receive_frame()
        assert frame is not None, f"no reply to {packet!r}"
        return strip_padding(frame)[14:]

    def _get_socket(self):
        if self._socket is None:
            self._socket = self.enter_context(self.router.create_socket(socket.AF_PACKET, socket.SOCK_RAW))
            self._socket.setsockopt(SOL_PACKET, PACKET_AUXDATA, 1)
            self._socket.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
            self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
            self._socket.bind((ROUTER_INTERFACE, ETH_P_ALL))
        return self._socket

"""A Linux server with an unmodified listener, and a gateway that also plays its clients.

    gateway namespace                          server namespace
    eth0 192.0.2.254, 2001:db8::fe --- veth --- eth0 192.0.2.1, 2001:db8::1
"""

import contextlib
import ctypes
import os
import socket
import struct
import threading
import time

from drivers.guest import is_in_guest
from harness.admin import parse_endpoint
from harness.daemons import make_daemon_command
from harness.frames import prepare_filter_link
from harness.subnets import add_static_neighbours
from harness.testbed import Testbed
from support.admission_suite import GREETING
from support.foreign_programs import attach_xdp_program, list_tcx_programs
from support.processes import SYNTICK, NodeLauncher
from support.tunnel import parse_packet
from support.waiting import TIMEOUT_S

INTERFACE = "eth0"
SERVICES = NodeLauncher.SERVICES
SERVICE_IPV4, SERVICE_IPV6 = SERVICES
SERVICE_PORT = parse_endpoint(SERVICE_IPV4)[1]
GATEWAY_IPV4, GATEWAY_IPV6 = "192.0.2.254", "2001:db8::fe"
SELF_TEST_ADDRESSES, SELF_TEST_PORT = ("198.19.255.253", "2001:db8:fffd::1"), 1024
# In an emulated guest, a session stays idle for minutes while a server restarts repeatedly.
IDLE_TIMEOUT_S = None if is_in_guest() else 4 * TIMEOUT_S
# After `server detach --force`, this does what else a reboot would.
DROP_REPLAY_MEMORY = ("ss", "--kill", "--tcp", "state", "fin-wait-1", "src 127.0.0.1 and dst 127.0.0.1")

ETH_P_ALL = 3
SO_ATTACH_FILTER = 26
# Classic BPF instructions. The first (SKF_AD_PAY_OFFSET) dissects the whole packet.
LOAD_PAYLOAD_OFFSET = struct.pack("HBBi", 0x20, 0, 0, -0x1000 + 52)
REJECT_PACKET = struct.pack("HBBi", 0x06, 0, 0, 0)
ETHER_TYPES = {4: b"\x08\x00", 6: b"\x86\xdd"}


def get_family(address):
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def receive_exactly(connection, size):
    data = bytearray()
    while len(data) < size and (chunk := connection.recv(size - len(data))):
        data += chunk
    return bytes(data)


def check_echo(client, size=100):
    data = os.urandom(size)
    client.sendall(data)
    assert receive_exactly(client, size) == data


def open_connection(namespace, endpoint, timeout_s=TIMEOUT_S, options=()):
    """`options` are (level, name, value) for setsockopt."""
    with contextlib.ExitStack() as cleanup:
        client = cleanup.enter_context(namespace.create_socket(get_family(endpoint[0])))
        for option in options:
            client.setsockopt(*option)
        client.settimeout(timeout_s)
        client.connect(endpoint)
        cleanup.pop_all()
    return client


def open_listener(testbed, namespace, port, backlog=128, protocol=0, options=()):
    """A dual-stack listener, which ends with `testbed`."""
    listener = namespace.create_socket(socket.AF_INET6, socket.SOCK_STREAM, protocol)
    testbed.callback(close_listener, listener)
    for option in [(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), *options]:
        listener.setsockopt(*option)
    listener.bind(("::", port))
    listener.listen(backlog)
    return listener


def close_listener(listener):
    with listener, contextlib.suppress(OSError):  # it may be closed already
        listener.shutdown(socket.SHUT_RDWR)  # wakes a blocked accept()


class Application:
    """Serves a listener with a thread per connection: "echo", "echo-once" or "greeting".

    The kind "close" closes each connection as soon as it is accepted.
    """

    def __init__(self, listener, kind):
        self.peers = []
        self._listener = listener
        self._kind = kind
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                connection, peer = self._listener.accept()
                self.peers.append((peer[0].removeprefix("::ffff:"), peer[1]))
                if self._kind == "close":
                    connection.close()
                else:
                    threading.Thread(target=self._serve_connection, args=[connection], daemon=True).start()

    def _serve_connection(self, connection):
        with connection, contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.settimeout(IDLE_TIMEOUT_S)
            if self._kind == "greeting":
                connection.sendall(GREETING)
            while data := connection.recv(1 << 16):
                connection.sendall(data)
                if self._kind == "echo-once":
                    break


class FrameLink:
    """Exchanges scripted IP packets with the server, like a TunnelClient."""

    def __init__(self, host, interface=INTERFACE):
        # Without offloads every frame is one segment with a finished checksum.
        host.server.run_command("ethtool", "--offload", interface, "tx", "off")
        self.socket = host.gateway.create_socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.socket.bind((interface, ETH_P_ALL))
        addresses = host.server.get_mac_address(interface) + host.gateway.get_mac_address(interface)
        self._addresses = bytes.fromhex(addresses.replace(":", ""))

    def make_frame(self, packet):
        data = bytes(packet)
        return self._addresses + ETHER_TYPES[data[0] >> 4] + data

    def send_packets(self, *packets):
        for frame in [self.make_frame(packet) for packet in packets]:
            self.socket.send(frame)

    def receive_packet(self, timeout_s=TIMEOUT_S):
        """The next TCP packet from the server, or None after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        with contextlib.suppress(TimeoutError):
            while True:
                self.socket.settimeout(max(deadline - time.monotonic(), 1e-3))
                frame, (_, _, packet_type, _, _) = self.socket.recvfrom(1 << 16)
                if packet_type == socket.PACKET_HOST and frame[12:14] in ETHER_TYPES.values():
                    if (packet := parse_packet(frame[14:])).haslayer("TCP"):
                        return packet
        return None

    def exchange_packet(self, packet):
        self.send_packets(packet)
        reply = self.receive_packet()
        assert reply is not None, f"no reply to {packet!r}"
        return reply


class KernelHost(Testbed):
    """The `with` block runs in the server's namespace, so its nodes and admin requests do too."""

    mode = "always"  # the server's --syn-cookies; any other value leaves the default
    uses_xdp = False
    has_descriptor_store = True  # as under the packaged unit

    def __init__(self, nodes, keyring_path):
        super().__init__()
        self._nodes = nodes
        self.keyring_path = keyring_path
        self.gateway = self.create_namespace()
        self.server = self.create_linked_namespace(self.gateway, INTERFACE, INTERFACE)
        self.configure_addresses(INTERFACE)
        if os.environ.get("SYNTICK_TEST_XDP"):
            self.enable_xdp()

    def __enter__(self):
        self.enter_context(self.server.enter())
        return self

    def enable_xdp(self):
        """Start servers with --xdp from now on."""
        if not self.uses_xdp:
            prepare_filter_link(self.gateway, INTERFACE, self.server, INTERFACE)
            attach_xdp_program(self.gateway, INTERFACE)
            self.gateway.run_command("ethtool", "-K", INTERFACE, "gro", "off")  # for FrameLink
            # Bursts would overflow the ring of 256 frames that XDP gives each end.
            for namespace in (self.gateway, self.server):
                namespace.run_command("tc", "qdisc", "replace", "dev", INTERFACE, "root",
                                      "pfifo", "limit", 10_000)
        self.uses_xdp = True

    def configure_addresses(self, interface):
        gateway, server = self.gateway, self.server
        gateway.add_addresses(interface, f"{GATEWAY_IPV4}/24", f"{GATEWAY_IPV6}/64")
        server.add_addresses(interface, "192.0.2.1/24", "2001:db8::1/64")
        server.set_default_routes(GATEWAY_IPV4, GATEWAY_IPV6)
        # Static neighbours keep address resolution out of the timing of a test.
        add_static_neighbours((server, interface, ("192.0.2.1", "2001:db8::1")),
                              (gateway, interface, (GATEWAY_IPV4, GATEWAY_IPV6)))

    def create_listener(self, port=SERVICE_PORT, backlog=1024, protocol=0, options=(), namespace=None):
        return open_listener(self, namespace or self.server, port, backlog, protocol, options)

    def start_application(self, kind="echo", **listener_options):
        return Application(self.create_listener(**listener_options), kind)

    def get_server_command(self, *arguments, keyring=None, interface=INTERFACE, services=SERVICES,
                           program=SYNTICK):
        if self.mode == "always":
            arguments += ("--syn-cookies", "always")
        if self.uses_xdp and program == SYNTICK:
            arguments += ("--xdp",)
        return make_daemon_command(program, "server", interface, keyring or self.keyring_path, services,
                                   *arguments)

    def start_server(self, *arguments, wait_for_ready=True, environment=None, **options):
        command = self.get_server_command(*arguments, **options)
        if self.has_descriptor_store:
            environment = {"NOTIFY_SOCKET": self.get_descriptor_store().path} | (environment or {})
        return self._nodes.start_command(*command, wait_for_ready=wait_for_ready, environment=environment)

    def get_descriptor_store(self):
        """That of the calling thread's network namespace."""
        self.callback(self._nodes.close_descriptor_stores)  # a store keeps its namespace alive
        return self._nodes.get_descriptor_store(os.readlink("/proc/thread-self/ns/net"))

    def open_link(self, interface=INTERFACE):
        link = FrameLink(self, interface)
        self.enter_context(link.socket)
        return link

    def delay_ingress(self, ether_type=ETH_P_ALL, capture_count=8):
        """Delay each frame before the server's tc hook by 12 microseconds or more for each capture."""
        instructions = [LOAD_PAYLOAD_OFFSET] * 1000 + [REJECT_PACKET]
        code = ctypes.create_string_buffer(b"".join(instructions))
        program = struct.pack("HP", len(instructions), ctypes.addressof(code))
        for _ in range(capture_count):
            capture = self.server.create_socket(socket.AF_PACKET, socket.SOCK_RAW)
            self.enter_context(capture)
            capture.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
            capture.bind((INTERFACE, ether_type))

    def connect(self, service=SERVICE_IPV4, timeout_s=TIMEOUT_S, options=()):
        """A Linux client's connection from the gateway."""
        return open_connection(self.gateway, parse_endpoint(service), timeout_s, options)

    def is_attached(self):
        return bool(list_tcx_programs(self.server, INTERFACE))

    def get_socket_details(self, state="established"):
        """The words that `ss -ti` prints for the service's one connection, as {name: value}."""
        output = self.server.run_command("ss", "-tinoH", "state", state,
                                         f"sport = :{SERVICE_PORT} and dport != :{SELF_TEST_PORT}")
        return dict(word.partition(":")[::2] for word in output.split())

"""A KernelHost whose Linux clients are a hop away, with a filter that the gateway can insert.

    clients --- veth or PacketRelay --- gateway --- server
                                           |
                                         filter

| Mode   | The server runs                       | SYNs are answered by           |
| stock  | nothing; this is each test's control  | Linux                          |
| auto   | `syntick server`                      | Linux, unless there is a flood |
| always | `syntick server --syn-cookies always` | the server's cookies           |
| filter | `syntick server`                      | the inserted filter            |
"""

import contextlib
import ipaddress
import json
import random
import socket
import time

import pytest

from cookie_reference.packets import Segment, encode_packet
from drivers.guest import is_in_guest
from harness.admin import parse_endpoint
from harness.daemons import make_daemon_command
from harness.frames import prepare_filter_link
from harness.subnets import configure_subnet, get_subnet_addresses
from support.background import repeat_in_background
from support.foreign_programs import attach_xdp_program
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, KernelHost, check_echo, get_family
from support.linux_clients import has_cookie
from support.packet_relay import PacketRelay
from support.processes import SYNTICK
from support.waiting import TIMEOUT_S

# The default run has the two modes in which the server decides who answers.
MODES = STOCK, AUTO, ALWAYS, FILTER = (pytest.param("stock", marks=pytest.mark.slow), pytest.param("auto"),
                                       pytest.param("always"), pytest.param("filter", marks=pytest.mark.slow))
COOKIE_MODES = ("always", "filter")
SERVICE_ADDRESSES = tuple(parse_endpoint(service)[0] for service in SERVICES)
CLIENT_SUBNET, FILTER_SUBNET, CONTAINER_SUBNET = 1, 2, 9
FORGED_NETWORKS = (ipaddress.ip_network("240.0.0.0/5"), ipaddress.ip_network("2001:db8:ffff::/48"))
FILTER_TABLE = 100
FLOODED_BACKLOG = 128
# A guest sends a fraction of its rate, and fewer than 50 SYN/s for a service are no flood.
LIGHT_FLOOD_RATE = 1000 if is_in_guest() else 200
# Several times the interval at which the server checks its host.
HOST_CHECK_TIMEOUT_S = 3
STATEFUL_FIREWALL = f"""table inet firewall {{ chain input {{
  type filter hook input priority 0; policy drop;
  iif lo accept; meta l4proto icmpv6 accept
  ct state established,related accept; ct state invalid drop; tcp dport {SERVICE_PORT} accept
}}; }}"""

# For what no stateless handshake can do.
without_cookies = pytest.mark.parametrize("mode", [STOCK, AUTO])
with_syntick = pytest.mark.parametrize("mode", [AUTO, ALWAYS, FILTER])
# For what a development machine's kernel may lack, such as MPTCP, IPVS, bonds and VLANs.
ONLY_IN_GUEST = (pytest.mark.guest, pytest.mark.drivers)
also_in_guest = pytest.mark.parametrize(
    "mode", [STOCK, AUTO, pytest.param("always", marks=pytest.mark.guest), FILTER])

CLIENT_ADDRESSES = get_subnet_addresses(CLIENT_SUBNET)
CONTAINER_PORT = 8443
CONTAINER_SERVICES = tuple(
    template.format(address, CONTAINER_PORT)
    for template, address in zip(("{}:{}", "[{}]:{}"), get_subnet_addresses(CONTAINER_SUBNET)))
PUBLISHED_PORT = f"""table inet ports {{ chain publish {{ type nat hook prerouting priority dstnat;
  ip daddr {SERVICE_ADDRESSES[0]} tcp dport {SERVICE_PORT} dnat ip to {CONTAINER_SERVICES[0]}
  ip6 daddr {SERVICE_ADDRESSES[1]} tcp dport {SERVICE_PORT} dnat ip6 to {CONTAINER_SERVICES[1]}
}}; }}"""


def load_ruleset(namespace, ruleset):
    namespace.run_command("nft", "-f", "-", standard_input=ruleset + "\n")


def get_network_statistics(namespace):
    return json.loads(namespace.run_command("nstat", "-asz", "--json"))["kernel"]


def make_forged_syn(source_network, address):
    source = source_network[random.randrange(1, source_network.num_addresses)]
    return Segment(source, ipaddress.ip_address(address), random.randrange(1024, 65536), SERVICE_PORT,
                   random.getrandbits(32), mss=1440, window_scale=7, has_sack=True,
                   timestamps=(random.getrandbits(32), 0))


class RoutedHost(KernelHost):
    """`node` is the server's process, once started."""

    def __init__(self, mode, nodes, keyring_path, round_trip_s=None):
        """With `round_trip_s`, the clients' link is the PacketRelay `relay`."""
        super().__init__(nodes, keyring_path)
        self.mode = mode
        self.node = self.filter_node = self.filter_host = None
        if round_trip_s is None:
            self.clients = self.create_linked_namespace(self.gateway, "clients", "clients")
        else:
            self.clients = self.create_namespace()
            self.relay = self.create_relay(self.clients, self.gateway, "clients", round_trip_s)
        configure_subnet(CLIENT_SUBNET, self.clients, "clients", self.gateway, "clients")
        self.gateway.enable_forwarding()
        self.gateway.run_ip(*(f"route add blackhole {network}" for network in FORGED_NETWORKS))

    def create_container(self):
        """A namespace behind the server. The ruleset PUBLISHED_PORT forwards the services to it."""
        return self.create_routed_namespace(self.server, "containers", INTERFACE, CONTAINER_SUBNET)

    def start_container_syntick(self, container):
        """Like `start_syntick` for PUBLISHED_PORT. `node` is the container's server."""
        if self.mode != "stock":
            self.start_server(wait_for_ready=False)
        with container.enter():
            self.start_syntick(*(f"--public-address={service}" for service in SERVICES),
                               services=CONTAINER_SERVICES)

    def create_relay(self, *arguments):
        return self.enter_context(PacketRelay(*arguments))

    def start_syntick(self, *arguments, may_be_unready=False, **options):
        """Start what the mode calls for. With `may_be_unready`, see `follow_readiness`."""
        if self.mode == "stock":
            return
        self.node = self.start_server(*arguments, wait_for_ready=not may_be_unready, **options)
        if self.mode == "filter":
            self.start_filter()
            self.insert_filter()
        if may_be_unready:
            self.follow_readiness(is_ready_expected=True)

    def follow_readiness(self, is_ready_expected=False):
        """Give the server the time that it may take to check its host."""
        def has_checked_host():
            if is_ready_expected:
                return self.node.is_ready()
            return all(service in str(self.node.get_status()["problems"]) for service in SERVICES)

        if self.mode == "stock":
            return
        deadline = time.monotonic() + HOST_CHECK_TIMEOUT_S
        while not has_checked_host() and time.monotonic() < deadline:
            time.sleep(0.05)

    def start_filter(self, keyring=None, program=SYNTICK, arguments=(), **options):
        """Start the filter outside the path."""
        if self.filter_host is None:
            self.filter_host = self.create_linked_namespace(self.gateway, "filters", INTERFACE)
            prepare_filter_link(self.gateway, "filters", self.filter_host, INTERFACE)
            attach_xdp_program(self.gateway, "filters")
            configure_subnet(FILTER_SUBNET, self.filter_host, INTERFACE, self.gateway, "filters")
            for family in ("-4", "-6"):
                self.gateway.run_command("ip", family, "rule", "add", "not", "iif", "filters",
                                         "table", FILTER_TABLE)
        with self.filter_host.enter():
            self.filter_node = self._nodes.start_command(
                *make_daemon_command(program, "filter", INTERFACE, keyring or self.keyring_path, SERVICES,
                                     *arguments), **options)

    def insert_filter(self):
        routes = zip(SERVICE_ADDRESSES, get_subnet_addresses(FILTER_SUBNET))
        self.gateway.run_ip(*(f"route replace {address} via {next_hop} table {FILTER_TABLE}"
                              for address, next_hop in routes))

    def remove_filter(self):
        self.gateway.run_ip(*(f"route replace throw {address} table {FILTER_TABLE}"
                              for address in SERVICE_ADDRESSES))

    def create_client(self, service, port=0, timeout_s=TIMEOUT_S, options=(), source=""):
        """An unconnected socket, which is closed at the end of the test at the latest."""
        family = get_family(parse_endpoint(service)[0])
        client = self.enter_context(self.clients.create_socket(family))
        for option in options:
            client.setsockopt(*option)
        if port or source:
            client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            client.bind((source, port))
        client.settimeout(timeout_s)
        return client

    def connect(self, service, *arguments, **options):
        client = self.create_client(service, *arguments, **options)
        client.connect(parse_endpoint(service))
        return client

    def request_echo(self, service, port=0, size=100, **options):
        """Verify one request on a new connection. Return whether a cookie opened it."""
        with self.connect(service, port, **options) as client:
            is_cookie = has_cookie(client)
            check_echo(client, size)
            return is_cookie

    @contextlib.contextmanager
    def use_cookies(self):
        """Flood a listener of FLOODED_BACKLOG, unless the mode answers every SYN with a cookie anyway."""
        with contextlib.nullcontext() if self.mode in COOKIE_MODES else self.run_flood(LIGHT_FLOOD_RATE):
            yield

    def get_problems(self):
        return "; ".join(self.node.get_status()["problems"])

    def check_issuer(self, cookie_flags):
        """Fail unless the results of `request_echo` show that the mode's issuer answered."""
        if self.mode == "filter":  # it passes SYNs while a busy machine delays its heartbeat
            assert any(cookie_flags)
        else:
            assert set(cookie_flags) == {self.mode == "always"}

    @contextlib.contextmanager
    def run_flood(self, rate=2000):
        """Send up to `rate` SYNs a second from the gateway, each with a new forged source."""
        batch_size = max(rate // 50, 1)
        self.send_forged_syns(1024)  # a slow machine's rate may never fill the default backlog
        with repeat_in_background(lambda: self.send_forged_syns(batch_size), batch_size / rate):
            yield

    def send_forged_syns(self, count):
        ipv4_count = random.getrandbits(count).bit_count()
        for network, address, syn_count in zip(FORGED_NETWORKS, SERVICE_ADDRESSES,
                                               (ipv4_count, count - ipv4_count)):
            family = get_family(address)
            with self.gateway.create_socket(family, socket.SOCK_RAW, socket.IPPROTO_RAW) as sender:
                for _ in range(syn_count):
                    sender.sendto(encode_packet(make_forged_syn(network, address)), (address, 0))

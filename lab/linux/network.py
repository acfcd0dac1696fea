"""The lab's hosts and links.

    workstation --- clients --- router --- filter
                      flood ---/      \\--- bridge --- server 1..N

The clients' host also routes for the workstation, and has a 1280-byte path to its NARROW_PATH_ADDRESSES.
Addresses and interface names match packaging/examples/routing.
"""

import contextlib
import dataclasses
import itertools
import json
import os

from harness.frames import accept_xdp_frames, prepare_filter_link
from harness.namespace import Namespace
from harness.subnets import GATEWAY_NUMBER, get_subnet_addresses, get_subnet_prefixes
from harness.testbed import Testbed
from linux.napi import start_receive_threads
from linux.placement import Placement, set_receive_cpus, set_transmit_cpus

SERVICE_ADDRESSES = ("192.0.2.1", "2001:db8::1")
SERVICE_PORT = 80
SERVICES = (f"{SERVICE_ADDRESSES[0]}:{SERVICE_PORT}", f"[{SERVICE_ADDRESSES[1]}]:{SERVICE_PORT}")
CLIENT_PREFIXES = ("198.19.0.0/16", "2001:db8:4000::/48")
FLOOD_PREFIXES = ("240.0.0.0/4", "2001:db8:8000::/33")

SERVER_LINK, FILTER_LINK, CLIENT_LINK, WORKSTATION_LINK, FLOOD_LINK = range(1, 6)
MAX_SERVER_COUNT = 250
NODE_INTERFACE = "eth0"
GENERATOR_INTERFACE = "lab0"
NARROW_PATH_MTU = 1280
SERVER_TCP_TABLE_SIZE = 65536
# Keeps a generator on its schedule when it shares a CPU.
GENERATOR_NICENESS = -5

WORKSTATION_ADDRESSES = get_subnet_addresses(WORKSTATION_LINK, 1)
NARROW_PATH_ADDRESSES = get_subnet_addresses(WORKSTATION_LINK, 2)
BANNED_ADDRESSES = get_subnet_addresses(WORKSTATION_LINK, 3)


@dataclasses.dataclass(frozen=True)
class Host:
    namespace: Namespace
    interface: str
    addresses: tuple[str, str]
    gateways: tuple[str, str]

    def set_cpus(self, cpus: list[int]) -> None:
        """Run the receive path and every process on `cpus`."""
        self.namespace.cpus = cpus
        set_receive_cpus(self.namespace, self.interface, cpus)
        for thread_id in self.namespace.list_thread_ids():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread_id, cpus)


def configure_host(namespace: Namespace, interface: str, link: int, host_number: int = 1) -> Host:
    host = Host(namespace, interface, get_subnet_addresses(link, host_number),
                get_subnet_addresses(link, GATEWAY_NUMBER))
    namespace.add_addresses(interface, *get_subnet_prefixes(link, host_number))
    namespace.set_default_routes(*host.gateways)
    return host


class Network(Testbed):
    def __init__(self, server_count: int, placement: Placement | None = None,
                 has_xdp_router: bool = False) -> None:
        """Without `placement`, every link has one queue and the hosts share all CPUs."""
        super().__init__()
        self.has_xdp_router = has_xdp_router
        self.router = self.create_namespace()
        self._are_server_replies_blocked = False
        queue_count = 1
        if placement:
            queue_cpus = placement.get_queue_cpus()
            queue_count = len(queue_cpus) if has_xdp_router else max(queue_cpus) + 1
        self.router.set_sysctl("net.ipv4.ip_early_demux", 0)  # saves a socket lookup per forwarded packet
        self.filter = self._add_host(self.router, "filters", NODE_INTERFACE, FILTER_LINK, queue_count)
        prepare_filter_link(self.router, "filters", self.filter.namespace, NODE_INTERFACE)
        if not has_xdp_router:
            self._accept_filter_frames()
        self._add_flood(queue_count)
        self._add_clients()

        self._add_bridge("servers", "address 02:00:00:00:01:fe")
        self.router.add_addresses("servers", *get_subnet_prefixes(SERVER_LINK, GATEWAY_NUMBER))
        self.servers = [self.add_server(number) for number in range(1, server_count + 1)]
        if placement:
            self._assign_cpus(placement)
            if not has_xdp_router:
                self._steer_queues(queue_cpus, queue_count)

    def set_filter_carrier(self, is_up: bool) -> None:
        self.filter.namespace.run_ip(f"link set {NODE_INTERFACE} {'up' if is_up else 'down'}")

    def set_filter_link_loss(self, drops_frames: bool) -> None:
        """Drop every frame while the carrier stays up, as a dead host behind a switch does."""
        for namespace, interface in ((self.router, "filters"), (self.filter.namespace, NODE_INTERFACE)):
            namespace.set_link_loss(interface, drops_frames)

    def confine_filter(self) -> None:
        """Give the filter one queue and one of the flood's CPUs. Its link loses the carrier for a moment."""
        *sender_cpus, filter_cpu = self.flood.namespace.cpus
        self.flood.namespace.cpus = sender_cpus or [filter_cpu]
        self.router.run_command("ethtool", "-L", "filters", "tx", 1)
        self.filter.namespace.run_command("ethtool", "-L", NODE_INTERFACE, "rx", 1)
        for thread_id in start_receive_threads(self.filter.namespace, NODE_INTERFACE):
            os.sched_setaffinity(thread_id, [filter_cpu])

    def count_server_drops(self) -> int:
        """Return the frames that found a server's receive queue full."""
        links = json.loads(self.router.run_command("ip", "-json", "-statistics", "link", "show", "master",
                                                   "servers"))
        return sum(link["stats64"]["tx"]["dropped"] for link in links)

    def set_server_replies_blocked(self, is_blocked: bool) -> None:
        """Linux retransmits SYN-ACKs to forged sources for a minute, into the count of the next flood."""
        if is_blocked == self._are_server_replies_blocked:
            return
        self._are_server_replies_blocked = is_blocked
        for family, prefix in zip(("-4", "-6"), FLOOD_PREFIXES):
            self.router.run_command("ip", family, "rule", "add" if is_blocked else "delete", "priority", 50,
                                    "iif", "servers", "to", prefix, "blackhole")

    def _accept_filter_frames(self) -> None:
        accept_xdp_frames(self.router, "filters")

    def _add_bridge(self, name: str, options: str = "") -> None:
        self.router.run_ip(f"link add {name} {options} type bridge mcast_snooping 0", f"link set {name} up")
        with contextlib.suppress(FileNotFoundError):  # br_netfilter is not loaded
            for table in ("iptables", "ip6tables"):
                self.router.set_sysctl(f"net.bridge.bridge-nf-call-{table}", 0)  # the bridge is only a switch

    def _add_flood(self, queue_count: int) -> None:
        self.flood = self._add_host(self.router, "flood", GENERATOR_INTERFACE, FLOOD_LINK, queue_count)
        self.router.run_command("ethtool", "-K", "flood", "tx", "off")  # the flood checks reply checksums
        self._add_routes(FLOOD_PREFIXES, self.flood)

    def _add_host(self, gateway: Namespace, gateway_interface: str, interface: str, link: int,
                  queue_count: int = 1) -> Host:
        namespace = self.create_linked_namespace(gateway, gateway_interface, interface, queue_count)
        namespace.set_sysctl("net.ipv6.conf.all.keep_addr_on_down", 1)
        gateway.add_addresses(gateway_interface, *get_subnet_prefixes(link, GATEWAY_NUMBER))
        return configure_host(namespace, interface, link)

    def _add_routes(self, prefixes: tuple[str, str], host: Host) -> None:
        self.router.run_ip(*(f"route add {prefix} via {address}"
                             for prefix, address in zip(prefixes, host.addresses)))

    def _add_clients(self) -> None:
        self.clients = self._add_host(self.router, "clients", GENERATOR_INTERFACE, CLIENT_LINK)
        clients = self.clients.namespace
        clients.run_ip(*(f"route add local {prefix} dev {GENERATOR_INTERFACE}" for prefix in CLIENT_PREFIXES))
        self._add_routes(CLIENT_PREFIXES, self.clients)

        self.workstation = self._add_host(clients, "workstation", NODE_INTERFACE, WORKSTATION_LINK)
        self.workstation.namespace.add_addresses(NODE_INTERFACE, *get_subnet_prefixes(WORKSTATION_LINK, 2),
                                                 *get_subnet_prefixes(WORKSTATION_LINK, 3))
        self._add_routes(get_subnet_prefixes(WORKSTATION_LINK), self.clients)
        clients.enable_forwarding()
        clients.run_ip(*(f"route add {address} dev workstation mtu lock {NARROW_PATH_MTU}"
                         for address in NARROW_PATH_ADDRESSES))

    def add_server(self, number: int) -> Host:
        namespace = self.create_linked_namespace(self.router, f"port{number}", NODE_INTERFACE,
                                                 tcp_table_size=SERVER_TCP_TABLE_SIZE)
        self.router.run_ip(f"link set port{number} master servers")
        # Without a qdisc a veth reports a dropped frame to TCP, which then discards the half-open connection
        # whose SYN-ACK it was retransmitting. A flood's retransmissions come in bursts of thousands.
        namespace.run_command("tc", "qdisc", "add", "dev", NODE_INTERFACE, "root", "pfifo_fast")
        return configure_host(namespace, NODE_INTERFACE, SERVER_LINK, number)

    def replace_server(self, number: int) -> Host:
        """As a reboot does, give the server a new network stack with the same MAC address."""
        mac_address = self.servers[number - 1].namespace.get_mac_address(NODE_INTERFACE)
        self.router.run_ip(f"link delete port{number}")
        host = self.servers[number - 1] = self.add_server(number)
        host.namespace.run_ip(f"link set {NODE_INTERFACE} address {mac_address}")
        return host

    def _assign_cpus(self, placement: Placement) -> None:
        self.router.cpus = placement.filter_cpus
        self.flood.namespace.cpus = placement.router_cpus
        self.filter.namespace.cpus = placement.filter_cpus
        self.clients.namespace.cpus = placement.client_cpus
        self.clients.namespace.niceness = self.flood.namespace.niceness = GENERATOR_NICENESS
        for server, cpu in zip(self.servers, itertools.cycle(placement.server_cpus)):
            server.set_cpus([cpu])

    def _steer_queues(self, queue_cpus: list[int], cpu_count: int) -> None:
        """The filter's and the flood's links have a ring of only 256 frames per queue. It cannot overflow
        while one CPU alone sends on the queue, because that CPU also empties it after each frame."""
        # The router keeps a receive queue for each CPU, because XDP_TX uses the one with its CPU's number.
        queue_count = len(queue_cpus)
        self.router.run_command("ethtool", "-L", "filters", "tx", queue_count)
        self.filter.namespace.run_command("ethtool", "-L", NODE_INTERFACE, "rx", queue_count,
                                          "tx", queue_count)
        set_transmit_cpus(self.router, "filters", queue_cpus)
        set_transmit_cpus(self.router, "flood", range(cpu_count))
        # A client's frame keeps its sender's CPU for XPS, so the clients' CPUs must have no mapping. RPS and
        # the choice of a transmit queue then scale the same hash, and select the same CPU.
        set_receive_cpus(self.router, "clients", queue_cpus)

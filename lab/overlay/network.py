"""Each machine's namespaces. VXLAN extends the router's links "filters" and "servers" to the other machines.

    router machine:   workstation --- clients --- router
    filter machine:   VXLAN --- bridge --- filter, and flood --- filter
    server machine:   VXLAN --- bridge --- server 1..N

The host gets no device, address or route: only the UDP socket of a VXLAN device is in its namespace.
"""

import os

from harness.frames import prepare_filter_link
from harness.namespace import Namespace, add_veth
from harness.processes import run_command
from linux.network import (FILTER_LINK, GATEWAY_NUMBER, GENERATOR_NICENESS, NODE_INTERFACE, SERVER_LINK,
                           SERVICE_ADDRESSES, Topology, configure_host, get_prefixes)
from linux.router import FILTER_TABLE
from linux.xdp_router import attach_programs, connect_port, get_port_mac_address
from overlay.settings import Inventory, Machine

VXLAN_PORT = 4789
# A filter's MAC address holds the index of its port, and must be unique on the overlay.
FILTER_PORT_INDEX_OFFSET = 100
# Of a filter machine's CPUs, for the overlay, BIRD and the filter's process. The others send the flood.
HOST_CPU_SHARE = 0.25


def _add_vxlan(network: Topology, name: str, link: int, peers: list[Machine]) -> None:
    """Without learning, a datagram from another host would make that host a destination."""
    run_command("ip", "link", "add", name, "netns", network.router.path, "type", "vxlan", "id", link,
                "dstport", VXLAN_PORT, "nolearning")
    # A closed socket whose peer is gone keeps the namespace, and so the device and its id, for minutes.
    network.callback(network.router.run_ip, f"link delete {name}")
    for peer in peers:
        _add_destination(network.router, name, "00:00:00:00:00:00", peer)  # broadcasts and unknown addresses
    network.router.run_ip(f"link set {name} up")


def _add_destination(namespace: Namespace, interface: str, mac_address: str, machine: Machine) -> None:
    namespace.run_command("bridge", "fdb", "append", mac_address, "dev", interface, "dst", machine.address)


def _get_server_mac_address(number: int) -> str:
    return f"02:00:00:00:01:{number:02x}"


class RouterNetwork(Topology):
    def __init__(self, inventory: Inventory) -> None:
        super().__init__()
        self._add_clients()
        self.clients.namespace.cpus = sorted(os.sched_getaffinity(0))[-1:]
        self.clients.namespace.niceness = GENERATOR_NICENESS
        for name, link, machines in (("filters", FILTER_LINK, inventory.list_machines("filter")),
                                     ("servers", SERVER_LINK, inventory.list_machines("server"))):
            _add_vxlan(self, name, link, machines)
            self.router.add_addresses(name, *get_prefixes(link, GATEWAY_NUMBER))
            for machine in machines:
                for number in inventory.get_host_numbers(machine):
                    mac_address = (_get_server_mac_address(number) if link == SERVER_LINK else
                                   get_port_mac_address(FILTER_PORT_INDEX_OFFSET + number))
                    _add_destination(self.router, name, mac_address, machine)


class _NodeNetwork(Topology):
    """Here `router` is a switch."""

    def __init__(self, inventory: Inventory, bridge: str, link: int) -> None:
        super().__init__()
        self._add_bridge(bridge)
        _add_vxlan(self, "overlay", link, inventory.list_machines("router"))
        self.router.run_ip(f"link set overlay master {bridge}")


class ServerNetwork(_NodeNetwork):
    def __init__(self, inventory: Inventory, machine: Machine) -> None:
        super().__init__(inventory, "servers", SERVER_LINK)
        self.servers = {number: self._add_server(number) for number in inventory.get_host_numbers(machine)}
        for number, server in self.servers.items():
            server.namespace.run_ip(f"link set {NODE_INTERFACE} address {_get_server_mac_address(number)}")


class FilterNetwork(_NodeNetwork):
    """The switch routes the flood and its replies in XDP, and bridges every other frame to the overlay.

    The flood therefore never leaves the machine, and shares the filter's queues with the clients.
    """

    def __init__(self, inventory: Inventory, machine: Machine) -> None:
        super().__init__(inventory, "switch", FILTER_LINK)
        [self.number] = inventory.get_host_numbers(machine)
        cpus = sorted(os.sched_getaffinity(0))
        host_cpus = cpus[:max(1, round(HOST_CPU_SHARE * len(cpus)))]
        flood_cpus = cpus[len(host_cpus):] or cpus
        for family in ("ipv4", "ipv6"):
            self.router.set_sysctl(f"net.{family}.conf.all.forwarding", 1)
        namespace = self.enter_context(Namespace())
        add_veth(self.router, "filters", namespace, NODE_INTERFACE, len(flood_cpus),
                 FILTER_PORT_INDEX_OFFSET + self.number)
        self.router.run_ip("link set filters master switch")
        prepare_filter_link(self.router, "filters", namespace, NODE_INTERFACE)
        self.filter = configure_host(namespace, NODE_INTERFACE, FILTER_LINK, self.number)
        self._add_flood(len(flood_cpus))
        connect_port(self, "filters", "switch", self.filter)
        connect_port(self, "flood", "flood", self.flood)
        self.router.run_ip(*(f"route add {service} via {address} dev switch onlink table {FILTER_TABLE}"
                             for service, address in zip(SERVICE_ADDRESSES, self.filter.addresses)))
        attach_programs(self, self.filter, ("flood",))
        namespace.cpus, self.flood.namespace.cpus = host_cpus, flood_cpus

"""Makes the lab's router forward inbound TCP in XDP. BIRD and the routing files still decide every route."""

import json

from harness.frames import accept_xdp_frames, attach_router_program
from linux.network import CLIENT_PREFIXES, FLOOD_PREFIXES, GENERATOR_INTERFACE, NODE_INTERFACE, Host, Network
from linux.placement import Placement, defer_receive, set_receive_cpus, set_transmit_cpus

PORT_MAC_PREFIX = "02:00:00:58"  # kPortMacPrefix in router.bpf.cpp
BATCH_INTERVAL_NS = 100_000
_COUNTER_RULES = f"""
table inet lab {{
  counter syn_acks {{}}
  chain prerouting {{
    type filter hook prerouting priority filter
    iif servers tcp flags syn ip daddr {{ {CLIENT_PREFIXES[0]}, {FLOOD_PREFIXES[0]} }} counter name syn_acks
    iif servers tcp flags syn ip6 daddr {{ {CLIENT_PREFIXES[1]}, {FLOOD_PREFIXES[1]} }} counter name syn_acks
  }}
}}
"""


def _connect_port(network: Network, port: str, router_interface: str, host: Host) -> None:
    """Let `host` take XDP frames from `port`. The kernel's hash differs, so no frame may wait for ARP."""
    index = json.loads(network.router.run_command("ip", "-json", "link", "show", port))[0]["ifindex"]
    mac_address = f"{PORT_MAC_PREFIX}:{index.to_bytes(2, 'big').hex(':')}"
    host.namespace.run_ip(f"link set {host.interface} address {mac_address}")
    host.namespace.run_command("ethtool", "-K", host.interface, "gro", "on")  # provides a NAPI instance
    network.router.add_neighbours(router_interface, mac_address, *host.addresses)


def attach_xdp_router(network: Network, placement: Placement) -> None:
    """Each of the filter's queues has one producing CPU, which sends it both forged and real frames."""
    _connect_port(network, "filters", "filters", network.filter)
    _connect_port(network, "flood", "flood", network.flood)
    for number, server in enumerate(network.servers, start=1):
        _connect_port(network, f"port{number}", "servers", server)
        accept_xdp_frames(server.namespace, server.interface)
    network.clients.namespace.run_command("ethtool", "-K", GENERATOR_INTERFACE, "tx", "off")
    attach_router_program(network.router, "filters", "xdpdrv", "route_filtered")
    attach_router_program(network.router, "flood", "xdpdrv", "route_inbound")
    defer_receive(network.router, "flood", 2 * BATCH_INTERVAL_NS)
    # Generic XDP runs after RPS, which moves the clients' frames to the flood's CPUs through a deep queue.
    attach_router_program(network.router, "clients", "xdpgeneric", "route_inbound")
    network.router.run_command("nft", "--file", "-", standard_input=_COUNTER_RULES)
    cpus = placement.get_queue_cpus()
    set_receive_cpus(network.router, "clients", cpus)
    # XDP takes the queue whose index is the CPU's number modulo the number of queues.
    for namespace, interface in ((network.router, "filters"), (network.filter.namespace, NODE_INTERFACE)):
        set_transmit_cpus(namespace, interface, sorted(cpus, key=lambda cpu: cpu % len(cpus)))


def count_server_syn_acks(network: Network) -> int:
    """Return how many of the flood's and the clients' SYNs the servers have answered."""
    output = network.router.run_command("nft", "--json", "list", "counter", "inet", "lab", "syn_acks")
    return int(json.loads(output)["nftables"][-1]["counter"]["packets"])

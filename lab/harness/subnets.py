"""The lab's address plan: each link is a numbered subnet with an IPv4 and an IPv6 prefix."""

import re
from collections.abc import Sequence

from harness.namespace import Namespace

GATEWAY_NUMBER = 254


def get_subnet_addresses(subnet: int, host_number: int = 1) -> tuple[str, str]:
    return f"198.18.{subnet}.{host_number}", f"2001:db8:{subnet}::{host_number:x}"


def get_subnet_prefixes(subnet: int, host_number: int = 0) -> tuple[str, str]:
    ipv4_address, ipv6_address = get_subnet_addresses(subnet, host_number)
    return f"{ipv4_address}/24", f"{ipv6_address}/64"


def add_static_neighbours(*ends: tuple[Namespace, str, Sequence[str]]) -> None:
    """Each of a link's two ends is (namespace, interface, addresses)."""
    # Reading a device also completes its carrier change, which would flush its IPv6 neighbours.
    mac_addresses = [namespace.get_mac_address(interface) for namespace, interface, _ in ends]
    for (namespace, interface, _), (_, _, addresses), mac_address in zip(ends[::-1], ends, mac_addresses):
        if re.fullmatch(r"(\w\w:){5}\w\w", mac_address):  # a tunnel device has none
            namespace.add_neighbours(interface, mac_address, *addresses)


def configure_subnet(subnet: int, host: Namespace, interface: str, router: Namespace, router_interface: str,
                     has_default_route: bool = True) -> None:
    """Give both ends of a link their addresses, and static neighbours if it is Ethernet."""
    gateways = get_subnet_addresses(subnet, GATEWAY_NUMBER)
    host.add_addresses(interface, *get_subnet_prefixes(subnet, 1))
    router.add_addresses(router_interface, *get_subnet_prefixes(subnet, GATEWAY_NUMBER))
    add_static_neighbours((host, interface, get_subnet_addresses(subnet)),
                          (router, router_interface, gateways))
    if has_default_route:
        host.set_default_routes(*gateways)

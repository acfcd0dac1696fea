"""The server on a device that is stacked on others."""

import pytest

from harness.namespace import add_veth
from support.kernel_host import INTERFACE, SERVICES, check_echo
from support.routed_host import ONLY_IN_GUEST
from support.waiting import wait_until

pytestmark = pytest.mark.root

DEVICE = "stacked0"
LINK_COMMANDS = {
    "macvlan": [f"link add {DEVICE} link {INTERFACE} type macvlan"],
    "bridge": [f"link add {DEVICE} type bridge", f"link set {INTERFACE} master {DEVICE}"],
    "vlan": [f"link add {DEVICE} link {INTERFACE} type vlan id 7"],
    "bond": [f"link add {DEVICE} type bond mode balance-xor xmit_hash_policy layer3+4",
             *(f"link set {port} {state}" for port in (INTERFACE, "eth1")
               for state in ("down", f"master {DEVICE}"))],
}


# Many kernels for virtual machines lack the last two drivers.
@pytest.mark.parametrize("kind", ["macvlan", "bridge",
                                  *(pytest.param(kind, marks=ONLY_IN_GUEST) for kind in ("vlan", "bond"))])
def test_connections_open_on_a_stacked_device(host, kind):
    add_veth(host.gateway, "eth1", host.server, "eth1")
    for namespace in (host.gateway, host.server):
        namespace.run_ip(f"address flush dev {INTERFACE} scope global")
        namespace.run_ip(*LINK_COMMANDS[kind], f"link set {DEVICE} up")
    host.configure_addresses(DEVICE)
    host.start_application()
    node = host.start_server(interface=DEVICE)

    for service in SERVICES * 10:
        with host.connect(service) as client:
            check_echo(client, 50_000)
    wait_until(lambda: node.get_counters()["connections_accepted"] == 10 * len(SERVICES), "the accepts")


@pytest.mark.guest
@pytest.mark.drivers
def test_member_of_a_vrf_is_not_ready(host):
    host.server.run_ip(f"link add {DEVICE} up type vrf table 5", f"link set {INTERFACE} master {DEVICE}")
    node = host.start_server(wait_for_ready=False)
    wait_until(lambda: f"is in the VRF {DEVICE}" in str(node.get_status()["problems"]), "the problem")

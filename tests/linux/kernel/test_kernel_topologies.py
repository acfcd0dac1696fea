"""Servers behind balancers, tunnels and DNAT, and beside other products' tcx programs."""

import functools

import pytest

from support.kernel_host import INTERFACE, SERVICES, check_echo, get_family
from support.linux_clients import run_clients
from support.packet_relay import DROP
from support.processes import parse_endpoint, run_syntick
from support.routed_host import (CLIENT_ADDRESSES, CONTAINER_PORT, CONTAINER_SERVICES, PUBLISHED_PORT,
                                 SERVICE_ADDRESSES, also_in_guest, configure_subnet, get_subnet_addresses,
                                 load_ruleset)
from support.tcx import TCX_NEXT, TCX_PASS, attach_marking_program
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

TUNNEL, TUNNEL_SUBNET, UNDERLAY_SUBNET = "tunnel0", 7, 8
MARK = 0x77


def check_transfers(testbed):
    testbed.check_issuer(run_clients(functools.partial(testbed.request_echo, size=30_000)))


def route_services_into_tunnel(testbed, has_direct_return):
    configure_subnet(TUNNEL_SUBNET, testbed.server, TUNNEL, testbed.gateway, TUNNEL, not has_direct_return)
    testbed.gateway.run_ip(*(f"route add {address} via {next_hop}" for address, next_hop
                             in zip(SERVICE_ADDRESSES, get_subnet_addresses(TUNNEL_SUBNET))))


def add_ip_tunnel(testbed):
    """A device without an Ethernet header that, like a balancer's IP-in-IP, carries no reply."""
    relay = testbed.create_relay(testbed.gateway, testbed.server, TUNNEL)
    relay.rule = lambda segment: 0 if segment.is_to_server else DROP
    route_services_into_tunnel(testbed, has_direct_return=True)


def add_two_way_ip_tunnel(testbed):
    """Like a VPN."""
    testbed.create_relay(testbed.gateway, testbed.server, TUNNEL)
    route_services_into_tunnel(testbed, has_direct_return=False)


def add_vxlan_tunnel(testbed):
    configure_subnet(UNDERLAY_SUBNET, testbed.server, INTERFACE, testbed.gateway, INTERFACE, False)
    for namespace, remote_number in ((testbed.server, 254), (testbed.gateway, 1)):
        remote_address, _ = get_subnet_addresses(UNDERLAY_SUBNET, remote_number)
        namespace.run_ip(f"link set {INTERFACE} mtu 1600",
                         f"link add {TUNNEL} type vxlan id 7 remote {remote_address} dstport 4789",
                         f"link set {TUNNEL} mtu 1500 up")
    route_services_into_tunnel(testbed, has_direct_return=False)


@also_in_guest
@pytest.mark.parametrize("add_tunnel", [add_ip_tunnel, add_two_way_ip_tunnel, add_vxlan_tunnel])
def test_server_runs_on_a_tunnel_device(testbed, add_tunnel):
    add_tunnel(testbed)
    testbed.start_application()
    testbed.start_syntick(interface=TUNNEL)
    check_transfers(testbed)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto", "always"])
@pytest.mark.parametrize("add_tunnel", [add_ip_tunnel, add_vxlan_tunnel])
def test_server_is_not_ready_while_connections_bypass_its_interface(testbed, add_tunnel):
    def is_unready_after_requests():
        run_clients(testbed.request_echo)
        return not testbed.node.is_ready()

    add_tunnel(testbed)
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    wait_until(is_unready_after_requests, "the server to notice the bypass")
    assert INTERFACE in " ".join(testbed.node.get_status()["problems"])


def test_replies_take_the_route_when_a_balancer_sent_the_syn(testbed):
    """Direct server return: frames come from the MAC address of a balancer that routes nothing."""
    server_mac = testbed.server.get_mac_address(INTERFACE)
    testbed.gateway.run_ip(f"link add balancer link {INTERFACE} up type macvlan", *(
        command for address in SERVICE_ADDRESSES
        for command in (f"route add {address} dev balancer",
                        f"neighbour replace {address} lladdr {server_mac} dev balancer")))
    load_ruleset(testbed.gateway, "table inet balancer { chain replies { "
                                  "type filter hook prerouting priority 0; iif balancer drop; }; }")
    testbed.start_application()
    testbed.start_syntick()
    check_transfers(testbed)


def test_replies_need_no_neighbour_entry_in_advance(testbed):
    testbed.start_application()
    testbed.start_syntick()
    testbed.server.run_ip(f"neighbour flush dev {INTERFACE} nud all")
    check_transfers(testbed)


@also_in_guest
def test_server_runs_in_a_container_behind_dnat(testbed):
    container = testbed.create_container()
    load_ruleset(testbed.server, PUBLISHED_PORT)
    application = testbed.start_application(port=CONTAINER_PORT, namespace=container)
    with container.enter():
        testbed.start_syntick(*(f"--public-address={service}" for service in SERVICES),
                              services=CONTAINER_SERVICES)
    check_transfers(testbed)
    assert {address for address, _ in application.peers} == set(CLIENT_ADDRESSES)


@pytest.mark.slow
def test_clients_on_the_server_itself_are_served_and_leave_it_ready(testbed):
    testbed.start_application()
    testbed.start_syntick()
    for service in (*SERVICES, "127.0.0.1:443", "[::1]:443") * 10:
        endpoint = parse_endpoint(service)
        with testbed.server.create_socket(get_family(endpoint[0])) as client:
            client.settimeout(TIMEOUT_S)
            client.connect(endpoint)
            check_echo(client)
    testbed.follow_readiness()
    assert testbed.node is None or testbed.node.is_ready()


def check_transfers_are_marked(testbed):
    load_ruleset(testbed.server, f"""table inet host {{ counter unmarked {{}}
        chain input {{ type filter hook input priority 0;
          iif {INTERFACE} meta l4proto tcp meta mark != {MARK} counter name unmarked; }}; }}""")
    check_transfers(testbed)
    assert "packets 0 " in testbed.server.run_command("nft", "list", "counters")


def test_earlier_tcx_program_hides_nothing_and_still_sees_every_packet(testbed):
    attach_marking_program(testbed.server, INTERFACE, MARK, TCX_PASS)
    testbed.start_application()
    testbed.start_syntick()
    check_transfers_are_marked(testbed)
    if testbed.node:
        run_syntick("server", "detach", "--interface", INTERFACE, "--force")
        testbed.remove_filter()
        testbed.mode = "stock"
        check_transfers_are_marked(testbed)


@pytest.mark.parametrize("verdict, is_first", [(TCX_PASS, False), (TCX_NEXT, True)], ids=["last", "first"])
def test_later_tcx_program_hides_nothing_and_sees_every_packet(testbed, verdict, is_first):
    testbed.start_application()
    testbed.start_syntick()
    attach_marking_program(testbed.server, INTERFACE, MARK, verdict, is_first)
    check_transfers_are_marked(testbed)


@pytest.mark.slow
def test_server_is_ready_only_if_it_precedes_a_tcx_program_that_ends_the_chain(testbed):
    testbed.start_application()
    testbed.start_syntick()
    attach_marking_program(testbed.server, INTERFACE, MARK, TCX_PASS, is_first=True)
    testbed.follow_readiness()
    run_clients(testbed.request_echo)

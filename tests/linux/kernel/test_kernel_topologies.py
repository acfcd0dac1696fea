"""Servers behind balancers, tunnels and DNAT, and beside other products' tcx programs."""

import functools
import time

import pytest

from firewalls import load_firewall
from harness.admin import parse_endpoint
from harness.namespace import add_veth
from support.foreign_programs import TCX_NEXT, TCX_PASS, attach_marking_program
from support.kernel_host import INTERFACE, SERVICES, check_echo, get_family
from support.linux_clients import run_clients
from support.packet_relay import DROP
from support.processes import run_command, run_syntick
from support.routed_host import (CLIENT_ADDRESSES, CONTAINER_PORT, HOST_CHECK_TIMEOUT_S, ONLY_IN_GUEST,
                                 PUBLISHED_PORT, SERVICE_ADDRESSES, also_in_guest, configure_subnet,
                                 get_subnet_addresses, load_ruleset)
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

TUNNEL, TUNNEL_SUBNET, UNDERLAY_SUBNET = "tunnel0", 7, 8
MARK = 0x77


def check_transfers(testbed, services=SERVICES):
    testbed.check_issuer(run_clients(functools.partial(testbed.request_echo, size=30_000), services=services))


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


def add_vxlan_tunnel(testbed, options=""):
    configure_subnet(UNDERLAY_SUBNET, testbed.server, INTERFACE, testbed.gateway, INTERFACE, False)
    for namespace, remote_number in ((testbed.server, 254), (testbed.gateway, 1)):
        remote_address, _ = get_subnet_addresses(UNDERLAY_SUBNET, remote_number)
        namespace.run_ip(f"link set {INTERFACE} mtu 1600",
                         f"link add {TUNNEL} type vxlan id 7 remote {remote_address} dstport 4789 {options}",
                         f"link set {TUNNEL} mtu 1500 up")
    route_services_into_tunnel(testbed, has_direct_return=False)


def add_kernel_ip_tunnel(testbed, kind, family_index):
    configure_subnet(UNDERLAY_SUBNET, testbed.server, INTERFACE, testbed.gateway, INTERFACE, False)
    addresses = [get_subnet_addresses(UNDERLAY_SUBNET, number)[family_index] for number in (1, 254)]
    for namespace, (local, remote) in ((testbed.server, addresses), (testbed.gateway, addresses[::-1])):
        namespace.run_ip(f"link set {INTERFACE} mtu 1600",
                         f"link add {TUNNEL} type {kind} local {local} remote {remote} mode any",
                         f"link set {TUNNEL} mtu 1500 up")


def add_wireguard_tunnel(testbed):
    configure_subnet(UNDERLAY_SUBNET, testbed.server, INTERFACE, testbed.gateway, INTERFACE, False)
    keys = [run_command("wg", "genkey").stdout for _ in range(2)]
    for namespace, (key, peer_key), remote_number in ((testbed.server, keys, 254),
                                                      (testbed.gateway, keys[::-1], 1)):
        namespace.run_ip(f"link set {INTERFACE} mtu 1600", f"link add {TUNNEL} mtu 1500 type wireguard")
        peer = run_command("wg", "pubkey", input=peer_key).stdout.strip()
        endpoint = f"{get_subnet_addresses(UNDERLAY_SUBNET, remote_number)[0]}:51820"
        namespace.run_command("wg", "set", TUNNEL, "listen-port", 51820, "private-key", "/dev/stdin", "peer",
                              peer, "endpoint", endpoint, "allowed-ips", "0.0.0.0/0,::/0", standard_input=key)
        namespace.run_ip(f"link set {TUNNEL} up")
    route_services_into_tunnel(testbed, has_direct_return=False)


@pytest.mark.parametrize("mode", [pytest.param("always", marks=ONLY_IN_GUEST)])
def test_server_runs_on_a_wireguard_device(testbed):
    add_wireguard_tunnel(testbed)
    testbed.start_application()
    testbed.start_syntick(interface=TUNNEL)
    check_transfers(testbed)


@pytest.mark.parametrize("mode", [pytest.param("always", marks=ONLY_IN_GUEST)])
@pytest.mark.parametrize("kind, family_index, has_direct_return", [
    ("ipip", 0, True), ("sit", 0, False), ("ip6tnl", 1, True), ("ip6tnl", 1, False)])
def test_server_runs_on_an_ip_in_ip_device(testbed, kind, family_index, has_direct_return):
    services = SERVICES[:1] if kind == "ipip" else SERVICES
    add_kernel_ip_tunnel(testbed, kind, family_index)
    route_services_into_tunnel(testbed, has_direct_return)
    testbed.start_application()
    testbed.start_syntick(interface=TUNNEL)
    check_transfers(testbed, services)


@also_in_guest
@pytest.mark.parametrize("add_tunnel", [add_ip_tunnel, add_two_way_ip_tunnel, add_vxlan_tunnel])
def test_server_runs_on_a_tunnel_device(testbed, add_tunnel):
    add_tunnel(testbed)
    testbed.start_application()
    testbed.start_syntick(interface=TUNNEL)
    check_transfers(testbed)


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("firewall", ["ufw", "docker-ufw"])
def test_firewall_admits_cookies_on_a_device_without_a_link_header(testbed, firewall):
    add_ip_tunnel(testbed)
    load_firewall(testbed.server, firewall)
    for program in ("iptables-nft", "ip6tables-nft"):
        testbed.server.run_command(program, "-I", "INPUT", "-i", INTERFACE, "-j", "ACCEPT")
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
    testbed.node.stop()
    testbed.node = testbed.start_server("--interface", TUNNEL)
    check_transfers(testbed)
    assert not is_unready_after_requests()


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
def test_server_is_not_ready_while_some_cookies_bypass_its_interface(testbed):
    bypassing_ports = range(20_000, 30_000)
    add_veth(testbed.server, "eth1", testbed.gateway, "eth1")
    configure_subnet(UNDERLAY_SUBNET, testbed.server, "eth1", testbed.gateway, "eth1", False)
    testbed.start_application()
    testbed.start_syntick()
    testbed.gateway.run_ip(
        f"route add {SERVICE_ADDRESSES[0]} via {get_subnet_addresses(UNDERLAY_SUBNET)[0]} table 7",
        f"rule add iif filters sport {bypassing_ports[0]}-{bypassing_ports[-1]} table 7")
    reset_while_ready_count = 0
    interval_s = 0.05
    tolerated_count = round(HOST_CHECK_TIMEOUT_S / interval_s)
    for port in bypassing_ports[:2 * tolerated_count]:
        testbed.request_echo(SERVICES[0])
        try:
            testbed.request_echo(SERVICES[0], port)
        except ConnectionError:
            reset_while_ready_count += testbed.node.is_ready()
        assert reset_while_ready_count <= tolerated_count
        time.sleep(interval_s)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
def test_cookies_on_a_second_listed_interface_are_no_bypass(testbed):
    other_ports = range(20_000, 20_060)
    add_veth(testbed.server, "eth1", testbed.gateway, "eth1")
    configure_subnet(UNDERLAY_SUBNET, testbed.server, "eth1", testbed.gateway, "eth1", False)
    testbed.start_application()
    testbed.start_syntick("--interface", "eth1")
    testbed.gateway.run_ip(
        f"route add {SERVICE_ADDRESSES[0]} via {get_subnet_addresses(UNDERLAY_SUBNET)[0]} table 7",
        f"rule add iif filters sport {other_ports[0]}-{other_ports[-1]} table 7")
    for port in other_ports:
        testbed.request_echo(SERVICES[0])
        testbed.request_echo(SERVICES[0], port)
        assert "some cookies" not in str(testbed.node.get_status()["problems"])
        time.sleep(0.05)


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


@pytest.mark.parametrize("selector", ["to", "from"], ids=["by_destination", "by_source"])
def test_replies_leave_by_another_interface_if_routed_there(testbed, selector):
    """The gateway takes no reply from the service's interface."""
    add_veth(testbed.server, "eth1", testbed.gateway, "eth1")
    configure_subnet(UNDERLAY_SUBNET, testbed.server, "eth1", testbed.gateway, "eth1", False)
    for family, next_hop, client_address, service_address in zip(
            ("-4", "-6"), get_subnet_addresses(UNDERLAY_SUBNET, 254), CLIENT_ADDRESSES, SERVICE_ADDRESSES):
        if selector == "to":
            testbed.server.run_ip(f"route add {client_address} via {next_hop}")
        else:
            testbed.server.run_ip(f"route add default via {next_hop} table 7")
            testbed.server.run_command("ip", family, "rule", "add", "from", service_address, "table", 7)
    load_ruleset(testbed.gateway, "table inet router { chain replies { type filter hook forward priority 0; "
                                  f"iif {INTERFACE} drop; }}; }}")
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
    testbed.start_container_syntick(container)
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

"""A cookie's SYN-ACK takes the path of Linux's own, or Linux answers the SYN."""

import pathlib
import re
import socket
import subprocess
import time

import pytest

from harness.namespace import add_veth
from support.background import repeat_in_background
from support.kernel_host import GATEWAY_IPV4, GATEWAY_IPV6, INTERFACE, SERVICE_PORT, SERVICES, check_echo
from support.known_issues import check_promise
from support.linux_clients import FIRST_CLIENT_PORT, close_silently, run_clients
from support.routed_host import (CLIENT_ADDRESSES, ONLY_IN_GUEST, SERVICE_ADDRESSES, STOCK, configure_subnet,
                                 get_subnet_addresses, load_ruleset)
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

UNDERLAY_SUBNET, REPLY_TABLE = 8, 50
GATEWAYS = (GATEWAY_IPV4, GATEWAY_IPV6)
CONNECTION_MARKS = f"""table inet marks {{
  chain prerouting {{ type filter hook prerouting priority mangle; iif {INTERFACE} ct mark set 5; }}
  chain output {{ type route hook output priority mangle; meta mark set ct mark; }}
}}"""
BIND_TO_DEVICE = (socket.SOL_SOCKET, socket.SO_BINDTODEVICE, INTERFACE.encode())

beside_stock = pytest.mark.parametrize("mode", [STOCK, "always"])
beside_stock_in_guest = pytest.mark.parametrize(
    "mode", [pytest.param(mode, marks=ONLY_IN_GUEST) for mode in ("stock", "always")])


def add_dead_uplink(testbed):
    """The preferred default routes lead to a provider that forwards nothing."""
    provider = testbed.create_namespace()
    add_veth(testbed.server, "eth1", provider, "eth1")
    configure_subnet(UNDERLAY_SUBNET, testbed.server, "eth1", provider, "eth1")
    testbed.server.run_ip(*(f"route add default via {gateway} {suffix}" for gateway in GATEWAYS
                            for suffix in (f"table {REPLY_TABLE}", "metric 5000")))


def add_silent_multipath_gateway(testbed):
    testbed.server.set_sysctl("net.ipv4.fib_multipath_use_neigh", 1)
    testbed.server.run_ip(f"neighbour add 192.0.2.253 dev {INTERFACE} nud failed",
                          f"route replace default nexthop via 192.0.2.253 nexthop via {GATEWAY_IPV4}")


def change_rules(testbed, command):
    for family in ("-4", "-6"):
        testbed.server.run_command("ip", family, "rule", *command.split())


def check_clients(testbed, has_cookies):
    assert set(run_clients(testbed.request_echo)) == {has_cookies and testbed.mode != "stock"}


@beside_stock
@pytest.mark.parametrize("selector, options, has_cookies", [
    ("fwmark 5", [], False),
    ("fwmark 0x100/0xf00", [(socket.SOL_SOCKET, socket.SO_MARK, 0x101)], False),
    ("not fwmark 0/0xff", [(socket.SOL_SOCKET, socket.SO_MARK, 1)], False),
    ("dport 1024-65000", [], False),
    ("uidrange 0-10", [], False),
    (f"oif {INTERFACE}", [BIND_TO_DEVICE], False),
    ("ipproto udp", [BIND_TO_DEVICE], False),
    (f"sport {SERVICE_PORT}", [], True),
    ("ipproto tcp", [], True)])
def test_clients_connect_if_a_rule_routes_the_replies(testbed, selector, options, has_cookies):
    add_dead_uplink(testbed)
    change_rules(testbed, f"add {selector} table {REPLY_TABLE}")
    if selector == "fwmark 5":
        load_ruleset(testbed.server, CONNECTION_MARKS)
    testbed.start_application(options=options)
    testbed.start_syntick()
    check_clients(testbed, has_cookies)


def start_routed_service(testbed, routing):
    """With "many_marks", the server must find the routes in the tables."""
    if routing != "control":
        add_dead_uplink(testbed)
    if routing != "device":
        for mark in range(5, 75 if routing == "many_marks" else 6):
            change_rules(testbed, f"add fwmark {mark} table {REPLY_TABLE}")
    if routing == "connection_mark":
        load_ruleset(testbed.server, CONNECTION_MARKS)
    options = {"device": [BIND_TO_DEVICE], "connection_mark": []}
    testbed.start_application(options=options.get(routing, [(socket.SOL_SOCKET, socket.SO_MARK, 5)]))
    testbed.start_syntick()
    wait_until(lambda: all(map(testbed.request_echo, SERVICES)), "the filter's cookies")


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("routing", ["socket_mark", "connection_mark", "device", "many_marks"])
def test_abandoned_connection_that_is_routed_by_mark_is_replaced(testbed, routing):
    start_routed_service(testbed, routing)
    for service in SERVICES:
        client = testbed.connect(service, FIRST_CLIENT_PORT)
        check_echo(client)
        close_silently(client)
        testbed.request_echo(service, FIRST_CLIENT_PORT)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("routing, has_direct_return, family_index", [
    ("socket_mark", False, 0), ("socket_mark", True, 0), ("socket_mark", True, 1),
    ("connection_mark", True, 0), ("connection_mark", True, 1)])
def test_abandoned_connection_is_replaced_if_marked_replies_take_another_link(
        testbed, routing, has_direct_return, family_index):
    add_veth(testbed.server, "eth2", testbed.gateway, "eth2")
    configure_subnet(7, testbed.server, "eth2", testbed.gateway, "eth2", False)
    testbed.gateway.set_sysctl("net.ipv4.conf.eth2.rp_filter", 0)
    start_routed_service(testbed, routing)
    service, gateway = SERVICES[family_index], get_subnet_addresses(7, 254)[family_index]
    testbed.server.run_ip(f"route replace default via {gateway} table {REPLY_TABLE}")
    if has_direct_return:
        load_ruleset(testbed.gateway, "table inet balancer { chain transit { type filter hook forward "
                                      f"priority 0; iif {INTERFACE} drop; }}; }}")
    client = testbed.connect(service, FIRST_CLIENT_PORT)
    check_echo(client)
    close_silently(client)
    testbed.request_echo(service, FIRST_CLIENT_PORT)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("routing, service", [
    ("control", SERVICES[0]), ("socket_mark", SERVICES[0]), ("connection_mark", SERVICES[1]),
    ("device", SERVICES[0]), ("device", SERVICES[1]), ("many_marks", SERVICES[0]),
    ("many_marks", SERVICES[1])])
def test_stale_completion_spares_a_session_that_is_routed_by_mark(relayed_testbed, routing, service):
    testbed, completions = relayed_testbed, []
    start_routed_service(testbed, routing)
    testbed.relay.rule = lambda segment: completions.append(segment) if segment.is_bare_ack else 0
    close_silently(testbed.connect(service, FIRST_CLIENT_PORT))
    completion = wait_until(
        lambda: next((segment for segment in completions if segment.client_port == FIRST_CLIENT_PORT), None))
    testbed.relay.rule = lambda segment: 0
    client = testbed.connect(service, FIRST_CLIENT_PORT)
    check_echo(client)
    testbed.relay.deliver_segment(completion)
    wait_until(lambda: testbed.node.get_counters()["admission_decisions"]["probe_started"], "a challenge")
    time.sleep(4)  # longer than any probe
    check_promise(testbed.node.get_counters()["admission_decisions"]["replaced_abandoned"] == 0,
                  "a live session was replaced")
    check_echo(client)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("has_nine_dead_legs", [False, True])
def test_stale_completions_spare_a_session_beside_a_dead_multipath_gateway(relayed_testbed,
                                                                           has_nine_dead_legs):
    testbed, completions = relayed_testbed, []
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", 0)  # so that a duplicate equals an answer
    add_silent_multipath_gateway(testbed)
    if has_nine_dead_legs:
        gateways = [f"192.0.2.{host}" for host in range(100, 109)]
        testbed.server.run_ip(
            *(f"neighbour add {gateway} dev {INTERFACE} nud failed extern_learn" for gateway in gateways),
            "route replace default" + "".join(f" nexthop via {leg}" for leg in (*gateways, GATEWAY_IPV4)))
    testbed.start_application()
    testbed.start_syntick()
    wait_until(lambda: testbed.request_echo(SERVICES[0]), "the filter's cookies")
    testbed.relay.rule = lambda segment: completions.append(segment) if segment.is_bare_ack else 0
    close_silently(testbed.connect(SERVICES[0], FIRST_CLIENT_PORT))
    completion = wait_until(
        lambda: next((segment for segment in completions if segment.client_port == FIRST_CLIENT_PORT), None))
    testbed.relay.rule = lambda segment: 0
    check_echo(client := testbed.connect(SERVICES[0], FIRST_CLIENT_PORT))
    time.sleep(0.3)  # for its delayed ACK
    for _ in range(2):
        testbed.relay.deliver_segment(completion)
        time.sleep(2)
    decisions = testbed.node.get_counters()["admission_decisions"]
    assert decisions["probe_started"]
    check_promise(not decisions["replaced_abandoned"], "a live session was replaced")
    check_echo(client)


def reuse_abandoned_port(testbed, service, after_start=lambda: None):
    testbed.start_application()
    testbed.start_syntick()
    after_start()
    wait_until(lambda: testbed.request_echo(service), "the filter's cookies")
    check_echo(client := testbed.connect(service, FIRST_CLIENT_PORT))
    close_silently(client)
    assert testbed.request_echo(service, FIRST_CLIENT_PORT)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("fails_after_start", [False, True])
def test_challenge_does_not_revive_a_failed_ipv6_gateway(testbed, fails_after_start):
    def fail_gateways():
        testbed.server.run_ip(*(f"neighbour add {gateway} dev {INTERFACE} nud failed extern_learn"
                                for gateway in gateways))

    def fail_gateways_later():
        time.sleep(2)  # until the setup's last notification, which makes the server read its neighbours
        fail_gateways()
        time.sleep(1.1)  # longer than the lifetime of the server's neighbour table

    gateways = ("2001:db8::fc", "2001:db8::fd")
    testbed.server.run_ip("route replace ::/0" +
                          "".join(f" nexthop via {leg}" for leg in (GATEWAY_IPV6, *gateways)))
    if fails_after_start:
        # They answer solicitations, so a revived entry does not return to FAILED before the check.
        testbed.gateway.add_addresses(INTERFACE, *gateways)
        reuse_abandoned_port(testbed, SERVICES[1], fail_gateways_later)
    else:
        fail_gateways()
        reuse_abandoned_port(testbed, SERVICES[1])
    for gateway in gateways:
        entry = testbed.server.run_command("ip", "neighbour", "show", gateway, "nud", "all")
        check_promise("FAILED" in entry, f"a challenge revived a gateway: {entry}")


@pytest.mark.parametrize("mode", ["filter"])
def test_many_multipath_routes_leave_room_for_other_routes(testbed):
    """The routes' legs exceed the table of next hops. The client's route is the last to be stored."""
    for first_host in range(100, 128):
        testbed.server.run_ip(*(
            f"route add 241.{first_host}.{last_host}.0/24 " +
            " ".join(f"nexthop via 192.0.2.{host}" for host in (*range(50, 56), first_host, last_host))
            for last_host in range(130, 155)))
    testbed.gateway.add_addresses(INTERFACE, "192.0.2.253")
    testbed.server.run_ip(f"route add {CLIENT_ADDRESSES[0]}/32 via 192.0.2.253")
    reuse_abandoned_port(testbed, SERVICES[0])


def abandon_connection_with_many_rules(testbed, obstacle):
    """Return the application. With `obstacle`, nobody could list every path to the client."""
    for mark in range(5, 75):
        testbed.server.run_ip(f"rule add fwmark {mark} table {100 + mark}")
    if obstacle == "many_gateways":
        testbed.server.run_ip(*(f"route add default via 192.0.2.{mark + 100} table {100 + mark}"
                                for mark in range(5, 15)))
    if obstacle == "nexthop_object":
        testbed.server.set_sysctl("net.ipv4.nexthop_compat_mode", 0)
        testbed.server.run_ip(f"nexthop add id 1 via {GATEWAY_IPV4} dev {INTERFACE}",
                              "route add default nhid 1 table 105")
    application = testbed.start_application()
    testbed.start_syntick()
    wait_until(lambda: testbed.request_echo(SERVICES[0]), "the filter's cookies")
    check_echo(client := testbed.connect(SERVICES[0], FIRST_CLIENT_PORT))
    close_silently(client)
    return application


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("obstacle", [None, "many_gateways", "nexthop_object"])
def test_abandoned_connection_is_replaced_on_a_host_with_many_rules(testbed, obstacle):
    application = abandon_connection_with_many_rules(testbed, obstacle)
    testbed.request_echo(SERVICES[0], FIRST_CLIENT_PORT)
    assert [port for _, port in application.peers].count(FIRST_CLIENT_PORT) == 2


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always"])
def test_client_beyond_the_capacity_for_routes_is_left_to_linux(testbed):
    """Its own route is the longest of 33,000, and the default route is dead."""
    add_dead_uplink(testbed)
    for template, client, gateway in zip(("241.{}.{}.0/24", "2001:db8:ff{:02x}:{:x}::/64"), CLIENT_ADDRESSES,
                                         GATEWAYS):
        testbed.server.run_ip(f"route add {client} via {gateway}", *(
            f"route add {template.format(*divmod(index, 256))} via {gateway}" for index in range(33_000)))
    testbed.start_application()
    testbed.start_syntick()
    check_clients(testbed, has_cookies=False)


@pytest.mark.parametrize("mode", ["always"])
def test_rules_and_policies_that_affect_no_reply_leave_cookies_on(testbed):
    testbed.server.run_ip(*(f"route add local {prefix} dev lo table 100" for prefix in ("0.0.0.0/0", "::/0")),
                          "xfrm policy add src 0.0.0.0/0 dst 0.0.0.0/0 proto udp dir out action block",
                          "xfrm policy add src ::/0 dst 2001:db8:77::/48 dir out action block")
    for rule in ("fwmark 1 table 100", "fwmark 2 table main", "sport 22 prohibit", "ipproto udp prohibit"):
        change_rules(testbed, f"add {rule}")
    testbed.start_application(options=[BIND_TO_DEVICE])
    testbed.start_syntick()
    check_clients(testbed, has_cookies=True)


@pytest.mark.slow
@pytest.mark.exclusive
@pytest.mark.parametrize("mode", ["always"])
def test_server_stays_ready_while_links_come_and_go(testbed):
    def add_links(numbers, options=""):
        return [f"link add lab-a{number} {options} type veth peer lab-b{number}" for number in numbers]

    testbed.start_application()
    testbed.server.run_ip(*add_links(range(250)))
    testbed.start_syntick()

    def change_links():
        testbed.server.run_ip(*add_links(range(250, 270), "group 7"), "link delete group 7")

    with repeat_in_background(change_links, 0.01):
        deadline_s = time.monotonic() + 5
        while time.monotonic() < deadline_s:
            assert testbed.node.get_status()["problems"] == []


@pytest.mark.parametrize("mode", ["always"])
def test_cookies_follow_a_rule_that_comes_and_goes(testbed):
    testbed.start_application()
    testbed.start_syntick()
    for verb, has_cookies in (("add", False), ("delete", True)):
        change_rules(testbed, f"{verb} fwmark 9 prohibit")
        wait_until(lambda: set(run_clients(testbed.request_echo)) == {has_cookies}, f"{has_cookies=}")


@beside_stock
@pytest.mark.parametrize("direction", ["in", "out"])
def test_client_that_must_use_ipsec_gets_no_syn_ack_in_clear(testbed, direction):
    def is_refused(service):
        try:
            testbed.connect(service, timeout_s=0.3).close()
        except TimeoutError:
            return True
        return False

    testbed.start_application()
    testbed.start_syntick()
    for service, addresses in zip(SERVICES, zip(SERVICE_ADDRESSES, CLIENT_ADDRESSES)):
        testbed.request_echo(service)
        source, destination = addresses if direction == "out" else addresses[::-1]
        testbed.server.run_ip(f"xfrm policy add src {source} dst {destination} proto tcp dir {direction} "
                              "tmpl proto esp mode transport")
        wait_until(lambda: is_refused(service), f"the policy to apply to {service}")
        assert is_refused(service)


def add_ipsec_tunnels(testbed, clients):
    configure_subnet(UNDERLAY_SUBNET, testbed.server, INTERFACE, testbed.gateway, INTERFACE, False)
    tunnels = zip(get_subnet_addresses(UNDERLAY_SUBNET, 254), get_subnet_addresses(UNDERLAY_SUBNET))
    for outer, inner in zip(tunnels, zip(clients, SERVICE_ADDRESSES)):
        for step, directions in ((1, ("in", "out")), (-1, ("out", "fwd"))):
            template = "src {} dst {} proto esp".format(*outer[::step])
            for namespace, direction in zip((testbed.server, testbed.gateway), directions):
                namespace.run_ip(
                    f"xfrm state add {template} spi 256 mode tunnel aead rfc4106(gcm(aes)) 0x{'11' * 20} 128",
                    "xfrm policy add src {} dst {} ".format(*inner[::step])
                    + f"dir {direction} tmpl {template} mode tunnel")


@beside_stock_in_guest
def test_ipsec_clients_are_served(testbed):
    add_ipsec_tunnels(testbed, CLIENT_ADDRESSES)
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    check_clients(testbed, has_cookies=False)


def check_readiness(testbed):
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    wait_until(lambda: testbed.node.is_ready() or re.search("IPsec|too long", testbed.get_problems()),
               "the result of the host check")
    check_promise(testbed.node.is_ready(), testbed.get_problems())


@pytest.mark.parametrize("mode", [pytest.param("always", marks=ONLY_IN_GUEST)])
def test_server_is_ready_if_a_bypass_policy_overrides_an_ipsec_tunnel(testbed):
    selector = "xfrm policy add src 244.2.0.0/24 dst {} dir in priority {}"
    testbed.server.run_ip(
        selector.format("192.0.2.0/24", 100) + " tmpl src 244.0.0.1 dst 198.18.1.1 proto esp mode tunnel",
        selector.format(SERVICE_ADDRESSES[0], 1))
    check_readiness(testbed)
    testbed.server.run_ip(selector.format(SERVICE_ADDRESSES[0], 1).replace("/24", "/25"),
                          selector.format(f"{SERVICE_ADDRESSES[0]} proto udp", 1),
                          selector.format(SERVICE_ADDRESSES[0], 2) + " mark 7",
                          selector.format(SERVICE_ADDRESSES[0], 101).replace("add", "update"))
    wait_until(lambda: "IPsec" in testbed.get_problems(), "the tunnel that no bypass covers")


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("next_hop_count", [64, 250])
def test_server_is_ready_beside_a_route_with_many_next_hops(testbed, next_hop_count):
    testbed.server.add_addresses(INTERFACE, "198.18.99.254/24")
    next_hops = " ".join(f"nexthop via 198.18.99.{index + 1}" for index in range(next_hop_count))
    testbed.server.run_command("ip", "route", "add", "243.3.0.0/16", *next_hops.split())
    check_readiness(testbed)


@pytest.mark.parametrize("mode", [pytest.param("auto", marks=ONLY_IN_GUEST)])
def test_server_refuses_an_xfrm_interface(testbed):
    testbed.server.run_ip(f"link add ipsec0 type xfrm dev {INTERFACE} if_id 7", "link set ipsec0 up")
    command = list(map(str, testbed.get_server_command(interface="ipsec0")))
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 2 and "xfrm interface" in result.stderr


@beside_stock
def test_replies_avoid_the_silent_gateway_of_a_multipath_route(testbed):
    add_silent_multipath_gateway(testbed)
    testbed.start_application()
    testbed.start_syntick()
    assert not any(run_clients(testbed.request_echo, services=SERVICES[:1]))


@pytest.mark.parametrize("mode", ["always"])
def test_replies_follow_a_new_gateway_without_the_process(testbed):
    testbed.start_application()
    testbed.start_syntick()
    check_clients(testbed, has_cookies=True)
    testbed.node.stop()
    configure_subnet(UNDERLAY_SUBNET, testbed.server, INTERFACE, testbed.gateway, INTERFACE)
    testbed.server.run_ip(*(f"neighbour replace {gateway} lladdr 02:00:00:00:00:99 dev {INTERFACE}"
                            for gateway in GATEWAYS))
    check_clients(testbed, has_cookies=True)


@beside_stock_in_guest
def test_syns_with_tunnel_metadata_leak_no_kernel_memory(testbed):
    """A leak would be 250 bytes for each SYN. Only a guest's slab statistics are this test's alone."""
    def get_slab_size():
        return 1024 * int(re.search(r"SUnreclaim:\s*(\d+)", pathlib.Path("/proc/meminfo").read_text())[1])

    syn_count = 16_000
    configure_subnet(UNDERLAY_SUBNET, testbed.server, INTERFACE, testbed.gateway, INTERFACE, False)
    remote_address, _ = get_subnet_addresses(UNDERLAY_SUBNET)
    for namespace, mode in ((testbed.server, "external"), (testbed.gateway, f"id 7 remote {remote_address}")):
        namespace.run_ip(f"link set {INTERFACE} mtu 1600", f"link add tunnel0 type vxlan {mode} dstport 4789",
                         "link set tunnel0 mtu 1500 up")
    configure_subnet(7, testbed.server, "tunnel0", testbed.gateway, "tunnel0", False)
    testbed.gateway.run_ip(*(f"route add {address} via {next_hop}"
                             for address, next_hop in zip(SERVICE_ADDRESSES, get_subnet_addresses(7))))
    testbed.start_application(backlog=128)
    testbed.start_syntick(interface="tunnel0")
    testbed.send_forged_syns(1000)
    initial_size = get_slab_size()
    testbed.send_forged_syns(syn_count)
    assert get_slab_size() - initial_size < 80 * syn_count
    check_clients(testbed, has_cookies=True)

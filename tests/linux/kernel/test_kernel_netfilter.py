"""Address translation, queues and socket matches treat clients as they do without syntick."""

import collections
import contextlib
import functools
import itertools
import signal
import socket
import struct
import time

import pytest

from firewalls import BANNED_ADDRESSES
from support.admission_suite import GREETING
from support.background import repeat_in_background
from support.host_features import PROXY_PORT, add_chain, add_masquerading, publish_container_port
from support.kernel_host import (GATEWAY_IPV4, GATEWAY_IPV6, INTERFACE, SELF_TEST_ADDRESSES, SELF_TEST_PORT,
                                 SERVICE_PORT, SERVICES, check_echo, receive_exactly)
from support.linux_clients import RESET_ON_CLOSE, ClientStream, close_silently, has_cookie, run_clients
from support.packet_relay import DROP
from support.processes import run_syntick
from support.routed_host import (CLIENT_ADDRESSES, CONTAINER_PORT, CONTAINER_SERVICES, FILTER,
                                 FLOODED_BACKLOG, PUBLISHED_PORT, STOCK, load_ruleset, without_cookies)
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_firewall import (MASQUERADE, NOT_SYN, REDIRECT, REDIRECT_PORT, REFUSAL_TIMEOUT_S, RULESETS,
                                  SYN, check_ban, connect, get_rule_counts, make_ban, make_chain,
                                  match_sources, replace_ruleset, run_service, serve_clients, try_request)

pytestmark = [pytest.mark.root, pytest.mark.slow]

SECOND_PORT = 80
DROP_INVALID = make_chain("ct state invalid drop", priority=10)
OTHER_SYN_PROXY = make_chain("tcp dport 22 ct state invalid,untracked synproxy mss 1440")


def has_unacknowledged_data(testbed, port):
    lines = testbed.server.run_command("ss", "-Htn", f"sport = :{port}").splitlines()
    return any(line.split()[2] != "0" for line in lines)


def flush_conntrack(namespace):
    netlink_netfilter, delete_entries, request_with_ack = 12, 0x102, 5
    with namespace.create_socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink_netfilter) as netlink:
        netlink.send(struct.pack("=IHHII4x", 20, delete_entries, request_with_ack, 0, 0))
        assert struct.unpack_from("=i", netlink.recv(4096), 16) == (0,)


@contextlib.contextmanager
def queue_client_packets(testbed, interval_s=0.001, match="", before_verdict=lambda: None, chain="INPUT"):
    """Pass the clients' segments with iptables' `match` through NFQUEUE, whose consumer accepts each."""
    def send_request(message_type, attribute_type, value):
        body = struct.pack("=4xHH", 4 + len(value), attribute_type) + value
        netlink.send(struct.pack("=IHH8x", 16 + len(body), queue_subsystem | message_type, 1) + body)

    def accept_packet():
        with contextlib.suppress(TimeoutError):
            packet_id = netlink.recv(4096)[24:28]
            before_verdict()
            send_request(1, 2, struct.pack("!I", 1) + packet_id)

    netlink_netfilter, queue_subsystem = 12, 0x300
    with testbed.server.create_socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink_netfilter) as netlink:
        netlink.settimeout(0.05)
        send_request(2, 1, struct.pack("B3x", 1))  # binds queue 0
        send_request(2, 2, struct.pack("!IB3x", 0, 1))  # asks for metadata only
        for program, address in zip(("iptables-nft", "ip6tables-nft"), SELF_TEST_ADDRESSES):
            rule = f"-A {chain} -p tcp ! -s {address} {match} -j NFQUEUE"
            testbed.server.run_command(program, *rule.split())
        with repeat_in_background(accept_packet, interval_s):
            yield


def make_early_loss_rule():
    """A relay's rule that drops each client's last ACK of the handshake and its first data."""
    def drop_first_two_segments(segment):
        if segment.is_syn or not segment.is_to_server:
            return 0
        segment_counts[segment.client_port] += 1
        return 0 if segment_counts[segment.client_port] > 2 else DROP

    segment_counts = collections.Counter()
    return drop_first_two_segments


def add_unrelated_rule(testbed, kind):
    """Add a rule for another port than the service's."""
    if kind == "legacy":
        testbed.server.run_command("iptables-legacy", *"--wait -t mangle -A INPUT -p tcp --dport 22".split())
        return
    if kind in ("ct_notrack", "ct_zone"):
        option = "--zone 9" if kind == "ct_zone" else "--notrack"
        rule = f"-t raw -A PREROUTING -p tcp --dport 22 -j CT {option}"
        testbed.server.run_command("iptables-nft", *rule.split())
        return
    statement, *chain = {"zone": ("ct zone set 9", -300), "tproxy": (f"tproxy to :{PROXY_PORT}", -150),
                         "notrack": ("notrack", -300),
                         "dnat": (f"dnat ip to {CONTAINER_SERVICES[0]}", -100, "nat")}[kind]
    add_chain(testbed, "unrelated", "prerouting", f"tcp dport 22 {statement}", *chain)


def start_two_redirected_services(testbed, second_port=SECOND_PORT):
    """Return the second service for each of SERVICES. Both lead to one listener."""
    second_services = {service: f"{service.rpartition(':')[0]}:{second_port}" for service in SERVICES}
    redirect = f"tcp dport {{ {SERVICE_PORT}, {SECOND_PORT} }} redirect to :{REDIRECT_PORT}"
    replace_ruleset(testbed,
                    make_chain(redirect, "prerouting", -100, "nat") + make_chain("ct state invalid drop"))
    testbed.start_application(port=REDIRECT_PORT)
    arguments = [f"--service={service}" for service in second_services.values()]
    if testbed.mode != "stock":
        testbed.node = testbed.start_server(*arguments)
    if testbed.mode == "filter":
        testbed.start_filter(arguments=arguments)
        testbed.insert_filter()
    return second_services


@pytest.mark.parametrize("mode", [STOCK, "always", pytest.param("filter", marks=pytest.mark.guest)])
@pytest.mark.parametrize("second_port", [SECOND_PORT, REDIRECT_PORT], ids=["redirected", "direct"])
def test_two_redirected_ports_share_a_source_port(testbed, second_port):
    def use_both_ports(service, port):
        clients, cookie_flags = [], []
        for destination in (service, second_services[service]):
            clients.append(testbed.connect(destination, port))
            cookie_flags.append(has_cookie(clients[-1]))
            check_echo(clients[-1])
        for client in clients:
            check_echo(client, 200_000)
        # A server leaves a SYN to Linux if its redirected tuple is in use.
        return cookie_flags[0 if testbed.mode == "always" else 1]

    second_services = start_two_redirected_services(testbed, second_port)
    testbed.check_issuer(run_clients(use_both_ports, 4))


def check_redirected_sessions_after_flush(testbed):
    clients = {service: testbed.connect(service, timeout_s=30) for service in SERVICES}
    for client in clients.values():
        check_echo(client)
    # A retransmission would leave without the translation.
    wait_until(lambda: not has_unacknowledged_data(testbed, REDIRECT_PORT))
    flush_conntrack(testbed.server)
    run_clients(lambda service, _: check_echo(clients[service]), 1)


@without_cookies
def test_redirected_session_outlives_its_conntrack_entry(testbed):
    replace_ruleset(testbed, REDIRECT)
    for port in (SERVICE_PORT, REDIRECT_PORT):
        testbed.start_application(port=port)
    testbed.start_syntick()
    check_redirected_sessions_after_flush(testbed)


@pytest.mark.parametrize("mode", [STOCK, FILTER])
@pytest.mark.parametrize("ruleset, port", [
    (REDIRECT, REDIRECT_PORT),
    (OTHER_SYN_PROXY, SERVICE_PORT),
], ids=["redirect", "syn_proxy_for_another_port"])
def test_early_segment_draws_no_reset(relayed_testbed, ruleset, port):
    testbed = relayed_testbed
    testbed.relay.rule = make_early_loss_rule()
    replace_ruleset(testbed, ruleset)
    testbed.start_application(port=port)
    testbed.start_syntick()
    testbed.check_issuer(run_clients(lambda service, source: testbed.request_echo(service, source, 3000)))


@pytest.mark.parametrize("mode", ["always", FILTER])
def test_ban_after_socket_match_holds_without_the_process(testbed):
    with run_service(testbed, RULESETS["socket_match"]):
        testbed.node.stop(signal.SIGKILL)
        timeout_s = TIMEOUT_S if testbed.mode == "filter" else REFUSAL_TIMEOUT_S
        assert set(run_clients(lambda service, _: try_request(testbed, service, timeout_s=timeout_s))) == {
            "timeout"}


@pytest.mark.parametrize("mode", [FILTER])
def test_harmless_socket_match_changes_no_verdict_without_the_process(testbed):
    ruleset = (make_chain("socket transparent 1 meta mark set 1", "prerouting") +
               make_chain(f"meta pkttype broadcast accept; {make_ban()}"))
    with run_service(testbed, ruleset) as application:
        testbed.node.stop(signal.SIGKILL)
        assert any(serve_clients(testbed))
        check_ban(testbed, application)


@pytest.mark.parametrize("mode", [STOCK, "always"])
@pytest.mark.parametrize("match", [SYN, "tcp flags & (syn|ack) == syn"], ids=["port", "all_ports"])
def test_untracked_syn_opens_a_connection_beside_nat(testbed, match):
    with run_service(testbed, make_chain(f"{match} notrack", "prerouting", -300) + MASQUERADE):
        testbed.check_issuer(serve_clients(testbed))


@pytest.mark.parametrize("mode", [STOCK, "always"])
def test_first_nat_chain_resets_no_handshake_in_progress(testbed):
    drop_acks = match_sources(CLIENT_ADDRESSES, f"ct state established {NOT_SYN} counter name strays drop")
    with run_service(testbed, make_chain(drop_acks) + DROP_INVALID):
        clients = [connect(testbed, service) for service in SERVICES]
        wait_until(lambda: get_rule_counts(testbed)["strays"] >= len(clients))
        load_ruleset(testbed.server, f"table inet host {{ {MASQUERADE} }}")
        load_ruleset(testbed.server, "flush chain inet host filter_input_0")
        for client in clients:
            check_echo(client)


@pytest.mark.parametrize("mode", ["always"])
def test_legacy_nat_is_found_without_root(testbed, nodes):
    testbed.start_application()
    testbed.create_container()
    for program, target in zip(("iptables-legacy", "ip6tables-legacy"), CONTAINER_SERVICES):
        rule = f"-t nat -A PREROUTING -p tcp --dport {SERVICE_PORT} -j DNAT --to-destination {target}"
        testbed.server.run_command(program, "--wait", *rule.split())
    # Like the unit's user, root cannot read these files without the two capabilities.
    testbed.server.run_command("chown", "nobody:nogroup", "/proc/net/ip_tables_names",
                               "/proc/net/ip6_tables_names")
    testbed.node = nodes.start_command("setpriv", "--bounding-set=-dac_override,-dac_read_search",
                                       *testbed.get_server_command(), wait_for_ready=False)
    wait_until(lambda: testbed.get_problems().count("NAT forwards") == len(SERVICES))


@pytest.mark.parametrize("mode", [FILTER])
def test_client_of_a_closed_listener_is_reset_through_a_stateful_firewall(testbed):
    def expect_reset(service, _):
        with pytest.raises(ConnectionError):
            connect(testbed, service).recv(1)

    replace_ruleset(testbed, RULESETS["stateful"])
    listener = testbed.create_listener()
    testbed.start_syntick()
    listener.close()
    run_clients(expect_reset)


@pytest.mark.parametrize("mode", ["always"])
def test_request_behind_nfqueue_is_not_served_twice(relayed_testbed):
    def copy_request(segment):
        if segment.is_to_server and segment.payload_size:
            requests[segment.client_port] = segment
        return 0

    def is_replay_handled():
        replay_count = testbed.node.get_counters()["admission_decisions"]["replay"]
        return replay_count >= start_count + len(requests) or len(application.peers) > len(requests)

    testbed, requests = relayed_testbed, {}
    testbed.relay.rule = copy_request
    with run_service(testbed, DROP_INVALID) as application, queue_client_packets(testbed):
        testbed.check_issuer(run_clients(testbed.request_echo, 2))
        wait_until(lambda: not testbed.server.run_command("ss", "-Htn", f"sport = :{SERVICE_PORT}",
                                                          "and", f"dport != :{SELF_TEST_PORT}"))
        start_count = testbed.node.get_counters()["admission_decisions"]["replay"]
        for request in list(requests.values()):
            testbed.relay.deliver_segment(request)
        wait_until(is_replay_handled)
        assert len(application.peers) == len(requests)


@pytest.mark.parametrize("mode", ["always"])
def test_aborted_connection_behind_nfqueue_is_accepted_once_if_its_reset_is_dropped(testbed):
    application = testbed.start_application("close", options=[RESET_ON_CLOSE])
    testbed.start_syntick()
    load_ruleset(testbed.server, "table inet resets { chain output { type filter hook output priority 0; "
                                 "oif != lo tcp flags & rst == rst drop; }; }")
    with queue_client_packets(testbed):
        for service in SERVICES * 5:
            testbed.connect(service)
            time.sleep(2)  # a held completion would be submitted again meanwhile
            assert len(application.peers) == len(set(application.peers))


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always"])
def test_each_waiting_client_behind_nfqueue_is_accepted_once(testbed):
    """So many that some share an entry in the table of verdicts."""
    def read_greeting(service):
        with testbed.connect(service) as client:
            assert receive_exactly(client, len(GREETING)) == GREETING

    with run_service(testbed, DROP_INVALID, "greeting") as application, queue_client_packets(testbed, 0):
        with ClientStream(read_greeting, 100) as clients:
            time.sleep(20)
        time.sleep(2.5)  # two more submissions of a completion that is still held
    assert len(application.peers) == len(clients.results)


@pytest.mark.parametrize("mode", [FILTER])
def test_detach_refuses_while_cookies_arrive_through_nfqueue(testbed):
    def read_greeting(service):
        with testbed.connect(service) as client:
            assert receive_exactly(client, len(GREETING)) == GREETING

    with (run_service(testbed, DROP_INVALID, "greeting"), queue_client_packets(testbed),
          ClientStream(read_greeting, 20) as clients):
        clients.wait_for_new_clients(5)
        result = run_syntick("server", "detach", "--interface", INTERFACE, "--drain-time-s=10",
                             expected_code=1)
        assert "cookies still arrive" in result.stderr


@pytest.mark.parametrize("mode", ["auto", "always"])
@pytest.mark.parametrize("ports", [[REDIRECT_PORT], [REDIRECT_PORT, SERVICE_PORT]], ids=["one", "two"])
def test_redirected_port_gets_cookies(testbed, ports):
    replace_ruleset(testbed, REDIRECT)
    for port in ports:
        testbed.start_application(port=port, backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    with testbed.use_cookies():
        assert any(run_clients(testbed.request_echo))


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("has_proxy", [True, False], ids=["proxy", "no_proxy"])
def test_published_port_in_a_range_is_found(testbed, has_proxy):
    for port in (SERVICE_PORT - 1, SERVICE_PORT + 1, *[SERVICE_PORT] * has_proxy):
        testbed.start_application(port=port)
    application = testbed.start_application(port=CONTAINER_PORT, namespace=testbed.create_container())
    ranges = [f"{service.rpartition(':')[0]}:{SERVICE_PORT - 1}-{SERVICE_PORT + 1}" for service in SERVICES]
    testbed.start_syntick(services=ranges)
    load_ruleset(testbed.server, PUBLISHED_PORT)
    wait_until(lambda: testbed.get_problems().count("NAT forwards") == len(ranges))
    assert len(run_clients(testbed.request_echo)) == len(application.peers)
    load_ruleset(testbed.server, "flush table inet ports")
    testbed.node.wait_until_ready()


@pytest.mark.parametrize("mode", [FILTER])
def test_local_port_of_a_range_accepts_cookies_beside_a_published_one(testbed):
    testbed.start_application()
    testbed.create_container()
    ranges = [f"{service}-{SERVICE_PORT + 1}" for service in SERVICES]
    testbed.start_syntick(services=ranges)
    load_ruleset(testbed.server, PUBLISHED_PORT.replace(f"dport {SERVICE_PORT}", f"dport {SERVICE_PORT + 1}"))
    wait_until(lambda: testbed.get_problems().count("NAT forwards") == len(ranges))
    assert any(run_clients(testbed.request_echo))


@pytest.mark.parametrize("mode", ["always"])
def test_source_that_a_rule_forwards_beside_a_redirect_is_never_forged_and_is_served(testbed):
    container = testbed.create_container()
    application = testbed.start_application(port=CONTAINER_PORT, namespace=container)
    testbed.start_application(port=REDIRECT_PORT)
    match = f"ip saddr {CLIENT_ADDRESSES[0]} {SYN}"
    replace_ruleset(testbed, REDIRECT + make_chain(f"{match} counter name connections", "prerouting", -300) +
                    make_chain(f"{match} dnat ip to {CONTAINER_SERVICES[0]}", "prerouting", -110, "nat"))
    testbed.start_container_syntick(container)
    assert get_rule_counts(testbed)["connections"] == 0
    assert testbed.request_echo(SERVICES[0]) and len(application.peers) == 1


def forward_one_source(testbed, family_index, local_port=REDIRECT_PORT):
    """NAT forwards the clients to a container without a server, and leaves the self-test on the host."""
    application = testbed.start_application(port=CONTAINER_PORT, namespace=testbed.create_container())
    testbed.start_application(port=local_port)
    family = ("ip", "ip6")[family_index]
    rule = (f"{family} saddr {CLIENT_ADDRESSES[family_index]} {SYN} "
            f"dnat {family} to {CONTAINER_SERVICES[family_index]}")
    redirect = REDIRECT if local_port == REDIRECT_PORT else ""
    replace_ruleset(testbed, redirect + make_chain(rule, "prerouting", -110, "nat"))
    testbed.start_syntick()
    return application


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("family_index", [0, 1], ids=["ipv4", "ipv6"])
def test_forwarded_client_of_a_redirected_port_ends_its_cookies_until_the_repair(testbed, family_index):
    service, other_service = SERVICES[family_index], SERVICES[1 - family_index]
    application = forward_one_source(testbed, family_index)
    try_request(testbed, service, CLIENT_ADDRESSES, REFUSAL_TIMEOUT_S)
    old_count = len(application.peers)
    assert not any(testbed.request_echo(service) for _ in range(5))
    assert len(application.peers) == old_count + 5
    wait_until(lambda: "forwards others" in testbed.get_problems())
    assert not testbed.request_echo(service) and testbed.request_echo(other_service)
    replace_ruleset(testbed, REDIRECT)
    testbed.node.wait_until_ready()
    assert testbed.request_echo(service)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="G1: only the completion of its cookie shows that NAT forwards a source")
@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("local_port", [REDIRECT_PORT, SERVICE_PORT], ids=["redirect", "plain"])
def test_first_client_of_a_forwarded_source_is_served_without_a_containers_server(testbed, local_port):
    forward_one_source(testbed, 0, local_port)
    assert try_request(testbed, SERVICES[0], CLIENT_ADDRESSES, REFUSAL_TIMEOUT_S) == "served"


def abandon_and_reuse_ports(testbed, stop_cookies):
    """The clients of cookie connections vanish, and connect again from the same ports."""
    def open_session(service, port):
        client = connect(testbed, service, port)
        is_cookie = has_cookie(client)
        check_echo(client)
        return client, is_cookie

    def reuse_port(service, port):
        check_echo(connect(testbed, service, port, timeout_s=10))

    clients, cookie_flags = zip(*run_clients(open_session, 2))
    testbed.check_issuer(cookie_flags)
    stop_cookies()
    wait_until(lambda: not has_unacknowledged_data(testbed, SERVICE_PORT))
    for client in clients:
        close_silently(client)
    run_clients(reuse_port, 2)


@pytest.mark.parametrize("mode", [STOCK, FILTER])
def test_port_is_reused_beside_nat_and_routing_by_mark(testbed):
    def route_by_mark():
        if testbed.mode == "filter":
            testbed.remove_filter()
        for family, gateway in (("-4", GATEWAY_IPV4), ("-6", GATEWAY_IPV6)):
            for command in (f"route add default via {gateway} table 7", "rule add fwmark 7 table 7",
                            "route replace default dev unused0"):
                testbed.server.run_command("ip", family, *command.split())

    testbed.server.run_ip("link add unused0 up type veth peer unused1", "link set unused1 up")
    marks = (make_chain(f"{SYN} ct mark set 7", "prerouting") +
             make_chain("meta mark set ct mark", "output", -150, "route"))
    with run_service(testbed, marks + MASQUERADE):
        abandon_and_reuse_ports(testbed, route_by_mark)


@pytest.mark.parametrize("mode", ["always"])
def test_port_is_reused_beside_nat_after_detach(testbed):
    with run_service(testbed, DROP_INVALID + MASQUERADE):
        abandon_and_reuse_ports(
            testbed, lambda: run_syntick("server", "detach", "--force", "--interface", INTERFACE))


@pytest.mark.parametrize("mode", [STOCK, pytest.param("always", marks=pytest.mark.guest)])
def test_timeout_policy_applies_beside_nat(testbed):
    policy = "ct timeout sessions { protocol tcp; l3proto ip; policy = { established: 3600 }; }\n"
    rules = (make_chain(f'ip protocol tcp tcp dport {SERVICE_PORT} ct timeout set "sessions"', "prerouting") +
             make_chain(f"ct state new {NOT_SYN} drop"))
    with run_service(testbed, policy + rules + MASQUERADE):
        testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_timeout_established", 1)
        client = connect(testbed, SERVICES[0], timeout_s=10)
        check_echo(client)
        time.sleep(3)
        check_echo(client)


@pytest.mark.parametrize("mode", ["always"])
def test_blackhole_routes_for_bogons_leave_cookies_on(testbed):
    bogons = ("198.51.100.0/24", "203.0.113.0/24", "198.18.128.0/17",
              "2001:db8:4000::/34", "2001:db8:8000::/33")
    testbed.server.run_ip(*(f"route add blackhole {prefix}" for prefix in bogons))
    testbed.start_application()
    testbed.start_syntick()
    assert all(run_clients(testbed.request_echo))


@pytest.mark.parametrize("mode", ["always", FILTER])
@pytest.mark.parametrize("variant", ["nftables", "beside_syn_proxy", "legacy"])
def test_ban_after_socket_match_holds_if_added_without_the_process(testbed, variant):
    with run_service(testbed, DROP_INVALID) as application:
        testbed.node.stop(signal.SIGKILL)
        if variant == "legacy":
            for program, address in zip(("iptables-legacy", "ip6tables-legacy"), BANNED_ADDRESSES):
                for rule in ("-m socket -j ACCEPT", f"-p tcp --syn -s {address} -j DROP"):
                    testbed.server.run_command(program, "--wait", "-A", "INPUT", *rule.split())
        else:
            proxy = OTHER_SYN_PROXY * (variant == "beside_syn_proxy")
            replace_ruleset(testbed, RULESETS["socket_match"] + DROP_INVALID + proxy)
        check_ban(testbed, application)


def connect_with_clashing_port(testbed):
    """Return a cookie connection whose source port NAT has changed."""
    second_services = start_two_redirected_services(testbed)
    for port in itertools.count(20000):  # the filter passes SYNs while a busy machine delays its heartbeat
        check_echo(testbed.connect(SERVICES[0], port))
        client = testbed.connect(second_services[SERVICES[0]], port)
        is_cookie = has_cookie(client)
        check_echo(client)
        if is_cookie:
            return client


@pytest.mark.parametrize("mode", [FILTER])
def test_connection_with_a_translated_port_outlives_a_forced_detach(testbed):
    client = connect_with_clashing_port(testbed)
    run_syntick("server", "detach", "--force", "--interface", INTERFACE)
    client.settimeout(3)
    check_echo(client)


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("ports", [[REDIRECT_PORT], [REDIRECT_PORT, SERVICE_PORT]],
                         ids=["one_listener", "two_listeners"])
def test_redirected_session_outlives_a_start_after_detach(testbed, ports):
    def open_cookie_session(service):
        client = testbed.connect(service)
        is_cookie = has_cookie(client)
        check_echo(client)
        return is_cookie and client

    replace_ruleset(testbed, REDIRECT)
    for port in ports:
        testbed.start_application(port=port)
    testbed.start_syntick()
    clients = [wait_until(lambda: open_cookie_session(service), "a cookie session") for service in SERVICES]
    testbed.remove_filter()
    run_syntick("server", "detach", "--force", "--interface", INTERFACE)
    testbed.node.process.wait(TIMEOUT_S)
    testbed.start_server()
    for client in clients:
        check_echo(client)


@without_cookies
def test_forwarded_session_beside_a_redirect_outlives_its_conntrack_entry(testbed):
    container = testbed.create_container()
    testbed.start_application(port=CONTAINER_PORT, namespace=container)
    testbed.start_application(port=REDIRECT_PORT)
    sources = f"{{ {CLIENT_ADDRESSES[0]}, {BANNED_ADDRESSES[0]} }}"
    rule = f"ip saddr {sources} tcp dport {SERVICE_PORT} dnat ip to {CONTAINER_SERVICES[0]}"
    replace_ruleset(testbed, make_chain(rule, "prerouting", -110, "nat") + REDIRECT)
    testbed.start_syntick()
    client = testbed.connect(SERVICES[0], timeout_s=30)
    check_echo(client)
    wait_until(lambda: container.run_command("ss", "-Htn").split()[2] == "0")
    flush_conntrack(testbed.server)
    check_echo(client)


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("is_redirected, trigger", [
    (True, "dnat"), (True, "tproxy"), (False, "notrack"), (False, "ct_notrack"),
    *((True, trigger) for trigger in ("zone", "legacy", "no_process")),
    *((False, trigger) for trigger in ("zone", "ct_zone", "no_process"))])
def test_early_segment_draws_no_reset_with_other_rules_or_no_process(relayed_testbed, is_redirected, trigger):
    testbed = relayed_testbed
    testbed.relay.rule = make_early_loss_rule()
    replace_ruleset(testbed, REDIRECT if is_redirected else OTHER_SYN_PROXY)
    if trigger != "no_process":
        add_unrelated_rule(testbed, trigger)
    testbed.start_application(port=REDIRECT_PORT if is_redirected else SERVICE_PORT)
    testbed.start_syntick()
    if trigger == "no_process":
        testbed.node.stop(signal.SIGKILL)
        time.sleep(1.1)  # until its last heartbeat has expired
    wait_until(lambda: testbed.request_echo(SERVICES[0], size=3000), "a cookie connection")


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("kind", ["dnat", "tproxy", "legacy"])
def test_redirected_port_gets_cookies_beside_an_unrelated_rule(testbed, kind):
    replace_ruleset(testbed, REDIRECT)
    add_unrelated_rule(testbed, kind)
    testbed.start_application(port=REDIRECT_PORT)
    testbed.start_syntick()
    assert testbed.request_echo(SERVICES[0])


@pytest.mark.parametrize("mode", ["auto", FILTER])
@pytest.mark.parametrize("kind", ["dnat", "legacy"])
def test_redirected_session_beside_an_unrelated_rule_outlives_its_conntrack_entry(testbed, kind):
    replace_ruleset(testbed, REDIRECT)
    add_unrelated_rule(testbed, kind)
    testbed.start_application(port=REDIRECT_PORT)
    testbed.start_syntick()
    check_redirected_sessions_after_flush(testbed)


@pytest.mark.parametrize("mode", [STOCK, "always"])
def test_first_nat_chain_resets_no_completion_in_netfilter(testbed):
    """NFQUEUE keeps the completion between the steering program and NAT's hook while the chain is loaded."""
    load_nat_once = functools.cache(lambda: add_masquerading(testbed))
    with (run_service(testbed, DROP_INVALID),
          queue_client_packets(testbed, match="! --syn", before_verdict=load_nat_once)):
        testbed.request_echo(SERVICES[0])


def make_port_ranges(first_port, last_port):
    return [f"{service.rpartition(':')[0]}:{first_port}-{last_port}" for service in SERVICES]


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("last_port", [SERVICE_PORT, SERVICE_PORT + 1000])
def test_published_port_of_a_long_range_is_found_before_its_first_client(testbed, last_port):
    first_port = SERVICE_PORT - 64
    testbed.start_application(port=first_port)
    publish_container_port(testbed)
    testbed.start_syntick(may_be_unready=True, services=make_port_ranges(first_port, last_port))
    wait_until(lambda: testbed.node.is_ready() or
               testbed.get_problems().count("NAT forwards") == len(SERVICES))
    assert not testbed.node.is_ready()
    assert not any(run_clients(testbed.request_echo, 1))


@pytest.mark.parametrize("mode", ["auto"])
def test_server_follows_a_port_that_is_published_later_in_a_long_range(testbed):
    first_port = SERVICE_PORT - 64
    testbed.start_application(port=first_port)
    add_masquerading(testbed)
    testbed.start_syntick(services=make_port_ranges(first_port, SERVICE_PORT + 1000))
    flush_rules = publish_container_port(testbed)
    wait_until(lambda: testbed.get_problems().count("NAT forwards") == len(SERVICES))
    flush_rules()
    testbed.node.wait_until_ready()


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("nat", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_cookie_client_is_served_with_untracked_loopback_and_strict_rules(testbed, nat):
    raw = make_chain(f"iif lo notrack; iif {INTERFACE} fib saddr type local drop", "prerouting", -300)
    strict = make_chain(f"ct state invalid drop; ct state new {NOT_SYN} drop")
    with run_service(testbed, nat + raw + strict, port=REDIRECT_PORT):
        assert all(serve_clients(testbed))


@pytest.mark.parametrize("mode", ["always"])
def test_server_is_ready_with_untracked_loopback_beside_nat(testbed):
    raw = make_chain(f"iif lo notrack; iif {INTERFACE} fib saddr type local drop", "prerouting", -300)
    replace_ruleset(testbed, MASQUERADE + raw)
    testbed.start_application()
    testbed.start_syntick()
    assert all(run_clients(testbed.request_echo))


@pytest.mark.parametrize("mode", ["always"])
def test_restart_with_a_changed_port_range_leaves_no_syn_to_linux(testbed):
    testbed.start_application()
    # Each port of the new range then prolongs the first self-test.
    replace_ruleset(testbed, make_chain("counter", "prerouting"))
    testbed.start_syntick()
    with ClientStream(testbed.request_echo, 100) as clients:
        testbed.node.stop()
        testbed.start_syntick(services=[f"{service}-{SERVICE_PORT + 60}" for service in SERVICES])
        clients.wait_for_new_clients(5)
    assert all(clients.results)

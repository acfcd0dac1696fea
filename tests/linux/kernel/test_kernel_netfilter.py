"""Address translation, SYNPROXY and socket matches treat clients as they do without syntick."""

import collections
import contextlib
import functools
import itertools
import signal
import socket
import struct
import time

import pytest

from drivers.guest import is_in_guest
from firewalls import BANNED_ADDRESSES
from support.admission_suite import GREETING
from support.background import repeat_in_background
from support.daemons import write_config
from support.foreign_programs import list_tcx_programs
from support.host_features import (IP_TRANSPARENT, PROXY_PORT, add_chain, add_masquerading,
                                   add_transparent_proxy, publish_container_port,
                                   rewrite_port_without_conntrack)
from support.kernel_host import (GATEWAY_IPV4, GATEWAY_IPV6, INTERFACE, SELF_TEST_ADDRESSES, SELF_TEST_PORT,
                                 SERVICE_PORT, SERVICES, check_echo, receive_exactly)
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.linux_clients import (FIRST_CLIENT_PORT, RESET_ON_CLOSE, ClientStream, close_silently,
                                   has_cookie, run_clients)
from support.packet_relay import DROP
from support.processes import run_command, run_syntick
from support.routed_host import (CLIENT_ADDRESSES, CONTAINER_PORT, CONTAINER_SERVICES, FILTER,
                                 FLOODED_BACKLOG, PUBLISHED_PORT, SERVICE_ADDRESSES, STOCK, load_ruleset,
                                 without_cookies)
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_firewall import (MASQUERADE, NOT_SYN, REDIRECT, REDIRECT_PORT, REFUSAL_TIMEOUT_S, RULESETS,
                                  SYN, check_ban, connect, get_rule_counts, make_ban, make_chain,
                                  make_syn_proxy, make_zone, match_sources, replace_ruleset, run_service,
                                  serve_clients, try_request)

pytestmark = [pytest.mark.root, pytest.mark.slow]

SECOND_PORT = 80
DROP_INVALID = make_chain("ct state invalid drop", priority=10)
OTHER_SYN_PROXY = make_chain("tcp dport 22 ct state invalid,untracked synproxy mss 1440")
LATE_BAN = make_chain(make_ban(match="ct state new"), priority=10)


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


def wait_for_bridge(testbed):
    """Linux may apply a carrier change 1 s late. Rules would count the retransmission of a lost SYN."""
    run_command = testbed.server.run_command
    wait_until(lambda: "state forwarding" in run_command("bridge", "link", "show", "dev", "port0") and
               "state UP" in run_command("ip", "link", "show", "dev", INTERFACE), "a forwarding bridge")


def move_server_to_bridge(testbed, calls_iptables=1):
    """INTERFACE becomes a bridge, whose br_netfilter runs PREROUTING before the steering program."""
    if calls_iptables and is_in_guest():
        run_command("/sbin/modprobe", "br_netfilter")  # Debian's kernels do not load it on demand
    testbed.server.run_ip(f"address flush dev {INTERFACE}", f"link set {INTERFACE} down",
                          f"link set {INTERFACE} name port0",
                          f"link add {INTERFACE} address 02:00:00:00:00:99 up type bridge",
                          f"link set port0 master {INTERFACE} up")
    testbed.gateway.run_ip(f"address flush dev {INTERFACE}")
    testbed.configure_addresses(INTERFACE)
    wait_for_bridge(testbed)
    for variant in ("iptables", "ip6tables"):
        with contextlib.nullcontext() if calls_iptables else contextlib.suppress(FileNotFoundError):
            testbed.server.set_sysctl(f"net.bridge.bridge-nf-call-{variant}", calls_iptables)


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


@pytest.mark.parametrize("mode", [STOCK, pytest.param("always", marks=pytest.mark.guest), FILTER])
@pytest.mark.parametrize("ruleset, rp_filter", [
    (make_syn_proxy(f"iif {INTERFACE}"), 1),
    (make_syn_proxy(""), 0),
    (make_chain("iif lo accept") + make_syn_proxy("").replace("ct state invalid drop", "accept"), 0),
    (make_chain("iif lo accept") + make_syn_proxy("") + make_chain("accept", "postrouting", 100, "nat"), 0),
], ids=["rp_filter", "all_interfaces", "accepted_loopback", "accepted_loopback_and_nat"])
def test_ban_after_syn_proxy_holds(testbed, ruleset, rp_filter):
    def check_rules():
        testbed.check_issuer(serve_clients(testbed, size=200_000))
        check_ban(testbed, application)

    testbed.server.set_sysctl("net.ipv4.conf.all.rp_filter", rp_filter)
    with run_service(testbed, ruleset + LATE_BAN) as application:
        testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)
        check_rules()
        if testbed.mode != "stock":
            testbed.node.stop(signal.SIGKILL)
            check_rules()
            run_syntick("server", "detach", "--force", "--interface", INTERFACE)
            assert list_tcx_programs(testbed.server, "lo") == []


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


@pytest.mark.parametrize("mode", [STOCK, FILTER])
def test_prerouting_ban_holds_behind_bridge_netfilter(testbed):
    move_server_to_bridge(testbed)
    with run_service(testbed, RULESETS["raw"]) as application:
        testbed.check_issuer(serve_clients(testbed, size=100))
        check_ban(testbed, application)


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
def test_source_that_a_rule_forwards_is_neither_forged_nor_given_a_cookie(testbed):
    application = testbed.start_application(port=CONTAINER_PORT, namespace=testbed.create_container())
    testbed.start_application(port=REDIRECT_PORT)
    match = f"ip saddr {CLIENT_ADDRESSES[0]} {SYN}"
    replace_ruleset(testbed, REDIRECT + make_chain(f"{match} counter name connections", "prerouting", -300) +
                    make_chain(f"{match} dnat ip to {CONTAINER_SERVICES[0]}", "prerouting", -110, "nat"))
    testbed.start_syntick()
    assert get_rule_counts(testbed)["connections"] == 0
    assert not testbed.request_echo(SERVICES[0]) and len(application.peers) == 1


BRIDGED_RULESETS = pytest.mark.parametrize("ruleset, port", [
    (make_chain(f"ct state new {NOT_SYN} drop", "prerouting", -150), SERVICE_PORT),
    (REDIRECT, REDIRECT_PORT),
], ids=["new_needs_syn", "redirect"])


@pytest.mark.parametrize("mode", ["always"])
@BRIDGED_RULESETS
def test_linux_answers_where_bridge_netfilter_would_break_cookies(testbed, ruleset, port):
    move_server_to_bridge(testbed)
    replace_ruleset(testbed, ruleset)
    testbed.start_application(port=port)
    testbed.start_syntick(may_be_unready=True)
    wait_until(lambda: testbed.get_problems().count("br_netfilter") == len(SERVICES))
    assert not any(run_clients(testbed.request_echo))
    for variant in ("iptables", "ip6tables"):
        testbed.server.set_sysctl(f"net.bridge.bridge-nf-call-{variant}", 0)
    testbed.node.wait_until_ready()
    assert all(run_clients(testbed.request_echo))


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the bridge runs PREROUTING before the steering program")
@pytest.mark.parametrize("mode", [FILTER])
@BRIDGED_RULESETS
def test_filter_cookie_opens_a_connection_behind_bridge_netfilter(testbed, ruleset, port):
    move_server_to_bridge(testbed)
    replace_ruleset(testbed, ruleset)
    testbed.start_application(port=port)
    testbed.start_syntick(may_be_unready=True)
    assert any(run_clients(lambda service, _: testbed.request_echo(service, timeout_s=3)))


@pytest.mark.parametrize("mode", [STOCK])
def test_host_check_does_not_vouch_for_a_closed_port(testbed, tmp_path):
    path = tmp_path / "server.toml"
    write_config(path, interface=INTERFACE, service=SERVICES, keyring=str(testbed.keyring_path))
    testbed.start_application()
    replace_ruleset(testbed, make_chain(f"tcp dport {SERVICE_PORT} drop"))
    output = run_syntick("check", "--host", path, expected_code=1).stdout
    assert all(f"{service}: not verified" in output for service in SERVICES)
    assert all(f"refuse the test's client {address}" in output for address in SELF_TEST_ADDRESSES)
    replace_ruleset(testbed, RULESETS["stateful"])
    assert run_syntick("check", "--host", path).stdout.count("can be protected") == len(SERVICES)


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


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("proxy", ["", pytest.param(OTHER_SYN_PROXY, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the process reads the rules"))], ids=["plain", "proxy"])
def test_ban_after_socket_match_holds_if_added_without_the_process(testbed, proxy):
    with run_service(testbed, DROP_INVALID):
        testbed.node.stop(signal.SIGKILL)
        replace_ruleset(testbed, RULESETS["socket_match"] + DROP_INVALID + proxy)
        assert try_request(testbed, SERVICES[0], timeout_s=TIMEOUT_S) == "timeout"


@pytest.mark.parametrize("mode", ["always", pytest.param("filter", marks=pytest.mark.xfail(
    strict=True, raises=(ConnectionError, TimeoutError), reason="TPROXY replaces the request socket"))])
def test_transparent_proxy_for_a_set_of_sources_serves_its_clients(testbed):
    testbed.start_application()
    testbed.start_application(port=PROXY_PORT, options=[IP_TRANSPARENT])
    sources = f"{{ {CLIENT_ADDRESSES[0]}, {BANNED_ADDRESSES[0]} }}"
    replace_ruleset(testbed, make_chain(
        f"ip saddr {sources} tcp dport {SERVICE_PORT} tproxy ip to :{PROXY_PORT}", "prerouting", -150))
    testbed.start_syntick(may_be_unready=True)
    wait_until(lambda: testbed.get_problems().count("TPROXY") == 1)
    if testbed.mode == "always":
        assert try_request(testbed, SERVICES[0], CLIENT_ADDRESSES) == "served"
    else:
        wait_until(lambda: testbed.request_echo(SERVICES[0], timeout_s=REFUSAL_TIMEOUT_S))


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("has_condition", BrokenPromiseError, "the host check reads no other condition")
def test_transparent_proxy_with_a_further_condition_is_reported(testbed, has_condition):
    rule = f"ip saddr {CLIENT_ADDRESSES[0]} tcp dport {SERVICE_PORT} {'ip ttl > 1' * has_condition}"
    replace_ruleset(testbed, make_chain(f"{rule} tproxy ip to :{PROXY_PORT}", "prerouting", -150))
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    wait_until(lambda: testbed.node.is_ready() or "TPROXY" in testbed.get_problems())
    check_promise(not testbed.node.is_ready(), "the rule is not reported")


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("rules, is_proxied", [
    ("fib daddr type local accept; jump proxy", False), ("iifname unused0 jump proxy", False),
    ("counter", False), ("iif lo accept; socket transparent 1 accept; jump proxy", True),
    (f"ip daddr vmap {{ {SERVICE_ADDRESSES[0]} : accept }}; jump proxy", False),
    (f"tcp dport vmap {{ 22 : accept, {SERVICE_PORT} : jump proxy }}", True),
    ("tcp dport vmap { 20-22 : accept, 25 : drop }; jump proxy", True),
    (f"ip saddr {BANNED_ADDRESSES[0]}/27 drop; jump proxy", False),
    ("ip saddr 240.1.0.0/16 drop; ip daddr vmap { 240.2.0.1 : accept }; jump proxy", True)])
def test_transparent_proxy_counts_only_if_clients_reach_its_rule(testbed, rules, is_proxied):
    ports = f"{{ 22, {SERVICE_PORT} }}" if is_proxied else SERVICE_PORT
    proxy = f"ip saddr {BANNED_ADDRESSES[0]} tcp dport {ports} tproxy ip to :{PROXY_PORT}"
    replace_ruleset(testbed, f"chain proxy {{ {proxy}; }}\n" + make_chain(rules, "prerouting", -150))
    testbed.start_application()
    testbed.start_syntick(may_be_unready=is_proxied)
    wait_until(lambda: ("TPROXY" in testbed.get_problems()) == is_proxied)


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("match, ports", [
    (f"ip daddr {SERVICE_ADDRESSES[0]} accept", f"{{ 80, {SERVICE_PORT} }}"),
    (f"ip daddr vmap {{ {SERVICE_ADDRESSES[0]} : accept }}", f"{{ 80, {SERVICE_PORT} }}"),
    ("fib daddr type vmap { local : accept }", f"1-{SERVICE_PORT}"),
    pytest.param("fib daddr type vmap { local : accept }", SERVICE_PORT, marks=pytest.mark.xfail(
        strict=True, raises=BrokenPromiseError, reason="the host check cannot read this verdict map"))],
    ids=["control", "verdict_map", "unread_map_and_interval", "unread_map_and_port"])
def test_server_is_ready_if_no_client_reaches_a_tproxy_rule(testbed, match, ports):
    rule = f"ip saddr 240.1.0.0/16 tcp dport {ports} tproxy ip to :3129"
    with run_service(testbed):
        replace_ruleset(testbed, make_chain(f"{match}; {rule}", "prerouting"))
        time.sleep(3)  # the server follows a change of the host within this time
        check_promise(not testbed.get_problems(), testbed.get_problems())


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="the host check follows one base chain")
@pytest.mark.parametrize("mode", ["always"])
def test_server_is_ready_if_another_chain_drops_the_proxied_sources(testbed):
    match = f"ip saddr {BANNED_ADDRESSES[0]} tcp dport {SERVICE_PORT}"
    replace_ruleset(testbed, make_chain(f"{match} drop", "prerouting", -300) +
                    make_chain(f"{match} tproxy ip to :{PROXY_PORT}", "prerouting", -150))
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    wait_until(lambda: testbed.node.is_ready() or "TPROXY" in testbed.get_problems())
    check_promise(testbed.node.is_ready(), testbed.get_problems())


def delete_opening_table(testbed):
    """As a firewall's reload while the process is down. Later cookie connections have reversed entries."""
    testbed.node.stop(signal.SIGKILL)
    load_ruleset(testbed.server, "delete table ip syntick_opening; delete table ip6 syntick_opening")


def connect_with_clashing_port(testbed, is_reversed=False):
    """Return a cookie connection whose source port NAT has changed."""
    second_services = start_two_redirected_services(testbed)
    if is_reversed:
        delete_opening_table(testbed)
    for port in itertools.count(20000):  # the filter passes SYNs while a busy machine delays its heartbeat
        check_echo(testbed.connect(SERVICES[0], port))
        client = testbed.connect(second_services[SERVICES[0]], port)
        is_cookie = has_cookie(client)
        check_echo(client)
        if is_cookie:
            return client


@pytest.mark.parametrize("mode", [FILTER])
def test_detach_waits_for_a_connection_with_a_translated_port(testbed):
    arguments = ("server", "detach", "--interface", INTERFACE, "--drain-time-s=1")
    client = connect_with_clashing_port(testbed, is_reversed=True)
    testbed.remove_filter()
    assert "would stall" in run_syntick(*arguments, expected_code=1).stderr
    check_echo(client)
    client.shutdown(socket.SHUT_WR)
    assert client.recv(1) == b""
    run_syntick(*arguments)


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
def test_redirected_port_serves_clients_in_their_own_zone(testbed):
    ipv4_address, ipv6_address = CLIENT_ADDRESSES
    replies = f"ip daddr {ipv4_address} ct zone set 9; ip6 daddr {ipv6_address} ct zone set 9"
    replace_ruleset(testbed, REDIRECT + make_chain(replies, "output", -300) +
                    make_chain(match_sources(CLIENT_ADDRESSES, "ct zone set 9"), "prerouting", -300))
    testbed.start_application(port=REDIRECT_PORT)
    testbed.start_syntick()
    serve_clients(testbed)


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


@pytest.mark.parametrize("mode", [STOCK, FILTER])
def test_ban_in_the_bridge_family_holds(testbed):
    move_server_to_bridge(testbed)
    with run_service(testbed):
        ban = make_chain(match_sources(BANNED_ADDRESSES, f"{SYN} drop"))
        load_ruleset(testbed.server, f"table bridge bans {{ {ban} }}")
        timeout_s = TIMEOUT_S if testbed.mode == "filter" else REFUSAL_TIMEOUT_S
        assert set(run_clients(lambda service, _: try_request(testbed, service, timeout_s=timeout_s))) == {
            "timeout"}


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("calls_iptables", [pytest.param(0, marks=pytest.mark.guest), 1])
def test_bridge_family_counts_each_connection_once(testbed, calls_iptables):
    move_server_to_bridge(testbed, calls_iptables)
    with run_service(testbed) as application:
        load_ruleset(testbed.server,
                     f"table bridge bans {{ counter connections {{}}; {make_chain(make_ban())} }}")
        cookie_flags = serve_clients(testbed)
        assert any(cookie_flags) and get_rule_counts(testbed)["connections"] == len(cookie_flags)
        testbed.node.stop(signal.SIGKILL)
        assert any(serve_clients(testbed))
        check_ban(testbed, application)


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("calls_iptables", BrokenPromiseError, "br_netfilter shows PREROUTING the real SYN too")
def test_prerouting_counts_each_connection_once_on_a_bridge(testbed, calls_iptables):
    move_server_to_bridge(testbed, int(calls_iptables))
    with run_service(testbed, RULESETS["raw"]):
        cookie_flags = serve_clients(testbed, size=100)
        count = get_rule_counts(testbed)["connections"]
    assert all(cookie_flags) and count >= len(cookie_flags)
    check_promise(count < 2 * len(cookie_flags), f"{count=} for {len(cookie_flags)} connections")


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("nat", ["", pytest.param(MASQUERADE, marks=pytest.mark.guest)], ids=["plain", "nat"])
@parametrize_trigger("uses_linux_cookies", BrokenPromiseError, "a SYN-ACK does not prove an acceptance")
def test_rules_count_each_connection_once_without_the_process(testbed, nat, uses_linux_cookies):
    def read_greeting(service, _):
        assert receive_exactly(connect(testbed, service), len(GREETING)) == GREETING

    testbed.server.set_sysctl("net.ipv4.tcp_syncookies", 2 if uses_linux_cookies else 1)
    with run_service(testbed, RULESETS["stateful"] + nat, "greeting"):
        testbed.node.stop(signal.SIGKILL)
        client_count = len(run_clients(read_greeting))
        assert get_rule_counts(testbed) == {"connections": client_count, "strays": 0}
        load_ruleset(testbed.server, "add table inet other")
        run_clients(read_greeting)
        counts = get_rule_counts(testbed)
        assert counts["strays"] == 0 and counts["connections"] <= 3 * client_count
        check_promise(counts["connections"] == 2 * client_count, f"{counts=}, {client_count=}")


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("nat", ["", MASQUERADE], ids=["plain", "nat"])
@pytest.mark.parametrize("name", ["new_state", "stateful", "zone", "zone_of_interface"])
def test_changed_rules_hold_without_the_process(testbed, name, nat):
    with run_service(testbed, DROP_INVALID + nat) as application:
        testbed.node.stop(signal.SIGKILL)
        load_ruleset(testbed.server, f"table inet host {{ {RULESETS[name]} }}")
        cookie_flags = serve_clients(testbed)
        assert all(cookie_flags)
        assert get_rule_counts(testbed) == {"connections": len(cookie_flags), "strays": 0}
        check_ban(testbed, application)


IS_RESET = pytest.mark.xfail(strict=True, raises=ConnectionError,
                             reason="it may be a session with an unknown entry")


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("is_redirected, trigger", [
    (True, "dnat"), (True, "tproxy"), (False, "notrack"), (False, "ct_notrack"),
    *(pytest.param(True, trigger, marks=IS_RESET) for trigger in ("zone", "legacy", "no_process")),
    *(pytest.param(False, trigger, marks=IS_RESET) for trigger in ("zone", "ct_zone", "no_process"))])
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
@pytest.mark.parametrize("kind", ["dnat", "tproxy", pytest.param("legacy", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="such a rule may divert some sources"))])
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


def check_readiness_promise(testbed, **options):
    """Start the server and the filter. Unless the server reports a problem, it must serve a cookie client."""
    testbed.start_syntick(may_be_unready=True, **options)
    wait_until(lambda: testbed.node.is_ready() or SERVICE_ADDRESSES[0] in testbed.get_problems())
    if testbed.node.is_ready():
        wait_until(lambda: testbed.request_echo(SERVICES[0], timeout_s=3), "a cookie connection")


@pytest.mark.parametrize("mode", [FILTER])
def test_allow_list_hides_no_transparent_proxy(testbed):
    testbed.start_application()
    add_transparent_proxy(testbed)
    other_sources = [f"!= {address}" for address in CLIENT_ADDRESSES]
    add_chain(testbed, "allow", "prerouting", match_sources(other_sources, f"tcp dport {SERVICE_PORT} drop"),
              -150)
    check_readiness_promise(testbed)


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("refuses_self_test", BrokenPromiseError, "a refused self-test counts as a pass")
def test_allow_list_hides_no_rule_that_rewrites_the_port(testbed, refuses_self_test):
    testbed.start_application()
    rewrite_port_without_conntrack(testbed)
    if refuses_self_test:
        other_sources = [f"!= {address}" for address in CLIENT_ADDRESSES]
        add_chain(testbed, "allow", "prerouting",
                  match_sources(other_sources, f"tcp dport {SERVICE_PORT} drop"), -320)
    testbed.node = testbed.start_server(wait_for_ready=False)
    wait_until(lambda: testbed.node.is_ready() or "rewrites the destination" in testbed.get_problems())
    if testbed.node.is_ready():
        try:
            wait_until(lambda: testbed.request_echo(SERVICES[0], timeout_s=2), "a cookie connection")
        except (ConnectionError, TimeoutError) as error:
            raise BrokenPromiseError("the ready server did not serve a client") from error


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("other_ports", ["", "22", "22-25"])
def test_published_port_at_the_end_of_a_long_range_is_found(testbed, other_ports):
    first_port = SERVICE_PORT - 64
    testbed.start_application(port=first_port)
    flush_rules = publish_container_port(testbed)
    if other_ports:
        flush_rules()
        match = f"dport {{ {other_ports}, {SERVICE_PORT} }}"
        load_ruleset(testbed.server, PUBLISHED_PORT.replace(f"dport {SERVICE_PORT}", match))
    ranges = [f"{service.rpartition(':')[0]}:{first_port}-{SERVICE_PORT}" for service in SERVICES]
    check_readiness_promise(testbed, services=ranges)


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("ports, is_proxied", [
    ("@single", True), ("@intervals", True), (f"22-{SERVICE_PORT}", True), (f"22-{SERVICE_PORT - 1}", False),
    (f"{{ 22-{SERVICE_PORT - 1}, {SERVICE_PORT + 1}-65535 }}", False)])
def test_transparent_proxy_is_found_by_a_set_or_interval_of_ports(testbed, ports, is_proxied):
    sets = (f"set single {{ type inet_service; elements = {{ 22, {SERVICE_PORT} }}; }}\n"
            "set intervals { type inet_service; flags interval; "
            f"elements = {{ 22, {SERVICE_PORT - 1}-65535 }}; }}\n")
    proxy = f"ip saddr {BANNED_ADDRESSES[0]} tcp dport {ports} tproxy ip to :{PROXY_PORT}"
    replace_ruleset(testbed, sets + make_chain(proxy, "prerouting", -150))
    testbed.start_application()
    testbed.start_syntick(may_be_unready=is_proxied)
    wait_until(lambda: ("TPROXY" in testbed.get_problems()) == is_proxied)


CLIENT_ZONE = make_zone("ip saddr %s ct zone set 9; ip6 saddr %s" % CLIENT_ADDRESSES,
                        "ip daddr %s ct zone set 9; ip6 daddr %s" % CLIENT_ADDRESSES, "ct zone set 9")


@pytest.mark.parametrize("mode", ["auto"])
def test_redirected_session_in_its_own_zone_outlives_a_start(testbed):
    replace_ruleset(testbed, REDIRECT + CLIENT_ZONE)
    for port in (SERVICE_PORT, REDIRECT_PORT):
        testbed.start_application(port=port)
    clients = [testbed.connect(service, timeout_s=30) for service in SERVICES]
    for client in clients:
        check_echo(client)
    testbed.start_syntick()
    for client in clients:
        check_echo(client)


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("nat", [MASQUERADE, REDIRECT, REDIRECT + RULESETS["stateful"]],
                         ids=["masquerade", "redirect", "strict_redirect"])
def test_cookie_client_in_its_own_zone_is_served_beside_nat(testbed, nat):
    with run_service(testbed, nat + CLIENT_ZONE, port=REDIRECT_PORT):
        assert all(serve_clients(testbed, 5))


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("nat", [MASQUERADE, REDIRECT], ids=["masquerade", "redirect"])
def test_cookie_client_is_served_with_untracked_loopback_and_strict_rules(testbed, nat):
    raw = make_chain(f"iif lo notrack; iif {INTERFACE} fib saddr type local drop", "prerouting", -300)
    strict = make_chain(f"ct state invalid drop; ct state new {NOT_SYN} drop")
    with run_service(testbed, nat + raw + strict, port=REDIRECT_PORT):
        assert all(serve_clients(testbed))


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="conntrack misses the self-test")
@pytest.mark.parametrize("mode", ["always"])
def test_server_is_ready_with_untracked_loopback_beside_nat(testbed):
    raw = make_chain(f"iif lo notrack; iif {INTERFACE} fib saddr type local drop", "prerouting", -300)
    replace_ruleset(testbed, MASQUERADE + raw)
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    wait_until(lambda: testbed.node.is_ready() or "conntrack missed" in testbed.get_problems())
    check_promise(testbed.node.is_ready(), testbed.get_problems())


@pytest.mark.parametrize("mode", ["always"])
def test_time_wait_tuple_is_reused_at_once_with_new_rules_and_no_process(testbed):
    def request_until_close(service, port):
        peer_count = len(application.peers)
        with connect(testbed, service, port) as client:
            wait_until(lambda: len(application.peers) > peer_count, "a connection without a retransmission")
            check_echo(client)
            assert client.recv(1) == b""
        wait_until(lambda: testbed.server.run_command("ss", "-Htn", "state", "time-wait", f"dport = :{port}"))

    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", 0)
    with run_service(testbed, kind="echo-once") as application:
        testbed.node.stop(signal.SIGKILL)
        replace_ruleset(testbed, RULESETS["stateful"])
        for port, service in list(enumerate(SERVICES, 20000)) * 2:
            request_until_close(service, port)


def move_server_to_macvlan(testbed):
    """After move_server_to_bridge()."""
    testbed.server.run_ip(f"link delete {INTERFACE}",
                          f"link add {INTERFACE} link port0 address 02:00:00:00:00:99 up type macvlan")
    testbed.gateway.run_ip(f"address flush dev {INTERFACE}")
    testbed.configure_addresses(INTERFACE)


@pytest.mark.parametrize("mode", ["always"])
def test_server_is_not_ready_while_a_lower_device_has_a_rule_for_syns(testbed):
    def load_rules(rules, devices="port0", flags=""):
        ingress = make_chain(rules, f"ingress devices = {{ {devices} }}")
        load_ruleset(testbed.server,
                     f"flush ruleset; table netdev host {{ {flags} chain bans {{ {ban}; }}\n{ingress} }}")

    ban = f"ip saddr {BANNED_ADDRESSES[0]} {SYN} drop"
    harmless_rules = (f"ip saddr {BANNED_ADDRESSES[0]} drop; tcp flags & (fin|syn) == fin|syn drop; "
                      "tcp flags syn counter; tcp dport 22 tcp flags syn drop; "
                      f"tcp option maxseg size 1-535 drop; tcp dport != {SERVICE_PORT} tcp flags syn drop; "
                      "ip daddr 240.1.0.0/24 tcp flags syn drop; ip ttl 1 tcp flags syn drop; "
                      "tcp dport 22 jump bans")
    move_server_to_bridge(testbed, calls_iptables=0)
    move_server_to_macvlan(testbed)
    testbed.start_application()
    testbed.start_syntick()
    for rules, repair in ((ban, (ban, f"port0, {INTERFACE}")), ("jump bans", (harmless_rules,)),
                          (ban, (f"tcp dport {SERVICE_PORT} accept; {ban}",)), (ban, (ban, "lo")),
                          (ban, (ban, "port0", "flags dormant;"))):
        load_rules(rules)
        wait_until(lambda: "move that chain" in testbed.get_problems())
        assert not testbed.node.is_ready()
        assert testbed.request_echo(SERVICES[0])
        load_rules(*repair)
        testbed.node.wait_until_ready()


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("is_by_option", BrokenPromiseError, "the host check reads no rule on a TCP option")
def test_ban_by_mss_on_a_lower_device_is_reported(testbed, is_by_option):
    condition = "tcp option maxseg size 1-900" if is_by_option else SYN
    move_server_to_bridge(testbed, calls_iptables=0)
    move_server_to_macvlan(testbed)
    replace_ruleset(testbed, make_chain(f"{condition} drop", "ingress device port0"))
    testbed.start_application()
    testbed.start_syntick(may_be_unready=True)
    if is_by_option:
        time.sleep(3)  # the server follows a change of the host within this time
    else:
        wait_until(testbed.get_problems)
    check_promise("move that chain" in testbed.get_problems(), "the ban is not reported")


@pytest.mark.parametrize("mode", [FILTER])
@parametrize_trigger("is_macvlan", AssertionError, "the reconstructed SYN starts above the lower device")
def test_ingress_ban_of_a_lower_device_holds(testbed, is_macvlan):
    move_server_to_bridge(testbed)
    if is_macvlan:
        move_server_to_macvlan(testbed)
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    replace_ruleset(testbed, make_chain(make_ban(), "ingress device port0"))
    testbed.start_application()
    testbed.start_syntick(may_be_unready=is_macvlan)
    wait_until(lambda: testbed.request_echo(SERVICES[0]), "a cookie connection")
    assert try_request(testbed, SERVICES[0], timeout_s=TIMEOUT_S) == "timeout"


BRIDGE_PORT_BATCHES = {
    "ip": "link set port0 type bridge_slave learning off\nlink set port0 type bridge_slave fdb_flush\n",
    "tc": "qdisc add dev port0 clsact\nfilter add dev port0 ingress u32 match u32 0 0 flowid :1\n",
    "bridge": "".join(f"fdb add 02:aa:00:00:{index >> 8:02x}:{index & 255:02x} dev port0 master dynamic\n"
                      for index in range(2100)),
}


@pytest.mark.parametrize("mode", ["always", FILTER])
@pytest.mark.parametrize("program", BRIDGE_PORT_BATCHES, ids=["no_learning", "classifier", "many_addresses"])
def test_bridge_rules_hang_no_cookie_client(testbed, tmp_path, program):
    move_server_to_bridge(testbed, calls_iptables=0)
    (tmp_path / "batch").write_text(BRIDGE_PORT_BATCHES[program])
    with run_service(testbed):
        testbed.request_echo(SERVICES[0])
        testbed.server.run_command(program, "-batch", tmp_path / "batch")
        load_ruleset(testbed.server, f"table bridge rules {{ {make_chain('counter')} }}")
        assert all(run_clients(testbed.request_echo))


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("is_hub", [False, True], ids=["learning", "hub"])
def test_ingress_chain_of_a_bridge_port_hangs_no_cookie_client(testbed, is_hub):
    move_server_to_bridge(testbed, calls_iptables=0)
    if is_hub:
        testbed.server.run_ip(f"link set {INTERFACE} type bridge ageing_time 0 fdb_flush")
    with run_service(testbed):
        testbed.request_echo(SERVICES[0])
        load_ruleset(testbed.server, "table netdev rules { chain ingress { "
                                     "type filter hook ingress device port0 priority 0; counter; }; }")
        time.sleep(3)  # the server follows a change of the host within this time
        check_echo(testbed.connect(SERVICES[0], timeout_s=3))


def add_older_bridge_port(testbed, is_hub):
    """After move_server_to_bridge(). No client is behind the new port, guest0."""
    testbed.server.run_ip(f"link add guest0 up master {INTERFACE} type veth peer name guest1",
                          "link set guest1 up", "link set port0 nomaster",
                          f"link set port0 master {INTERFACE}")
    wait_for_bridge(testbed)
    if is_hub:
        testbed.server.run_ip(f"link set {INTERFACE} type bridge ageing_time 0 fdb_flush")


@pytest.mark.parametrize("mode", ["always"])
def test_ban_of_another_port_of_a_hub_hangs_no_cookie_client(testbed):
    move_server_to_bridge(testbed)
    add_older_bridge_port(testbed, is_hub=True)
    rule = "-A INPUT -p tcp --syn -m physdev --physdev-in guest0 -j DROP"
    testbed.server.run_command("iptables-nft", *rule.split())
    testbed.start_application()
    testbed.start_syntick()
    assert testbed.request_echo(SERVICES[0])


PORT_LOSS = pytest.mark.xfail(strict=True, raises=BrokenPromiseError,
                              reason="the completion has no bridge port")


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("layout, is_stateful", [
    ("learning", True), ("no_learning", True), ("hub", True),
    pytest.param("learning", False, marks=PORT_LOSS)])
def test_allow_list_by_bridge_port_serves_cookie_clients(testbed, layout, is_stateful):
    move_server_to_bridge(testbed)
    add_older_bridge_port(testbed, is_hub=layout == "hub")
    if layout == "no_learning":
        testbed.server.run_ip(*BRIDGE_PORT_BATCHES["ip"].splitlines())
    rules = ["-m conntrack --ctstate ESTABLISHED -j ACCEPT"] * is_stateful + [
        "-m physdev --physdev-in port0 -j ACCEPT", f"-s {CLIENT_ADDRESSES[0]} -p tcp -j DROP"]
    for rule in rules:
        testbed.server.run_command("iptables-nft", "-A", "INPUT", *rule.split())
    testbed.start_application("greeting")
    testbed.start_syntick()
    timeout_s = TIMEOUT_S if is_stateful else 2  # an expected failure need not wait
    try:
        assert receive_exactly(testbed.connect(SERVICES[0], timeout_s=timeout_s), len(GREETING)) == GREETING
    except TimeoutError as error:
        raise BrokenPromiseError("the allowed client hangs") from error


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("is_hub, calls_iptables", [
    (False, 0), (True, 1), pytest.param(True, 0, marks=pytest.mark.xfail(
        strict=True, raises=BrokenPromiseError, reason="only br_netfilter tells a completion's port"))])
def test_ban_of_the_newer_bridge_port_holds(testbed, is_hub, calls_iptables):
    move_server_to_bridge(testbed, calls_iptables)
    add_older_bridge_port(testbed, is_hub)
    with run_service(testbed, PORT_BAN):
        wait_until(lambda: testbed.request_echo(SERVICES[0]), "a cookie connection")
        check_promise(try_request(testbed, SERVICES[0]) == "timeout", "the banned client is served")


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("is_on_port", BrokenPromiseError, "the completion loses the port's `notrack`")
def test_untracked_service_on_a_bridge_serves_cookie_clients(testbed, is_on_port):
    move_server_to_bridge(testbed, calls_iptables=0)
    ruleset = (make_chain(f"tcp dport {SERVICE_PORT} notrack",
                          "ingress device port0" if is_on_port else "prerouting", -300) +
               make_chain(f"ct state untracked accept; ip saddr {CLIENT_ADDRESSES[0]} "
                          "meta l4proto tcp reject with tcp reset"))
    with run_service(testbed, ruleset):
        result = try_request(testbed, SERVICES[0], CLIENT_ADDRESSES, TIMEOUT_S)
        check_promise(result == "served", result)


PORT_BAN = make_chain(make_ban(), "ingress device port0")


@pytest.mark.parametrize("mode", ["always", FILTER])
@pytest.mark.parametrize("is_hub", [False, True], ids=["learning", "hub"])
def test_ingress_chain_of_a_bridge_port_sees_each_connection_once(testbed, is_hub):
    move_server_to_bridge(testbed, calls_iptables=0)
    if is_hub:
        testbed.server.run_ip(f"link set {INTERFACE} type bridge ageing_time 0 fdb_flush")
    with run_service(testbed, PORT_BAN) as application:
        cookie_flags = serve_clients(testbed)
        assert any(cookie_flags) and get_rule_counts(testbed)["connections"] == len(cookie_flags)
        check_ban(testbed, application)


@pytest.mark.parametrize("mode", [STOCK, "always", FILTER])
@pytest.mark.parametrize("is_hub", [False, True], ids=["learning", "hub"])
def test_ban_by_bridge_port_holds(testbed, is_hub):
    move_server_to_bridge(testbed)
    if is_hub:
        add_older_bridge_port(testbed, is_hub)
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    rule = f"-A INPUT -s {BANNED_ADDRESSES[0]} -p tcp --syn -m physdev --physdev-in port0 -j DROP"
    testbed.server.run_command("iptables-nft", *rule.split())
    testbed.start_application()
    testbed.start_syntick()
    assert any(serve_clients(testbed)) == (testbed.mode != "stock")
    assert try_request(testbed, SERVICES[0]) == "timeout"


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("is_by_physdev", BrokenPromiseError, "the rule's RST leaves on the port unobserved")
def test_rule_resets_a_cookie_client_behind_bridge_netfilter(testbed, is_by_physdev):
    move_server_to_bridge(testbed)
    testbed.server.set_sysctl("net.ipv6.conf.port0.disable_ipv6", 1)  # the server observes a route's device
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    match = "-m physdev --physdev-in port0" * is_by_physdev
    rule = f"-A INPUT -s {BANNED_ADDRESSES[0]} -p tcp --syn {match} -j REJECT --reject-with tcp-reset"
    testbed.server.run_command("iptables-nft", *rule.split())
    testbed.start_application()
    testbed.start_syntick()
    result = try_request(testbed, SERVICES[0], timeout_s=2 if is_by_physdev else TIMEOUT_S)
    assert result != "served"
    check_promise(result == "refused", result)


@pytest.mark.parametrize("mode", ["always"])
@parametrize_trigger("is_first", BrokenPromiseError, "only the process finds a port's first rule")
def test_ban_by_bridge_port_holds_if_added_without_the_process(testbed, is_first):
    move_server_to_bridge(testbed)
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    if not is_first:
        testbed.server.run_command("iptables-nft", *"-A INPUT -m physdev --physdev-in guest0".split())
    testbed.start_application()
    testbed.start_syntick()
    testbed.node.stop(signal.SIGKILL)
    rule = f"-A INPUT -s {BANNED_ADDRESSES[0]} -p tcp --syn -m physdev --physdev-in port0 -j DROP"
    testbed.server.run_command("iptables-nft", *rule.split())
    check_promise(try_request(testbed, SERVICES[0]) == "timeout", "the banned client is served")


def shape_bridge_port(testbed):
    """After move_server_to_bridge()."""
    testbed.server.run_ip("link add shaper0 up type ifb")
    redirect = "filter add dev port0 ingress u32 match u32 0 0 action mirred egress redirect dev shaper0"
    for command in ("qdisc add dev port0 ingress", redirect):
        testbed.server.run_command("tc", *command.split())


@pytest.mark.parametrize("mode, is_by_physdev, has_new_rules", [
    ("always", True, False), ("filter", True, False), ("filter", False, False),
    pytest.param("always", True, True, marks=pytest.mark.xfail(
        strict=True, raises=TimeoutError, reason="the listener answers the delayed SYN unobserved"))])
def test_shaped_bridge_port_hangs_no_client_without_the_process(testbed, is_by_physdev, has_new_rules):
    def read_greeting(service, _):
        assert receive_exactly(connect(testbed, service), len(GREETING)) == GREETING

    move_server_to_bridge(testbed, calls_iptables=int(is_by_physdev))
    shape_bridge_port(testbed)
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    if is_by_physdev:
        rule = f"-A INPUT -s {BANNED_ADDRESSES[0]} -p tcp --syn -m physdev --physdev-in port0 -j DROP"
        testbed.server.run_command("iptables-nft", *rule.split())
    else:
        load_ruleset(testbed.server,
                     f"table bridge bans {{ counter connections {{}}; {make_chain(make_ban())} }}")
    application = testbed.start_application("greeting")
    testbed.start_syntick()
    testbed.node.stop(signal.SIGKILL)
    if has_new_rules:
        load_ruleset(testbed.server, "add table inet other")
        with connect(testbed, SERVICES[0], timeout_s=2) as client:  # an expected failure need not wait
            client.recv(1)
        return
    client_count = len(run_clients(read_greeting))
    assert try_request(testbed, SERVICES[0]) == "timeout"
    assert len(application.peers) == client_count


SHAPER_DELAY = pytest.mark.xfail(strict=True, raises=BrokenPromiseError,
                                 reason="the shaper delays the reconstructed SYN")


@pytest.mark.parametrize("mode, device, physdev_chain", [
    ("always", "port0", ""), ("filter", "lo", ""), ("always", "lo", "FORWARD"),
    pytest.param("filter", "port0", "", marks=SHAPER_DELAY),
    pytest.param("always", "lo", "INPUT", marks=SHAPER_DELAY)])
def test_shaped_bridge_port_delays_no_cookie_client(testbed, device, physdev_chain):
    def read_greeting(service, _):
        assert receive_exactly(connect(testbed, service), len(GREETING)) == GREETING

    move_server_to_bridge(testbed, calls_iptables=0)
    shape_bridge_port(testbed)
    with run_service(testbed, make_chain(make_ban(), f"ingress device {device}"), "greeting"):
        if physdev_chain:
            rule = f"-A {physdev_chain} -m physdev --physdev-in guest0 -j ACCEPT"
            testbed.server.run_command("iptables-nft", *rule.split())
            time.sleep(3)  # the server follows a change of the host within this time
        run_clients(read_greeting)
        counts = testbed.node.get_counters()["steering"]
        assert counts["syn_submitted"] > 0
        check_promise(counts["firewall_dropped"] == 0, f"a SYN came late: {counts=}")


@pytest.mark.parametrize("mode", [FILTER])
@pytest.mark.parametrize("has_rfc1337, nat, process_signal", [
    (False, "", signal.SIGCONT), (True, "", signal.SIGCONT), (True, MASQUERADE, signal.SIGSTOP),
    pytest.param(True, "", signal.SIGKILL, marks=pytest.mark.xfail(
        strict=True, raises=BrokenPromiseError, reason="the rules see the SYN that removes the socket"))],
    ids=["control", "rfc1337", "paused_with_nat", "no_process"])
def test_rules_count_a_connection_on_a_time_wait_tuple_once(testbed, has_rfc1337, nat, process_signal):
    def request_until_close(service):
        with connect(testbed, service, FIRST_CLIENT_PORT) as client:
            check_echo(client)
            assert client.recv(1) == b""
        wait_until(lambda: testbed.server.run_command(
            "ss", "-Htn", "state", "time-wait", "src", service, f"dport = :{FIRST_CLIENT_PORT}"))

    testbed.server.set_sysctl("net.ipv4.tcp_rfc1337", int(has_rfc1337))
    with run_service(testbed, RULESETS["stateful"] + nat, "echo-once"):
        if process_signal == signal.SIGKILL:
            testbed.node.stop(signal.SIGKILL)
        else:
            testbed.node.process.send_signal(process_signal)
        try:
            for service in list(SERVICES) * 2:
                request_until_close(service)
        finally:
            testbed.node.process.send_signal(signal.SIGCONT)
        counts = get_rule_counts(testbed)
        check_promise(counts == {"connections": 2 * len(SERVICES), "strays": 0}, f"{counts=}")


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

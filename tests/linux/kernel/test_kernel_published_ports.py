"""A container's published port behind a filter, with a server on the host and one in the container."""

import contextlib
import functools
import ipaddress
import itertools
import re
import signal
import socket
import time

import pytest

from firewalls import BANNED_ADDRESSES
from harness.admin import parse_endpoint
from harness.errors import LabError
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES
from support.filter_tier import FilterTier
from support.foreign_programs import TCX_EGRESS, list_tcx_programs
from support.host_features import add_conntrack_zone, move_server_to_bridge, set_bridge_netfilter
from support.kernel_host import (INTERFACE, SELF_TEST_ADDRESSES, SERVICES, check_echo, get_family,
                                 receive_exactly)
from support.known_issues import BrokenPromiseError
from support.linux_clients import FIRST_CLIENT_PORT, RESET_ON_CLOSE, close_silently, has_cookie, run_clients
from support.packet_relay import DROP
from support.processes import run_syntick
from support.routed_host import (CLIENT_ADDRESSES, CONTAINER_PORT, CONTAINER_SERVICES, CONTAINER_SUBNET,
                                 PUBLISHED_PORT, get_subnet_addresses, load_ruleset)
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_firewall import try_request
from test_kernel_netfilter import flush_conntrack, make_early_loss_rule, queue_client_packets

pytestmark = [pytest.mark.root, pytest.mark.slow]

SYN = "tcp flags syn / syn,ack"
REQUIRE_SYN = "ct state new tcp flags & (syn | ack) != syn drop"


@pytest.fixture
def mode():
    return "filter"


def start_container_server(testbed, container, **options):
    with container.enter():
        return testbed.start_server(*(f"--public-address={service}" for service in SERVICES),
                                    services=CONTAINER_SERVICES, **options)


def publish_port(testbed, has_subnet=True, problem="NAT forwards", kind="echo"):
    """The filter is not yet inserted. The host's server reports `problem`, or is ready if that is None."""
    testbed.container = testbed.create_container()
    if not has_subnet:
        testbed.server.run_ip("route flush dev containers", "route delete 2001:db8:9::/64", *(
            f"route add {address} dev containers" for address in get_subnet_addresses(CONTAINER_SUBNET)))
    load_ruleset(testbed.server, PUBLISHED_PORT)
    testbed.application = testbed.start_application(kind, port=CONTAINER_PORT, namespace=testbed.container)
    testbed.node = testbed.start_server(wait_for_ready=problem is None)
    testbed.container_node = start_container_server(testbed, testbed.container)
    if problem:
        wait_until(lambda: testbed.get_problems().count(problem) == len(SERVICES), "the host's self-test")
    testbed.start_filter()
    return testbed


@pytest.fixture
def testbed(create_testbed):
    return publish_port(create_testbed())


def add_forward_rules(testbed, *rules):
    load_ruleset(testbed.server, "table inet firewall { chain transit { type filter hook forward priority 0; "
                                 f"{'; '.join(rules)}; }}; }}")


def count_packets(namespace, table):
    return int(re.search(r"packets (\d+)", namespace.run_command("nft", "list", "table", "inet", table))[1])


def open_session(testbed, service, port=0):
    client = testbed.connect(service, port)
    check_echo(client)
    return client


def list_entry_states(testbed):
    entries = map(str.split, testbed.server.run_command("cat", "/proc/net/nf_conntrack").splitlines())
    return [fields[5] for fields in entries
            if fields[2] == "tcp" and str(ipaddress.ip_address(fields[6][4:])) in CLIENT_ADDRESSES]


def abort_session(testbed, service, port):
    with open_session(testbed, service, port) as client:
        client.setsockopt(*RESET_ON_CLOSE)


def test_session_on_the_port_of_an_aborted_one_outlasts_the_old_entry(testbed):
    testbed.insert_filter()
    run_clients(lambda service, port: abort_session(testbed, service, port))
    clients = run_clients(lambda service, port: open_session(testbed, service, port))
    assert list_entry_states(testbed) == ["ESTABLISHED"] * len(clients)


def test_port_of_a_connection_from_before_the_insertion_can_be_reused(testbed):
    run_clients(lambda service, port: abort_session(testbed, service, port))
    testbed.insert_filter()
    testbed.check_issuer(run_clients(testbed.request_echo))


@pytest.mark.parametrize("is_port_reused", [False, True], ids=["fin", "data_on_a_reused_port"])
def test_segment_that_overtakes_its_completion_draws_no_reset(create_testbed, is_port_reused):
    def request_echo(service, port):
        client = testbed.connect(service, port)
        is_cookie, message = has_cookie(client), bytes(3000 if is_port_reused else 100)
        client.sendall(message)
        if not is_port_reused:
            client.shutdown(socket.SHUT_WR)
        assert receive_exactly(client, len(message)) == message
        return is_cookie

    testbed = publish_port(create_testbed(round_trip_s=0))
    if is_port_reused:
        run_clients(functools.partial(abort_session, testbed))
        wait_until(lambda: "ESTABLISHED" not in list_entry_states(testbed), "the clients' RSTs")
    testbed.insert_filter()
    testbed.relay.rule = make_early_loss_rule()
    testbed.check_issuer(run_clients(request_echo))


def test_fin_of_a_session_that_the_host_has_forgotten_draws_a_reset(testbed):
    def close_session(client):
        client.shutdown(socket.SHUT_WR)
        with pytest.raises(ConnectionResetError):
            client.recv(1)

    clients = [open_session(testbed, service) for service in SERVICES]
    for client in clients:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)  # a later ACK would restore the entry
    flush_conntrack(testbed.server)
    for client in clients:
        close_session(client)


def check_refusal(testbed, service, port):
    with pytest.raises(ConnectionError):
        open_session(testbed, service, port)


@pytest.mark.parametrize("is_process_running", [True, False])
def test_rules_of_the_host_reject_a_syn(testbed, is_process_running):
    testbed.insert_filter()
    if not is_process_running:
        testbed.node.stop(signal.SIGKILL)
    run_clients(lambda service, _: testbed.request_echo(service))
    testbed.application.peers.clear()
    add_forward_rules(testbed, f"{SYN} reject with tcp reset")
    run_clients(lambda service, port: check_refusal(testbed, service, port))
    assert not testbed.application.peers


def test_rules_of_a_host_without_a_server_reject_a_syn(testbed):
    run_syntick("server", "detach", "--interface", INTERFACE, "--force")
    testbed.insert_filter()
    add_forward_rules(testbed, f"{SYN} reject with tcp reset")
    run_clients(lambda service, _: check_refusal(testbed, service, 0), 50)
    assert not testbed.application.peers


def wait_for_missing_host_server(testbed):
    with testbed.container.enter():
        wait_until(lambda: str(testbed.container_node.get_status()["problems"]).count(
            "run `syntick server --service") == len(SERVICES), "the container's problems")
        assert not testbed.container_node.is_ready()


def test_container_is_ready_only_while_its_host_has_a_server(testbed):
    run_syntick("server", "detach", "--interface", INTERFACE, "--force")
    wait_for_missing_host_server(testbed)
    assert not any(run_clients(testbed.request_echo))
    testbed.start_server(wait_for_ready=False)
    with testbed.container.enter():
        testbed.container_node.wait_until_ready()
    testbed.insert_filter()
    testbed.check_issuer(run_clients(testbed.request_echo))


@pytest.mark.parametrize("obstacle", ["br_netfilter", "zone"])
def test_container_admits_no_cookie_behind_an_unsupported_host(create_testbed, obstacle):
    testbed = create_testbed()
    move_server_to_bridge(testbed)
    publish_port(testbed)
    testbed.insert_filter()
    wait_until(lambda: testbed.request_echo(SERVICES[0]), "a cookie connection")
    testbed.application.peers.clear()
    add_forward_rules(testbed, f"{SYN} drop")
    if obstacle == "zone":
        add_conntrack_zone(testbed)
    else:
        set_bridge_netfilter(testbed, 1)
    for _ in range(2):
        assert "served" not in run_clients(lambda service, _: try_request(testbed, service, CLIENT_ADDRESSES))
        wait_for_missing_host_server(testbed)
    assert not testbed.application.peers


@pytest.mark.parametrize("mode", ["always"])
def test_neighbour_of_a_container_gets_in_by_its_cookie(testbed):
    """The host has no conntrack entry for such a client."""
    load_ruleset(testbed.server, "table inet local { chain output { type filter hook output priority raw; "
                                 "notrack; }; }")
    for endpoint in map(parse_endpoint, CONTAINER_SERVICES):
        with testbed.server.create_socket(get_family(endpoint[0])) as client:
            client.settimeout(TIMEOUT_S)
            client.connect(endpoint)
            assert has_cookie(client)
            check_echo(client)


def test_rules_of_a_host_on_a_bridge_reject_a_syn(create_testbed):
    testbed = create_testbed()
    move_server_to_bridge(testbed, calls_iptables=0)
    publish_port(testbed)
    testbed.insert_filter()
    wait_until(lambda: testbed.request_echo(SERVICES[0]), "a cookie connection")
    add_forward_rules(testbed, f"{SYN} drop")
    with pytest.raises(TimeoutError):
        check_echo(testbed.connect(SERVICES[0], timeout_s=2))


def run_drain(testbed, *flags, **options):
    with testbed.server.enter():
        return run_syntick("server", "drain", *flags, **options)


def test_drained_host_accepts_no_session(testbed):
    testbed.insert_filter()
    run_drain(testbed)
    run_clients(lambda service, port: check_refusal(testbed, service, port))
    assert not testbed.application.peers


def test_drain_counts_sessions_on_reused_ports(testbed):
    testbed.insert_filter()
    run_clients(lambda service, port: abort_session(testbed, service, port))
    clients = run_clients(lambda service, port: open_session(testbed, service, port))
    result = run_drain(testbed, "--timeout", 3, expected_code=1)
    assert f"draining {len(clients)} sessions" in result.stderr


def test_dropped_syn_is_tried_again_until_the_rules_accept_it(testbed):
    def start_connection(service, port):
        client = testbed.create_client(service, port)
        client.setblocking(False)
        client.connect_ex(parse_endpoint(service))
        return client

    testbed.insert_filter()
    add_forward_rules(testbed, f"{SYN} drop")
    clients = run_clients(start_connection)
    wait_until(lambda: testbed.node.get_counters()["steering"]["firewall_dropped"] > len(clients), "a retry")
    assert not testbed.application.peers
    testbed.server.run_command("nft", "delete table inet firewall")
    wait_until(lambda: len(testbed.application.peers) == len(clients), "the connections")
    for client in clients:
        client.settimeout(TIMEOUT_S)
        check_echo(client)


def test_rule_that_rejects_syns_ends_no_session(testbed):
    clients = run_clients(lambda service, _: open_session(testbed, service))
    testbed.insert_filter()
    clients += run_clients(lambda service, _: testbed.connect(service))
    wait_until(lambda: len(testbed.application.peers) == len(clients), "the connections")
    add_forward_rules(testbed, f"{SYN} reject with tcp reset")
    for client in clients:
        check_echo(client, 30_000)


@pytest.mark.parametrize("mode", ["filter", "always"])
def test_stateful_rules_of_the_host_see_one_syn_and_no_other_new_packet(create_testbed, mode):
    testbed = create_testbed()
    publish_port(testbed)
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_loose", 0)
    add_forward_rules(testbed, "ct state established accept",
                      f"{SYN} tcp sport 20000-20999 counter accept", "meta l4proto tcp drop")
    if mode == "filter":
        testbed.insert_filter()
    cookie_flags = run_clients(functools.partial(testbed.request_echo, size=30_000))
    testbed.check_issuer(cookie_flags)
    assert count_packets(testbed.server, "firewall") == len(cookie_flags)


@pytest.mark.parametrize("has_subnet", [True, False])
def test_rebuilt_syn_does_not_reach_the_listener(create_testbed, has_subnet):
    """Without a subnet, the host has no egress program on the container's device."""
    testbed = publish_port(create_testbed(), has_subnet)
    assert bool(list_tcx_programs(testbed.server, "containers", TCX_EGRESS)) == has_subnet
    load_ruleset(testbed.container, "table inet observer { chain input { type filter hook input priority 0; "
                                    f"{SYN} tcp sport 20000-20999 counter; }}; }}")
    testbed.insert_filter()
    cookie_flags = run_clients(testbed.request_echo)
    testbed.check_issuer(cookie_flags)
    # The container's server rebuilds one itself.
    assert len(cookie_flags) <= count_packets(testbed.container, "observer") < 2 * len(cookie_flags)


def test_port_of_a_forgotten_session_can_be_reused(testbed):
    run_clients(lambda service, port: close_silently(open_session(testbed, service, port)))
    testbed.insert_filter()
    testbed.check_issuer(run_clients(testbed.request_echo))


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_client_on_a_reused_port_waits_for_no_timer(testbed, is_forgotten):
    """Both servers are paused, and their timers with them."""
    def reuse_port(service):
        port = next(ports)
        testbed.remove_filter()
        if is_forgotten:
            close_silently(open_session(testbed, service, port))
        else:
            abort_session(testbed, service, port)
        testbed.insert_filter()
        with contextlib.ExitStack() as stack:
            for node in (testbed.node, testbed.container_node):
                node.process.send_signal(signal.SIGSTOP)
                stack.callback(node.process.send_signal, signal.SIGCONT)
            client = testbed.connect(service, port)
            is_cookie = has_cookie(client)
            wait_until(lambda: testbed.application.peers.count(client.getsockname()[:2]) == 2, "its opening")
        check_echo(client)
        return is_cookie

    ports = itertools.count(FIRST_CLIENT_PORT)
    for service in SERVICES:
        wait_until(functools.partial(reuse_port, service), "a cookie connection without a delay")


@pytest.mark.parametrize("is_strict", [False, True])
def test_port_of_a_forgotten_session_gets_a_greeting_without_the_process(create_testbed, is_strict):
    def read_greeting(service, port):
        client = testbed.connect(service, port, timeout_s=10)
        assert client.recv(100)
        check_echo(client)
        return client

    testbed = publish_port(create_testbed(), kind="greeting")
    if is_strict:
        add_forward_rules(testbed, REQUIRE_SYN)
    clients = run_clients(read_greeting)
    wait_until(lambda: "timer:(on" not in testbed.container.run_command("ss", "-Htno"))
    for client in clients:
        close_silently(client)
    testbed.insert_filter()
    testbed.node.stop(signal.SIGKILL)
    time.sleep(1.1)  # until its last heartbeat has expired
    run_clients(read_greeting)


def test_publishing_another_port_ends_no_local_session(create_testbed):
    """The sessions have sent no data, and predate conntrack."""
    testbed = create_testbed()
    testbed.create_container()
    application = testbed.start_application()
    testbed.start_syntick(services=[f"{service}-444" for service in SERVICES])
    clients = run_clients(lambda service, _: testbed.connect(service))
    wait_until(lambda: len(application.peers) == len(clients), "the connections")
    testbed.remove_filter()
    load_ruleset(testbed.server, PUBLISHED_PORT.replace("dport 443", "dport 444"))
    wait_until(lambda: testbed.get_problems().count("NAT forwards") == len(SERVICES), "the self-test")
    for client in clients:
        check_echo(client)


def test_port_of_a_forgotten_session_can_be_reused_where_a_new_connection_needs_a_syn(testbed):
    add_forward_rules(testbed, REQUIRE_SYN)
    run_clients(lambda service, port: close_silently(open_session(testbed, service, port)))
    testbed.insert_filter()
    testbed.check_issuer(run_clients(functools.partial(testbed.request_echo, timeout_s=10)))


@pytest.mark.parametrize("marked_port", ["dport", "sport"])
def test_port_of_a_forgotten_session_can_be_reused_where_packets_need_a_mark(testbed, marked_port):
    def reuse_port():
        port = next(ports)
        testbed.remove_filter()
        close_silently(open_session(testbed, SERVICES[0], port))
        testbed.insert_filter()
        return testbed.request_echo(SERVICES[0], port, 200_000,
                                    timeout_s=TIMEOUT_S if marked_port == "dport" else 4)

    ports = itertools.count(FIRST_CLIENT_PORT)
    add_forward_rules(testbed, f"{SYN} ct mark set 7",
                      f"tcp {marked_port} {CONTAINER_PORT} ct mark != 7 drop")
    wait_until(reuse_port, "a cookie connection")


def test_port_that_is_published_to_some_sources_is_served(create_testbed):
    testbed = create_testbed()
    container = testbed.create_container()
    load_ruleset(testbed.server, "table inet allow { chain early { type filter hook prerouting priority raw; "
                                 "ip saddr != 198.18.1.0/24 tcp dport 443 drop; }; }")
    load_ruleset(testbed.server, PUBLISHED_PORT)
    testbed.start_application(port=CONTAINER_PORT, namespace=container)
    testbed.node = testbed.start_server(wait_for_ready=False)
    start_container_server(testbed, container)
    wait_until(lambda: SERVICES[1] in testbed.get_problems(), "the host's self-test")
    testbed.start_filter()
    testbed.insert_filter()
    testbed.check_issuer(run_clients(functools.partial(testbed.request_echo, timeout_s=5),
                                     services=SERVICES[:1]))


def publish_port_to_clients(testbed, problem="no socket listens"):
    """NAT exempts every other source, and so the self-test's."""
    load_ruleset(testbed.server, "table inet ports { chain publish { type nat hook prerouting priority -100; "
                                 "ip saddr != %s accept; ip6 saddr != %s accept; }; }" % CLIENT_ADDRESSES)
    publish_port(testbed, problem=problem)
    testbed.insert_filter()


def test_rules_judge_each_syn_once_where_only_some_sources_are_forwarded(create_testbed):
    def request_echo_from(addresses, service, _):
        return testbed.request_echo(service, size=30_000, source=addresses[SERVICES.index(service)])

    testbed = create_testbed()
    testbed.clients.add_addresses("clients", *BANNED_ADDRESSES)
    local_application = testbed.start_application()
    publish_port_to_clients(testbed, problem=None)
    add_forward_rules(testbed, "ct state established accept", f"{SYN} counter accept",
                      "meta l4proto tcp drop")
    cookie_flags = run_clients(functools.partial(request_echo_from, CLIENT_ADDRESSES))
    testbed.check_issuer(cookie_flags)
    testbed.check_issuer(run_clients(functools.partial(request_echo_from, BANNED_ADDRESSES)))
    assert count_packets(testbed.server, "firewall") == len(cookie_flags)
    load_ruleset(testbed.server, f"insert rule inet firewall transit {SYN} reject with tcp reset")
    for service in SERVICES:
        with pytest.raises(ConnectionError):
            request_echo_from(CLIENT_ADDRESSES, service, 0)
    assert len(testbed.application.peers) == len(local_application.peers) == len(cookie_flags)


def test_port_that_is_published_to_some_sources_is_served_without_the_process(create_testbed):
    testbed = create_testbed()
    publish_port_to_clients(testbed)
    testbed.node.stop(signal.SIGKILL)
    wait_until(lambda: testbed.request_echo(SERVICES[0], timeout_s=3), "a cookie connection")


def test_replayed_completion_leaves_the_entry_of_a_later_session(create_testbed):
    def record_segment(segment):
        if segment.is_to_server and segment.is_bare_ack:
            completions.setdefault(segment.client_port, segment)
        return 0

    testbed = publish_port(create_testbed(round_trip_s=0))
    testbed.insert_filter()
    completions = {}
    testbed.relay.rule = record_segment
    run_clients(lambda service, port: abort_session(testbed, service, port))
    clients = run_clients(lambda service, port: open_session(testbed, service, port))
    submitted_count = testbed.node.get_counters()["steering"]["syn_submitted"]
    for completion in completions.values():
        testbed.relay.deliver_segment(completion)
    for client in clients:
        check_echo(client)
    assert testbed.node.get_counters()["steering"]["syn_submitted"] == submitted_count


def abort_handshakes(testbed, is_reset_lost):
    """Insert the filter, and return the completions, which have not reached the server."""
    def withhold_completion(segment):
        if not (segment.is_to_server and segment.is_bare_ack):
            return 0
        completions.setdefault(segment.client_port, segment)
        return DROP

    def abort_handshake(service, port):
        with testbed.connect(service, port) as client:
            client.setsockopt(*RESET_ON_CLOSE)
            if is_reset_lost:
                close_silently(client)
        wait_until(lambda: port in completions, "the withheld completion")

    testbed.insert_filter()
    completions = {}
    testbed.relay.rule = withhold_completion
    run_clients(abort_handshake)
    testbed.relay.rule = lambda _: 0
    return list(completions.values())


@pytest.mark.parametrize("is_reset_lost", [False, True])
@pytest.mark.parametrize("ruleset", ["queue_except_syn", "queue_all", "strict"])
def test_delayed_completion_ends_no_later_session(create_testbed, ruleset, is_reset_lost):
    testbed = publish_port(create_testbed(round_trip_s=0))
    add_forward_rules(testbed, "ct state invalid drop")
    completions = abort_handshakes(testbed, is_reset_lost)
    clients = run_clients(functools.partial(open_session, testbed))
    with contextlib.ExitStack() as stack:
        if ruleset == "strict":
            add_forward_rules(testbed, REQUIRE_SYN)
        else:
            stack.enter_context(queue_client_packets(testbed, chain="FORWARD",
                                                     match="" if ruleset == "queue_all" else "! --syn"))
        time.sleep(0.3)  # until the sessions' delayed ACKs have passed
        for completion in completions:
            testbed.relay.deliver_segment(completion)
        time.sleep(4)  # until the container's server has challenged the clients
        try:
            for client in clients:
                client.settimeout(5)
                check_echo(client)
        except (ConnectionError, TimeoutError) as error:
            pytest.fail(f"a session has ended: {error!r}")


@pytest.mark.parametrize("is_duplicated", [False, True])
def test_delayed_completion_ends_no_later_session_without_the_process(create_testbed, is_duplicated):
    testbed = publish_port(create_testbed(round_trip_s=0))
    completions = abort_handshakes(testbed, is_reset_lost=True)
    clients = run_clients(functools.partial(open_session, testbed))
    add_forward_rules(testbed, "ct state invalid drop", REQUIRE_SYN)
    testbed.node.stop(signal.SIGKILL)
    time.sleep(1.1)  # until its last heartbeat has expired
    testbed.relay.rule = lambda segment: 0 if segment.is_to_server else 0.5  # the copies precede any answer
    for completion in completions:
        for _ in range(1 + is_duplicated):
            testbed.relay.deliver_segment(completion)
            time.sleep(0.005)
    time.sleep(2)
    testbed.relay.rule = lambda _: 0
    try:
        for client in clients:
            client.settimeout(5)
            check_echo(client)
    except (ConnectionError, TimeoutError) as error:
        raise BrokenPromiseError("a session has ended") from error


@pytest.mark.parametrize("exempts_self_test", [False, True])
def test_completion_of_a_probe_reaches_the_container(tmp_path, tmp_path_factory, exempts_self_test):
    """The counter matches the kinds of probe whose completion a server drops."""
    rules = "; ".join(f"{family} daddr {address} meta l4proto tcp dnat {family} to {target}"
                      for family, address, target in zip(("ip", "ip6"), SERVICE_ADDRESSES,
                                                         CONTAINER_SERVICES))
    if exempts_self_test:
        rules = "ip saddr %s accept; ip6 saddr %s accept; " % SELF_TEST_ADDRESSES + rules
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"))
        assert "\nVerified: " in tier.run_text("insert")
        server = tier.fleet.servers[0]
        host = server.host.namespace
        container = tier.create_routed_namespace(host, "containers", NODE_INTERFACE, CONTAINER_SUBNET)
        load_ruleset(container, "table inet observer { chain input { type filter hook input priority 0; "
                                "tcp flags == ack tcp sequence & 4 == 0 counter; meta l4proto tcp drop; }; }")
        with tier.add_rule(host, "nat hook prerouting", rules):
            if not exempts_self_test:
                wait_until(lambda: str(server.fetch_status()["problems"]).count("NAT forwards") == 2,
                           "the host's self-test")
            with tier.start_watch(), contextlib.suppress(LabError):
                wait_until(lambda: count_packets(container, "observer"), "a probe's completion")
        if not count_packets(container, "observer"):
            pytest.fail("no probe's completion has reached the container")

"""A client on the tuple of an abandoned connection gets in by answering challenges, and nothing else does."""

import collections
import itertools
import signal
import time

import pytest

from support.admission_suite import GREETING
from support.kernel_host import SERVICES, check_echo, receive_exactly
from support.linux_clients import FIRST_CLIENT_PORT, close_silently, run_clients
from support.packet_relay import DROP
from support.routed_host import STATEFUL_FIREWALL, load_ruleset
from support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.root, pytest.mark.parametrize("mode", ["filter"])]

SILENT_CLIENT_TIMEOUT_S = 64


def open_session(testbed, service, port, kind):
    client = testbed.connect(service, port)
    if kind == "greeting":
        assert receive_exactly(client, len(GREETING)) == GREETING
    check_echo(client)
    return client


def abandon_sessions(testbed, kind, count=5):
    """Return the application."""
    application = testbed.start_application(kind)
    testbed.start_syntick()
    clients = run_clients(lambda service, port: open_session(testbed, service, port, kind), count)
    wait_until(lambda: "timer:(on" not in testbed.server.run_command("ss", "-Htno"), "the delayed ACKs")
    for client in clients:
        close_silently(client)
    return application


def count_decisions(testbed, reason):
    return testbed.node.get_counters()["admission_decisions"][reason]


@pytest.mark.parametrize("has_sack", [True, False], ids=["sack", "no_sack"])
@pytest.mark.parametrize("kind, has_timestamps", [
    ("echo", True), ("greeting", False), pytest.param("echo", False, marks=pytest.mark.slow),
    pytest.param("greeting", True, marks=pytest.mark.slow)])
def test_client_behind_a_stateful_firewall_replaces_an_abandoned_connection(relayed_testbed, kind,
                                                                            has_timestamps, has_sack):
    testbed = relayed_testbed
    testbed.clients.set_sysctl("net.ipv4.tcp_sack", int(has_sack))
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", int(has_timestamps))
    load_ruleset(testbed.clients, STATEFUL_FIREWALL)
    abandon_sessions(testbed, kind)
    clients = run_clients(lambda service, port: open_session(testbed, service, port, kind))
    assert count_decisions(testbed, "probe_started") == len(clients)
    assert count_decisions(testbed, "replaced_abandoned") >= len(clients)


@pytest.mark.slow
def test_client_without_sack_gets_in_although_its_answers_are_duplicated(relayed_testbed):
    def duplicate_answer(segment):
        if segment.is_to_server and segment.is_bare_ack and next(counters[segment.client_port]) % 10 == 9:
            testbed.relay.deliver_segment(segment)
        return 0

    testbed, counters = relayed_testbed, collections.defaultdict(itertools.count)
    testbed.clients.set_sysctl("net.ipv4.tcp_sack", 0)
    abandon_sessions(testbed, "greeting")
    testbed.relay.rule = duplicate_answer
    clients = run_clients(lambda service, port: open_session(testbed, service, port, "greeting"))
    assert count_decisions(testbed, "replaced_abandoned") >= len(clients)


@pytest.mark.parametrize("kind", ["echo", "greeting"])
def test_client_with_dsack_needs_two_challenges_and_no_process(relayed_testbed, kind):
    def count_challenge(segment):
        if not segment.is_to_server and segment.payload_size == 1:
            challenges.add((segment.client_port, segment.sequence))
        return 0

    testbed, challenges = relayed_testbed, set()
    abandon_sessions(testbed, kind)
    testbed.node.process.send_signal(signal.SIGSTOP)
    testbed.callback(testbed.node.process.send_signal, signal.SIGCONT)
    testbed.relay.rule = count_challenge
    clients = run_clients(lambda service, port: open_session(testbed, service, port, kind))
    assert len(clients) < len(challenges) <= 2 * len(clients)


@pytest.mark.slow
@pytest.mark.parametrize("kind, timeout_s", [("echo", TIMEOUT_S),
                                             ("greeting", SILENT_CLIENT_TIMEOUT_S + TIMEOUT_S)])
def test_client_that_ignores_challenges_is_reset_and_replaces_nothing(relayed_testbed, kind, timeout_s):
    def expect_reset(service, port):
        client = testbed.connect(service, port, timeout_s=timeout_s)
        client.sendall(b"request" * (kind == "echo"))
        with pytest.raises(ConnectionResetError):
            client.recv(1)

    testbed = relayed_testbed
    abandon_sessions(testbed, kind, 1)
    testbed.relay.rule = lambda segment: DROP if not segment.is_to_server and segment.payload_size else 0
    run_clients(expect_reset, 1)
    assert count_decisions(testbed, "replaced_abandoned") == 0


@pytest.mark.parametrize("service", SERVICES)
def test_copies_of_a_stale_completion_end_no_session_in_an_outage(relayed_testbed, service):
    """Each copy looks like the answer of a client without SACK."""
    testbed, completions = relayed_testbed, []
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", 0)
    testbed.start_application()
    testbed.start_syntick()
    wait_until(lambda: testbed.request_echo(service), "the filter's cookies")
    testbed.relay.rule = lambda segment: (
        completions.append(segment) if segment.is_bare_ack and segment.client_port == FIRST_CLIENT_PORT
        else 0)
    close_silently(testbed.connect(service, FIRST_CLIENT_PORT))
    completion = wait_until(lambda: completions, "the completion")[0]
    testbed.relay.rule = lambda segment: 0
    client = open_session(testbed, service, FIRST_CLIENT_PORT, "echo")
    testbed.relay.rule = lambda segment: DROP
    for index in range(30):
        for _ in range(1 + index % 17):
            testbed.relay.deliver_segment(completion)
        time.sleep(0.11)
    testbed.relay.rule = lambda segment: 0
    assert count_decisions(testbed, "probe_started") == 1
    assert count_decisions(testbed, "replaced_abandoned") == 0
    check_echo(client)

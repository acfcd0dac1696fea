"""Without its process, a firewalled server decides as with it, or defers the completion until the restart."""

import contextlib
import os
import signal
import socket
import time

import pytest

from firewalls import BANNED_ADDRESSES
from support.admission_suite import GREETING
from support.kernel_host import SERVICE_PORT, SERVICES, check_echo, receive_exactly
from support.linux_clients import FIRST_CLIENT_PORT, has_cookie
from support.routed_host import load_ruleset
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_firewall import (MASQUERADE, REDIRECT, REDIRECT_PORT, REFUSAL_TIMEOUT_S, RULESETS, STATEFUL,
                                  check_ban, connect, get_rule_counts, make_ban, make_chain, replace_ruleset,
                                  run_service, serve_clients)

pytestmark = pytest.mark.root

HEARTBEAT_TIMEOUT_S = 1.1
DROP_INVALID = make_chain("ct state invalid drop")
SLOW = pytest.mark.slow
with_each_nat = pytest.mark.parametrize(
    "nat", [pytest.param("", marks=SLOW), MASQUERADE, pytest.param(REDIRECT, marks=SLOW)],
    ids=["plain", "masquerade", "redirect"])


@contextlib.contextmanager
def run_outage(testbed, signal_number=signal.SIGKILL):
    """The process is dead or paused within the `with` block."""
    if signal_number == signal.SIGSTOP:
        testbed.node.process.send_signal(signal_number)
        time.sleep(HEARTBEAT_TIMEOUT_S)
    else:
        testbed.node.stop(signal_number)
    try:
        yield
    finally:
        testbed.node.process.send_signal(signal.SIGCONT)
    if signal_number != signal.SIGSTOP:
        testbed.node = testbed.start_server()


def connect_with_cookies(testbed, **options):
    def connect_once(service):
        client = connect(testbed, service, **options)
        return has_cookie(client) and client

    return [wait_until(lambda: connect_once(service), "a filter's cookie") for service in SERVICES]


def close_stored_listener(testbed):
    """As `ss --kill` would."""
    with socket.socket(fileno=os.dup(testbed.get_descriptor_store().descriptors[0])) as listener:
        listener.shutdown(socket.SHUT_RDWR)


def finish_request(testbed, client, service):
    with client:
        check_echo(client)
        assert client.recv(1) == b""
    wait_until(lambda: testbed.server.run_command(
        "ss", "-Htn", "state", "time-wait", "src", service, f"dport = :{FIRST_CLIENT_PORT}"))


def read_greetings(clients):
    assert [receive_exactly(client, len(GREETING)) for client in clients] == [GREETING] * len(clients)


@with_each_nat
@pytest.mark.parametrize("mode", ["always", pytest.param("filter", marks=SLOW)])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, pytest.param(signal.SIGSTOP, marks=SLOW)])
def test_unchanged_rules_judge_each_cookie_once_during_an_outage(testbed, nat, signal_number):
    testbed.server.set_sysctl("net.ipv4.tcp_syncookies", 2)
    with run_service(testbed, RULESETS["listener_match"] + nat, port=REDIRECT_PORT) as application:
        for outage_count in (1, 2):
            with run_outage(testbed, signal_number):
                cookie_flags = serve_clients(testbed)
                testbed.check_issuer(cookie_flags)
                check_ban(testbed, application)
            assert get_rule_counts(testbed) == {"connections": outage_count * len(cookie_flags), "strays": 0}


@with_each_nat
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("cause", ["reload", *(pytest.param(cause, marks=SLOW)
                                               for cause in ("first_firewall", "pause", "no_store"))])
def test_deferred_completions_are_judged_once_after_the_outage(testbed, nat, cause):
    ruleset = make_chain(make_ban(match="tcp flags syn"), "prerouting", -300) + DROP_INVALID + nat
    testbed.has_descriptor_store = cause != "no_store"
    testbed.server.set_sysctl("net.ipv4.tcp_syncookies", 2)
    with run_service(testbed, "" if cause == "first_firewall" else ruleset, "greeting",
                     REDIRECT_PORT if nat == REDIRECT else SERVICE_PORT) as application:
        with run_outage(testbed, signal.SIGSTOP if cause == "pause" else signal.SIGKILL):
            if cause != "no_store":
                replace_ruleset(testbed, ruleset)
            banned_clients = connect_with_cookies(testbed, addresses=BANNED_ADDRESSES)
            clients = connect_with_cookies(testbed)
        read_greetings(clients)
        for client in banned_clients:
            client.settimeout(REFUSAL_TIMEOUT_S / 2)
            with pytest.raises(TimeoutError):
                client.recv(1)
        assert get_rule_counts(testbed)["connections"] == len(application.peers)


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.slow
def test_requests_in_flight_at_a_crash_without_a_store_are_served_once(testbed):
    testbed.has_descriptor_store = False
    with run_service(testbed, STATEFUL) as application:
        # The SYNs pass, and the completions are lost.
        load_ruleset(testbed.gateway, "table inet delay { chain rules { type filter hook forward priority 0; "
                                      f"tcp dport {SERVICE_PORT} tcp flags & syn == 0 drop; }}; }}")
        clients = connect_with_cookies(testbed) + connect_with_cookies(testbed)
        requests = [os.urandom(100) for _ in clients]
        with run_outage(testbed):
            testbed.gateway.run_command("nft", "delete table inet delay")
            for client, request in zip(clients, requests):
                client.sendall(request)
            time.sleep(0.5)
            assert application.peers == []
        for client, request in zip(clients, requests):
            client.settimeout(TIMEOUT_S)
            assert receive_exactly(client, len(request)) == request
            check_echo(client)
        assert len(application.peers) == len(clients)


@pytest.mark.parametrize("mode", ["always", "auto"])
@pytest.mark.parametrize("nat", ["", MASQUERADE], ids=["plain", "nat"])
@pytest.mark.parametrize("cause", ["reload", "first_firewall", "no_store", "killed_listener"])
@pytest.mark.slow
def test_linux_answers_while_a_cookie_would_be_deferred(testbed, nat, cause):
    testbed.has_descriptor_store = cause != "no_store"
    with run_service(testbed, "" if cause == "first_firewall" else STATEFUL + nat) as application:
        testbed.node.stop(signal.SIGKILL)
        if cause == "killed_listener":
            close_stored_listener(testbed)
        elif cause != "no_store":
            replace_ruleset(testbed, STATEFUL + nat)
        time.sleep(0.05)  # the program checks once per tick
        cookie_flags = serve_clients(testbed)
        assert not any(cookie_flags)
        check_ban(testbed, application)
        assert get_rule_counts(testbed) == {"connections": len(cookie_flags), "strays": 0}
        replace_ruleset(testbed, RULESETS["reject_with_icmp"] + nat)
        check_ban(testbed, application, "refused")


@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("ruleset", [STATEFUL, pytest.param("", marks=SLOW)], ids=["stateful", "plain"])
def test_time_wait_tuple_needs_no_process_without_a_flood_despite_rfc1337(testbed, ruleset):
    testbed.server.set_sysctl("net.ipv4.tcp_rfc1337", 1)
    with run_service(testbed, ruleset, "echo-once"):
        for service in SERVICES:
            finish_request(testbed, connect(testbed, service, FIRST_CLIENT_PORT), service)
        testbed.node.stop(signal.SIGKILL)
        for service in SERVICES:
            check_echo(connect(testbed, service, FIRST_CLIENT_PORT))


@pytest.mark.parametrize("mode", ["always"])
def test_process_restores_and_replaces_its_stored_observer(testbed):
    def list_private_listeners():
        return testbed.server.run_command("ss", "-Htln", f"sport != :{SERVICE_PORT}").splitlines()

    with run_service(testbed, STATEFUL):
        listener_count = len(list_private_listeners())
        for _ in range(2):
            with run_outage(testbed):
                assert len(list_private_listeners()) == 1
            wait_until(lambda: len(list_private_listeners()) == listener_count)
        close_stored_listener(testbed)
        wait_until(lambda: len(list_private_listeners()) == listener_count)
        assert all(serve_clients(testbed, size=100))


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("has_rfc1337, nat, signal_number, has_new_rules", [
    (False, "", None, False), (True, "", None, False), (True, MASQUERADE, signal.SIGSTOP, False),
    (True, "", signal.SIGKILL, False), (False, "", signal.SIGKILL, True)],
    ids=["control", "rfc1337", "paused_with_nat", "no_process", "new_rules"])
def test_rules_count_a_connection_on_a_time_wait_tuple_once(testbed, has_rfc1337, nat, signal_number,
                                                            has_new_rules):
    testbed.server.set_sysctl("net.ipv4.tcp_rfc1337", int(has_rfc1337))
    with run_service(testbed, STATEFUL + nat, "echo-once") as application:
        for service in SERVICES:
            finish_request(testbed, connect(testbed, service, FIRST_CLIENT_PORT), service)
        with run_outage(testbed, signal_number) if signal_number else contextlib.nullcontext():
            if has_new_rules:
                load_ruleset(testbed.server, "add table inet other")
            clients = [connect(testbed, service, FIRST_CLIENT_PORT) for service in SERVICES]
        wait_until(lambda: len(application.peers) == 2 * len(SERVICES), "connections without a request")
        for client, service in zip(clients, SERVICES):
            finish_request(testbed, client, service)
        assert get_rule_counts(testbed) == {"connections": 2 * len(SERVICES), "strays": 0}

"""Known issues: a client gets a cookie that its server cannot turn into a working connection."""

import contextlib
import select
import signal
import socket
import time

import pytest

from cookie_reference.packets import RST, SYN
from harness.clock import FakeClock
from support.admission_suite import GREETING
from support.host_features import add_chain, open_packet_sockets
from support.kernel_host import (INTERFACE, SERVICE_IPV4, SERVICE_PORT, SERVICES, Application,
                                 check_echo, close_listener, receive_exactly)
from support.known_issues import parametrize_trigger
from support.linux_clients import FAST_OPEN_CONNECT, has_cookie
from support.packet_relay import DROP
from support.processes import run_syntick
from support.release import get_released_syntick
from support.routed_host import CLIENT_ADDRESSES, STATEFUL_FIREWALL, load_ruleset
from support.processes import SYNTICK
from support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

RESPONSE_TIMEOUT_S = 3


@pytest.fixture
def mode():
    return "filter"


def fill_accept_queue(testbed, listener, _):
    listener.listen(0)
    testbed.connect(SERVICE_IPV4)
    wait_until(testbed.get_socket_details, "a connection in the accept queue")


def stop_application(_, listener, __):
    close_listener(listener)


def ban_client(testbed, *_):
    add_chain(testbed, "bans", "input", f"ip saddr {CLIENT_ADDRESSES[0]} tcp dport {SERVICE_PORT} drop")


def drain_server(testbed, _, nodes):
    testbed.connect(SERVICE_IPV4)  # the drain waits for this session
    wait_until(testbed.get_socket_details, "the session")
    process = nodes.start_process("drain", testbed.server, SYNTICK, "server", "drain")
    testbed.callback(nodes.kill_process, process)
    wait_until(lambda: "draining" in process.read_log(), "the drain")


REFUSALS = [fill_accept_queue, stop_application, drain_server, ban_client]
S17 = pytest.mark.xfail(strict=True, raises=(ConnectionResetError, TimeoutError),
                        reason="S17: a stateless answer precedes the host's rules")


@pytest.mark.parametrize("mode, refuse_clients", [
    *(("filter", refusal) for refusal in REFUSALS), *(("always", refusal) for refusal in REFUSALS[:-1]),
    pytest.param("always", ban_client, marks=S17)])
def test_client_is_served_or_refused_outright(testbed, nodes, mode, refuse_clients):
    listener = testbed.create_listener()
    testbed.start_syntick()
    if mode == "filter":
        testbed.remove_filter()
    refuse_clients(testbed, listener, nodes)
    is_answered = (mode, refuse_clients) == ("always", ban_client)
    try:
        client = testbed.connect(SERVICE_IPV4, timeout_s=TIMEOUT_S if is_answered else 1)
    except (ConnectionRefusedError, TimeoutError):
        return
    client.settimeout(RESPONSE_TIMEOUT_S)
    check_echo(client)


@pytest.mark.parametrize("refuse_clients", REFUSALS)
def test_filter_accepts_a_client_that_its_only_server_cannot_serve(testbed, nodes, refuse_clients):
    """A limit: a filter cannot know which server the router will choose, nor that server's rules."""
    listener = testbed.create_listener()
    testbed.start_syntick()
    testbed.remove_filter()
    refuse_clients(testbed, listener, nodes)
    testbed.insert_filter()
    with contextlib.suppress(ConnectionResetError):  # which may come before connect() has returned
        client = testbed.connect(SERVICE_IPV4)
        client.settimeout(RESPONSE_TIMEOUT_S)
        with pytest.raises(TimeoutError):
            check_echo(client)


@pytest.mark.parametrize("has_late_copy", [False, True], ids=["control", "has_late_copy"])
def test_rejected_request_is_served_only_from_a_copy_after_the_ban(relayed_testbed, has_late_copy):
    """The copy equals the retransmission of a client whose RST was lost."""
    def delay_request(segment):
        if not segment.is_to_server or segment.is_syn:
            return 0
        requests.append(segment)
        return DROP

    testbed, requests = relayed_testbed, []
    listener = testbed.create_listener()
    # Before the start: a host's first rule defers a request to its retransmission, which the relay drops.
    add_chain(testbed, "bans", "input",
              f"ip saddr {CLIENT_ADDRESSES[0]} tcp flags syn reject with tcp reset")
    testbed.start_syntick()
    testbed.relay.rule = delay_request
    client = testbed.connect(SERVICE_IPV4)
    client.sendall(b"request")
    request = wait_until(lambda: next((item for item in requests if not item.is_bare_ack), None), "a request")
    testbed.relay.deliver_segment(request)
    with pytest.raises(ConnectionResetError):
        client.recv(1)
    testbed.relay.deliver_segment(request)
    assert not select.select([listener], [], [], 1)[0], "the application got a request during the ban"
    testbed.server.run_command("nft", "flush ruleset")
    time.sleep(RESPONSE_TIMEOUT_S)
    if has_late_copy:
        testbed.relay.deliver_segment(request)
    assert bool(select.select([listener], [], [], TIMEOUT_S if has_late_copy else 1)[0]) == has_late_copy


@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("ruleset", ["", STATEFUL_FIREWALL], ids=["plain", "stateful"])
def test_client_whose_reset_is_lost_during_a_restart_is_served(relayed_testbed, ruleset, service):
    testbed, resets = relayed_testbed, []
    listener = testbed.create_listener()
    load_ruleset(testbed.server, ruleset)
    testbed.start_syntick()
    testbed.relay.rule = lambda segment: 0 if segment.flags & SYN else DROP
    client = testbed.connect(service)
    close_listener(listener)
    testbed.relay.rule = lambda segment: resets.append(segment) if segment.flags & RST else 0
    client.sendall(b"request")
    wait_until(lambda: resets, "the first reset")
    testbed.start_application()
    testbed.relay.rule = lambda segment: 0
    assert receive_exactly(client, 7) == b"request"


def test_client_that_a_rule_drops_during_a_restart_is_served(testbed):
    listener = testbed.create_listener()
    testbed.start_syntick()
    remove_rule = add_chain(testbed, "restart", "input", f"tcp dport {SERVICE_PORT} drop")
    close_listener(listener)
    client = testbed.connect(SERVICE_IPV4)
    client.sendall(b"request")
    wait_until(lambda: testbed.node.get_counters()["steering"]["firewall_dropped"], "the completion")
    testbed.start_application()
    remove_rule()
    assert receive_exactly(client, 7) == b"request"


@pytest.mark.parametrize("has_listener", [False, True])
def test_rejected_client_whose_reset_is_lost_gets_another(relayed_testbed, has_listener):
    testbed = relayed_testbed
    listener = testbed.create_listener()
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.start_syntick()
    add_chain(testbed, "bans", "input", f"ip saddr {CLIENT_ADDRESSES[0]} tcp flags syn reject", priority=-1)
    if not has_listener:
        close_listener(listener)
    resets = []
    testbed.relay.rule = lambda segment: resets.append(segment) if segment.flags & RST else 0
    client = testbed.connect(SERVICE_IPV4)
    wait_until(lambda: resets, "the first reset")
    testbed.relay.rule = lambda segment: 0
    with pytest.raises(ConnectionResetError):
        client.sendall(b"request")
        client.recv(1)


@parametrize_trigger("has_packet_socket", ConnectionResetError, "S18: an unready server keeps its route")
def test_filter_client_is_served_after_a_change_of_the_host(testbed, has_packet_socket):
    testbed.start_application()
    testbed.start_syntick()
    if has_packet_socket:
        open_packet_sockets(testbed)
        wait_until(lambda: SERVICE_IPV4 in testbed.get_problems(), "the server to be unready")
    testbed.request_echo(SERVICE_IPV4)


@parametrize_trigger("lacks_keyring", ConnectionResetError, "S18: a server without keys validates no cookie")
def test_filter_client_is_served_after_a_boot(testbed, tmp_path, lacks_keyring):
    testbed.start_application()
    testbed.start_server(keyring=tmp_path / "missing.toml" if lacks_keyring else None,
                         wait_for_ready=not lacks_keyring)
    testbed.start_filter()
    testbed.insert_filter()
    testbed.request_echo(SERVICE_IPV4)


@parametrize_trigger("has_wrong_clock", ConnectionResetError, "S18: a filter cannot see the servers' clocks")
def test_filter_client_is_served_whatever_the_clock(testbed, tmp_path, has_wrong_clock):
    testbed.start_application()
    testbed.start_syntick(environment=FakeClock(tmp_path / "clock", 300 * has_wrong_clock).environment)
    testbed.request_echo(SERVICE_IPV4)


@pytest.mark.slow
def test_filter_client_is_served_in_any_order_of_upgrades(testbed):
    testbed.start_application()
    testbed.start_syntick(program=get_released_syntick())
    testbed.request_echo(SERVICE_IPV4)


@parametrize_trigger("is_paused", (ConnectionResetError, TimeoutError),
                     "S18: only the next self-test stops the cookies")
@pytest.mark.parametrize("mode", ["always"])
def test_client_is_served_between_a_change_of_the_host_and_the_next_self_test(testbed, is_paused):
    """The pause extends the interval of 0.5 s between two self-tests."""
    testbed.start_application()
    testbed.start_syntick()
    with contextlib.ExitStack() as cleanup:
        if is_paused:
            testbed.node.process.send_signal(signal.SIGSTOP)
            cleanup.callback(testbed.node.process.send_signal, signal.SIGCONT)
        open_packet_sockets(testbed)
        if not is_paused:
            wait_until(lambda: SERVICE_IPV4 in testbed.get_problems(), "the next self-test")
        testbed.request_echo(SERVICE_IPV4, timeout_s=RESPONSE_TIMEOUT_S if is_paused else TIMEOUT_S)


def test_filter_client_is_served_without_the_process(testbed):
    testbed.start_application()
    testbed.start_syntick()
    testbed.node.stop(signal.SIGKILL)
    time.sleep(3.5)
    testbed.request_echo(SERVICE_IPV4)


@pytest.mark.parametrize("is_killed", [False, True], ids=["running", "restarted"])
def test_held_client_is_greeted_after_a_stall(testbed, is_killed):
    listener = testbed.create_listener()
    testbed.start_syntick()
    fill_accept_queue(testbed, listener, None)
    client = testbed.connect(SERVICE_IPV4)
    wait_until(lambda: testbed.node.get_counters()["admission_decisions"]["server_full"], "a held completion")
    if is_killed:
        testbed.node.stop(signal.SIGKILL)
    Application(listener, "greeting")
    if is_killed:
        testbed.start_server()
    assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.parametrize("is_detached", [False, True])
@pytest.mark.parametrize("mode", ["always"])
def test_forced_detach_resets_a_handshake_in_flight(relayed_testbed, is_detached):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = lambda segment: 0 if segment.is_syn else DROP
    client = testbed.connect(SERVICE_IPV4)
    assert has_cookie(client)
    if is_detached:
        run_syntick("server", "detach", "--force", "--interface", INTERFACE)
    testbed.relay.rule = lambda segment: 0
    with pytest.raises(ConnectionResetError) if is_detached else contextlib.nullcontext():
        check_echo(client)


@pytest.mark.parametrize("is_inserted", [False, True])
@pytest.mark.parametrize("mode", ["auto"])
def test_fast_open_client_that_repeats_its_syn_to_a_filter_is_reset(relayed_testbed, is_inserted):
    """A limit: the filter cannot know that Linux has the data, which must not be served twice."""
    testbed, request = relayed_testbed, b"request"
    testbed.server.set_sysctl("net.ipv4.tcp_fastopen", 3)
    testbed.clients.set_sysctl("net.ipv4.tcp_fastopen", 1)
    application = testbed.start_application(options=[(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 64)])
    testbed.start_syntick()
    testbed.start_filter()
    testbed.request_echo(SERVICE_IPV4, options=[FAST_OPEN_CONNECT])  # fetches the Fast Open cookie
    end_loss = add_chain(testbed, "loss", "output", f"ip daddr {CLIENT_ADDRESSES[0]} drop")
    client = testbed.connect(SERVICE_IPV4, options=[FAST_OPEN_CONNECT])
    client.sendall(request)
    wait_until(lambda: len(application.peers) == 2, "Linux to accept the data")
    if is_inserted:
        testbed.insert_filter()
        wait_until(lambda: has_cookie(client), "the answer to the repeated SYN")
    end_loss()
    with pytest.raises(ConnectionResetError) if is_inserted else contextlib.nullcontext():
        assert receive_exactly(client, len(request)) == request
    assert len(application.peers) == 2

"""Which SYNs of a flood get cookies."""

import contextlib
import itertools
import signal
import socket
import time

import pytest

from harness.admin import parse_endpoint
from support.forged_packets import forge_syns, repeat_packets, send_packets
from support.kernel_host import SERVICE_PORT, SERVICES, Application, check_echo
from support.linux_clients import FIRST_CLIENT_PORT, close_silently, get_tcp_info, has_cookie, run_clients
from support.probe_syns import generate_probe_syns
from support.routed_host import (ONLY_IN_GUEST, STATEFUL_FIREWALL, get_network_statistics, load_ruleset,
                                 without_cookies)
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

# Linux discards the handshakes of a crowded queue after 7 s, and its timers may be an eighth late.
COMPLETION_DELAY_S = 9
DROP_MARK = 1
DROP_RULES = f"""table inet completions {{ chain output {{
  type filter hook output priority 0; meta mark {DROP_MARK} tcp flags == ack drop
}}; }}"""


def count_half_open_connections(testbed):
    output = testbed.server.run_command("ss", "-tnH", "state", "syn-recv", f"sport = :{SERVICE_PORT}")
    return len(output.splitlines())


def create_late_client(testbed, service, port=0):
    """With DROP_RULES, only its first request completes its handshake."""
    return testbed.create_client(service, port, options=[(socket.SOL_SOCKET, socket.SO_MARK, DROP_MARK)])


def is_reset(client):
    with contextlib.suppress(ConnectionResetError):
        check_echo(client)
        return False
    return True


@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.slow
@pytest.mark.parametrize("uses_xdp", [pytest.param(False, marks=pytest.mark.sanitized), True])
def test_cookies_last_until_the_end_of_the_flood(testbed, uses_xdp):
    """No SYN goes to Linux when its half-open connections expire, whatever state the process is in."""
    def check_cookies():
        deadline = time.monotonic() + 5  # longer than two holds
        while time.monotonic() < deadline:
            assert all(run_clients(testbed.request_echo))
            assert count_half_open_connections(testbed) == 0
            time.sleep(0.4)

    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", 0)
    testbed.start_application(backlog=128)
    if uses_xdp:
        testbed.enable_xdp()
    testbed.start_syntick()
    with testbed.run_flood(rate=1000):
        wait_until(lambda: count_half_open_connections(testbed) == 0, "the half-open connections to expire")
        testbed.node.stop()
        testbed.start_syntick()
        check_cookies()
        testbed.node.stop(signal.SIGKILL)
        check_cookies()
    probes = generate_probe_syns(testbed.keyring_path)
    with repeat_packets(testbed, probes, 1 / 400):  # as from `syntick watch`
        time.sleep(3)  # one hold and one sample
        assert not any(run_clients(testbed.request_echo))


@pytest.mark.slow
@pytest.mark.parametrize("backlog, syn_count, syn_rate, quiet_time_s, qdisc", [
    pytest.param(1024, 1200, 100_000, None, "pfifo_fast", id="sudden"),
    pytest.param(1024, 1200, 100_000, None, "noqueue", id="sudden_without_a_qdisc"),
    pytest.param(511, 600, 100_000, None, "pfifo_fast", id="backlog_of_nginx"),
    pytest.param(64, 100, 100_000, None, "fq_codel", id="fq_codel", marks=ONLY_IN_GUEST),
    pytest.param(1024, 700, 115, None, "noqueue", id="slow"),
    pytest.param(128, 300, 100_000, 0, "noqueue", id="filter_removed"),
    pytest.param(128, 300, 100_000, 2.5, "noqueue", id="filter_of_quiet_service_removed")])
def test_late_completions_survive_the_onset_of_a_flood(create_routed_host, backlog, syn_count, syn_rate,
                                                       quiet_time_s, qdisc):
    """With `quiet_time_s`, a filter has served its last client that long before the flood."""
    def create_testbed(mode, uses_xdp=False, is_process_dead=False):
        testbed = create_routed_host(mode)
        load_ruleset(testbed.clients, DROP_RULES)
        if uses_xdp:
            testbed.enable_xdp()
        testbed.server.run_command("tc", "qdisc", "replace", "dev", "eth0", "root", qdisc)
        testbed.start_application(backlog=backlog)
        testbed.start_syntick()
        if is_process_dead:
            testbed.node.stop(signal.SIGKILL)
        return testbed

    mode = "auto" if quiet_time_s is None else "filter"
    control = create_testbed("stock")
    testbeds = [create_testbed(mode, *flags) for flags in itertools.product([False, True], repeat=2)]
    syns = forge_syns(syn_count)
    if mode == "filter":
        for testbed in testbeds:
            assert all(map(testbed.request_echo, SERVICES))
            testbed.remove_filter()
        time.sleep(quiet_time_s)

    batch_size = 20
    clients = {testbed: [] for testbed in (control, *testbeds)}
    start_time = time.monotonic()
    for index in range(0, syn_count, batch_size):
        time.sleep(max(start_time + index / syn_rate - time.monotonic(), 0))
        for testbed in clients:
            for service in SERVICES:
                clients[testbed].append(client := create_late_client(testbed, service))
                client.connect(parse_endpoint(service))
            send_packets(testbed, syns[index:index + batch_size])
    time.sleep(COMPLETION_DELAY_S)
    assert [sum(map(is_reset, clients[testbed])) for testbed in testbeds] == [0] * len(testbeds)
    assert any(map(is_reset, clients[control]))


@pytest.mark.parametrize("mode", ["filter"])
def test_linux_answers_at_once_after_a_filter(testbed):
    testbed.start_application()
    testbed.start_syntick()
    load_ruleset(testbed.clients, DROP_RULES)
    clients = [create_late_client(testbed, service) for service in SERVICES]
    for client, service in zip(clients, SERVICES):
        client.connect(parse_endpoint(service))
    testbed.remove_filter()
    for client, service in zip(clients, SERVICES):
        check_echo(client)
    assert not any(run_clients(testbed.request_echo))


@without_cookies
@pytest.mark.parametrize("backlog, client_count", [(128, 112), (511, 448), (4096, 1792)])
def test_burst_of_real_clients_gets_no_cookie(testbed, backlog, client_count):
    """All handshakes are in flight at once, as over a long path."""
    listener = testbed.create_listener(backlog=backlog)
    testbed.start_syntick()
    load_ruleset(testbed.clients, DROP_RULES)
    clients = {create_late_client(testbed, service): parse_endpoint(service)
               for service in SERVICES * (client_count // 2)}
    for client, endpoint in clients.items():
        client.connect(endpoint)
    assert not any(has_cookie(client) or get_tcp_info(client).retransmission_count for client in clients)
    assert get_network_statistics(testbed.server)["TcpExtSyncookiesSent"] == 0
    for client in clients:
        client.send(b"x")
        listener.accept()[0].close()


@pytest.mark.parametrize("mode", ["auto"])
def test_half_open_connections_that_outlast_a_flood_cause_no_cookie(testbed):
    testbed.start_application(backlog=1024)
    testbed.start_syntick()
    send_packets(testbed, forge_syns(600))
    assert all(map(testbed.request_echo, SERVICES))
    time.sleep(3)
    assert not any(run_clients(testbed.request_echo))
    assert 448 <= count_half_open_connections(testbed) <= 512


@pytest.mark.parametrize("mode, uses_xdp", [("auto", False), *(
    pytest.param(*case, marks=pytest.mark.slow) for case in [("auto", True), ("stock", False)])])
def test_client_connects_on_the_tuple_of_a_forged_handshake(testbed, uses_xdp):
    def abandon_handshake(service, port):
        client = create_late_client(testbed, service, port)
        client.connect(parse_endpoint(service))
        close_silently(client)

    load_ruleset(testbed.clients, DROP_RULES)
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.start_application()
    if uses_xdp:
        testbed.enable_xdp()
    testbed.start_syntick()
    run_clients(abandon_handshake)
    assert count_half_open_connections(testbed) == 10
    with testbed.run_flood(rate=500):
        assert set(run_clients(testbed.request_echo)) == {testbed.mode == "auto"}
    # Stock Linux has the client reset the old handshake and repeat its SYN.
    assert (get_network_statistics(testbed.clients)["TcpExtTCPSynRetrans"] == 0) == (testbed.mode == "auto")


@pytest.mark.parametrize("mode", ["auto"])
def test_greeting_reaches_a_time_wait_tuple_just_after_the_process_has_died(testbed):
    testbed.server.set_sysctl("net.ipv4.tcp_rfc1337", 1)
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    with testbed.connect(SERVICES[0], FIRST_CLIENT_PORT) as client:
        listener.accept()[0].close()
        assert client.recv(1) == b""
    wait_until(lambda: testbed.get_socket_details("time-wait"), "the TIME_WAIT socket")
    with testbed.run_flood(500):
        wait_until(lambda: has_cookie(testbed.connect(SERVICES[0])), "cookies")
        testbed.node.stop(signal.SIGKILL)
        client = testbed.connect(SERVICES[0], FIRST_CLIENT_PORT)
    Application(listener, "greeting")
    assert client.recv(1)

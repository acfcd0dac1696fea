"""A service whose stall fills the table of held completions does not affect another service's clients."""

import itertools
import select
import signal
import socket

import pytest

from harness.admin import parse_endpoint
from support.admission_suite import GREETING
from support.kernel_host import SERVICE_PORT, SERVICES, get_family, receive_exactly
from support.known_issues import check_promise
from support.linux_clients import FIRST_CLIENT_PORT, close_silently
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

STALLED_PORT = SERVICE_PORT + 1
STALLED_SERVICES = [f"{service.rpartition(':')[0]}:{STALLED_PORT}" for service in SERVICES]
ALL_SERVICES = [*SERVICES, *STALLED_SERVICES]
STALL_TIMEOUT_S = 60
CLIENT_PORTS = range(30_000, 64_000)  # for each address family; the table has 65,536 entries


def fill_held_table(testbed):
    endpoints = [parse_endpoint(service) for service in STALLED_SERVICES]
    with testbed.clients.enter():
        for port, endpoint in itertools.product(CLIENT_PORTS, endpoints):
            with socket.socket(get_family(endpoint[0])) as client:
                client.bind(("", port))
                client.connect(endpoint)
                close_silently(client)


def start_with_full_table(testbed, pauses_process=False):
    """Return the stalled listener. With `pauses_process`, the process's queue is full instead."""
    listener = testbed.create_listener(STALLED_PORT, backlog=16)
    testbed.node = testbed.start_server(services=ALL_SERVICES)
    testbed.start_filter(arguments=[f"--service={service}" for service in STALLED_SERVICES])
    testbed.insert_filter()
    if pauses_process:
        testbed.node.process.send_signal(signal.SIGSTOP)
        testbed.callback(testbed.node.process.send_signal, signal.SIGCONT)
    fill_held_table(testbed)
    return listener


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("has_sack, restarts", [
    (True, False), pytest.param(False, False, marks=pytest.mark.guest), (False, True)])
def test_tuple_of_an_abandoned_connection_is_reused_with_a_full_table(testbed, has_sack, restarts):
    def count_decisions(reason):
        return testbed.node.get_counters()["admission_decisions"][reason]

    # Without SACK, the challenge needs the process's timer.
    testbed.clients.set_sysctl("net.ipv4.tcp_sack", int(has_sack))
    testbed.start_application("greeting")
    start_with_full_table(testbed)
    # On a busy machine, a probe may end before the kill, so there are three trials.
    for port in range(FIRST_CLIENT_PORT, FIRST_CLIENT_PORT + 3):
        client = testbed.connect(SERVICES[0], port)
        assert receive_exactly(client, len(GREETING)) == GREETING
        close_silently(client)
        old_count = count_decisions("probe_pending")
        client = testbed.connect(SERVICES[0], port)
        if restarts:
            wait_until(lambda: count_decisions("probe_pending") > old_count, "the probe has started")
            testbed.node.stop(signal.SIGKILL)
            testbed.node = testbed.start_server(services=ALL_SERVICES)
        check_promise(select.select([client], [], [], 8)[0], "the client is neither served nor reset")
        assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("pauses_process", [False, True], ids=["table", "queue"])
def test_client_without_room_is_not_reset_and_is_served_at_a_retransmission(testbed, pauses_process):
    """One that waits for a greeting hangs, as with Linux's own cookies."""
    testbed.start_application()
    listener = start_with_full_table(testbed, pauses_process)
    clients = [testbed.connect(service, FIRST_CLIENT_PORT) for service in STALLED_SERVICES]
    silent_client = testbed.connect(STALLED_SERVICES[0], FIRST_CLIENT_PORT + 1)
    for client in clients:
        client.sendall(b"request")
    assert not select.select([*clients, silent_client], [], [], 1)[0], "a client was reset"
    testbed.node.process.send_signal(signal.SIGCONT)
    listener.listen(4096)
    listener.settimeout(STALL_TIMEOUT_S)
    requests = []
    while len(requests) < len(clients):
        with listener.accept()[0] as connection:
            if connection.getpeername()[1] == FIRST_CLIENT_PORT:
                requests.append(receive_exactly(connection, 7))
    assert requests == [b"request"] * len(clients)

"""A service whose stall fills the table of held completions does not affect another service's clients."""

import contextlib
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
CLIENT_PORTS = range(30_000, 64_000)  # for each address family; the table has 65,536 entries


def fill_held_table(testbed):
    endpoints = [parse_endpoint(service) for service in STALLED_SERVICES]
    with testbed.clients.enter():
        for port, endpoint in itertools.product(CLIENT_PORTS, endpoints):
            with socket.socket(get_family(endpoint[0])) as client:
                client.bind(("", port))
                with contextlib.suppress(ConnectionResetError, PermissionError):  # a full table resets it
                    client.connect(endpoint)
                    close_silently(client)


def start_with_full_table(testbed):
    testbed.create_listener(STALLED_PORT, backlog=16)
    testbed.node = testbed.start_server(services=ALL_SERVICES)
    testbed.start_filter(arguments=[f"--service={service}" for service in STALLED_SERVICES])
    testbed.insert_filter()
    fill_held_table(testbed)
    wait_until(lambda: testbed.node.get_counters()["admission_decisions"]["refused"], "the table is full")


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("restarts", [False, True])
def test_tuple_of_an_abandoned_connection_is_reused_with_a_full_table(testbed, restarts):
    def count_decisions(reason):
        return testbed.node.get_counters()["admission_decisions"][reason]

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


@pytest.mark.xfail(strict=True, raises=ConnectionResetError, reason="the table has a fixed size")
@pytest.mark.parametrize("mode", ["filter"])
def test_client_beyond_a_full_table_is_not_reset_before_its_deadline(testbed):
    testbed.start_application()
    start_with_full_table(testbed)
    with pytest.raises(TimeoutError):
        testbed.connect(STALLED_SERVICES[0], FIRST_CLIENT_PORT).recv(1)

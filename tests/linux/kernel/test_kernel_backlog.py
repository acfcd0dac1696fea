"""A full accept queue or half-open queue delays clients, and never resets or excludes them."""

import functools
import socket
import threading
import time

import pytest

from support.admission_suite import GREETING
from support.kernel_host import SERVICES, Application, receive_exactly
from support.linux_clients import run_clients
from support.routed_host import get_network_statistics, with_syntick, without_cookies

pytestmark = pytest.mark.root
STALL_S = 1


def start_stalled_application(testbed, kind, backlog):
    listener = testbed.create_listener(backlog=backlog)
    testbed.start_syntick()
    threading.Timer(STALL_S, Application, [listener, kind]).start()


def test_clients_are_served_after_the_application_stalls(relayed_testbed):
    start_stalled_application(relayed_testbed, "echo", backlog=32)
    run_clients(relayed_testbed.request_echo, 40)


@with_syntick
def test_requests_of_several_segments_survive_a_stall(relayed_testbed):
    """No control: Linux answers such a burst with its own cookies, and resets the later segments."""
    start_stalled_application(relayed_testbed, "echo", backlog=8)
    run_clients(functools.partial(relayed_testbed.request_echo, size=4000), 15)


@without_cookies
def test_greeting_follows_a_stall(relayed_testbed):
    """Two groups whose handshakes each fit the half-open queue, and together overflow the accept queue."""
    def receive_greeting(service, port):
        time.sleep(port % 4 // 2 * STALL_S / 2)
        assert receive_exactly(relayed_testbed.connect(service), len(GREETING)) == GREETING

    start_stalled_application(relayed_testbed, "greeting", backlog=32)
    run_clients(receive_greeting, 24)


def test_burst_beyond_the_backlog_is_served(relayed_testbed):
    class SlowListener:
        def accept(self):
            time.sleep(0.002)
            return listener.accept()

    def request_echo(service, _):
        barrier.wait()
        relayed_testbed.request_echo(service)

    listener = relayed_testbed.create_listener(backlog=128)
    Application(SlowListener(), "echo")
    relayed_testbed.start_syntick()
    barrier = threading.Barrier(200)
    run_clients(request_echo, 100)


@pytest.mark.parametrize("backlog", [1, 16])
def test_slow_flood_that_fills_a_small_backlog_excludes_nobody(testbed, backlog):
    """A client at every length of the half-open queue, with no SYN dropped."""
    testbed.start_application(backlog=backlog)
    testbed.start_syntick()
    for _ in range(backlog + 3):
        testbed.send_forged_syns(1)
        for service in SERVICES:
            testbed.request_echo(service, options=[(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 1)])
    assert get_network_statistics(testbed.server)["TcpExtListenDrops"] == 0

"""A cookie client that meets a full conntrack table is served once it has room, or else reset."""

import pathlib
import select
import socket

import pytest

from drivers.guest import is_in_guest
from support.admission_suite import GREETING
from support.host_features import add_masquerading
from support.kernel_host import SERVICES, receive_exactly
from support.processes import run_command
from support.routed_host import ONLY_IN_GUEST, STATEFUL_FIREWALL, load_ruleset
from support.waiting import wait_until

pytestmark = [pytest.mark.root, *ONLY_IN_GUEST, pytest.mark.parametrize("mode", ["always"])]

MAX_ENTRY_COUNT = 64
MAX_HOLD_TIME_S = 60


@pytest.fixture
def set_entry_limit():
    """The limit is global, and writable only through the initial namespace's file."""
    def write_limit(value):
        file.seek(0)
        file.write(b"%d" % value)

    assert is_in_guest()
    run_command("/sbin/modprobe", "nf_conntrack")
    with pathlib.Path("/proc/sys/net/netfilter/nf_conntrack_max").open("r+b", buffering=0) as file:
        old_limit = int(file.read())
        yield write_limit
        write_limit(old_limit)


def connect_with_full_table(testbed, set_entry_limit):
    """Return the clients, which wait for a greeting."""
    completions = []
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.start_application("greeting")
    testbed.start_syntick()
    # Conntrack evicts no established connection.
    listener = testbed.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
    for _ in range(2 * MAX_ENTRY_COUNT):
        testbed.enter_context(socket.create_connection(listener.getsockname()))
    testbed.relay.rule = lambda segment: 0 if segment.is_syn else completions.append(segment)
    clients = [testbed.connect(service) for service in SERVICES]
    wait_until(lambda: len({segment.sequence for segment in completions}) == len(clients), "the completions")
    set_entry_limit(MAX_ENTRY_COUNT)
    testbed.relay.rule = lambda segment: 0
    for segment in completions:
        testbed.relay.deliver_segment(segment)
    assert not select.select(clients, [], [], 2)[0], "a client was served or reset despite the full table"
    return clients


@pytest.mark.parametrize("has_nat", [False, True])
def test_client_is_served_once_the_table_has_room(set_entry_limit, relayed_testbed, has_nat):
    if has_nat:
        add_masquerading(relayed_testbed)
    clients = connect_with_full_table(relayed_testbed, set_entry_limit)
    set_entry_limit(1 << 16)
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


def test_client_is_reset_if_the_table_stays_full(set_entry_limit, relayed_testbed):
    for client in connect_with_full_table(relayed_testbed, set_entry_limit):
        client.settimeout(MAX_HOLD_TIME_S + 10)
        with pytest.raises(ConnectionResetError):
            client.recv(1)

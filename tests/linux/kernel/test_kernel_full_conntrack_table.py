"""A cookie client that meets a full conntrack table is served once it has room, or else reset."""

import pathlib
import select
import socket
import time

import pytest

from drivers.guest import is_in_guest
from support.admission_suite import GREETING
from support.host_features import add_masquerading
from support.kernel_host import SERVICE_PORT, SERVICES, receive_exactly
from support.processes import run_command
from support.routed_host import ONLY_IN_GUEST, STATEFUL_FIREWALL, load_ruleset
from support.waiting import wait_until
from test_kernel_firewall import MASQUERADE, replace_ruleset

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


def fill_table_almost(testbed, set_entry_limit):
    """To over 31/32, so that conntrack drops no packet."""
    entry_count, free_count = 16_000, 400
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_udp_timeout", 3600)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for port in range(1, entry_count + 1):
            sender.sendto(b"", ("127.0.0.1", port))
    actual_count = int(pathlib.Path("/proc/sys/net/netfilter/nf_conntrack_count").read_text())
    assert actual_count >= entry_count
    set_entry_limit(actual_count + free_count)


def test_almost_full_table_changes_no_verdict_on_a_closed_port(set_entry_limit, testbed):
    """The first services are refused, and the others are ranges with closed ports that nothing uses."""
    open_port = SERVICE_PORT + 1
    ranges = [f"{service.rpartition(':')[0]}:{open_port}-{open_port + 2}" for service in SERVICES]
    replace_ruleset(testbed, MASQUERADE + f"""
      chain redirection {{ type nat hook prerouting priority dstnat; tcp dport 9 redirect to 10; }}
      chain rules {{ type filter hook input priority 0
        tcp dport {{ {SERVICE_PORT}, {open_port + 1}, {open_port + 2} }} drop; }};""")
    for port in range(SERVICE_PORT, open_port + 2):
        testbed.create_listener(port)
    testbed.node = testbed.start_server(services=[*SERVICES, *ranges], wait_for_ready=False)

    def has_only_refusals():
        problems = testbed.get_problems()
        return problems.count("refuse the self-test") == len(SERVICES) and "conntrack" not in problems

    wait_until(has_only_refusals, "the refusals")
    fill_table_almost(testbed, set_entry_limit)
    testbed.create_listener(open_port + 2)
    for _ in range(6):  # for several rounds of the self-test
        time.sleep(1)
        assert has_only_refusals(), testbed.get_problems()

"""Handshakes and first flights on paths that lose, reorder, inspect or batch packets."""

import collections
import functools
import itertools
import socket
import time

import pytest

from support.admission_suite import GREETING
from support.kernel_host import INTERFACE, SERVICES, receive_exactly
from support.linux_clients import run_clients
from support.packet_relay import DROP, drop_first_match
from support.processes import run_syntick
from support.routed_host import (CLIENT_SUBNET, COOKIE_MODES, STATEFUL_FIREWALL, also_in_guest,
                                 get_network_statistics, get_subnet_addresses, load_ruleset, without_cookies)
from support.scripted_tcp import subtract_sequences
from support.waiting import TIMEOUT_S

pytestmark = pytest.mark.root
INITIAL_RTO_S = 1  # of a connection without an RTT sample
NO_DELAY = (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def test_server_timestamps_advance_no_faster_than_time(relayed_testbed):
    """Some firewalls drop the segments of a peer whose timestamps jump."""
    def record_timestamp(segment):
        if not segment.is_to_server:
            timestamps[segment.client_port].append(segment.timestamp)
        return 0

    timestamps = collections.defaultdict(list)
    relayed_testbed.relay.rule = record_timestamp
    relayed_testbed.start_application()
    relayed_testbed.start_syntick()
    start_time = time.monotonic()
    relayed_testbed.check_issuer(run_clients(relayed_testbed.request_echo))
    max_step_ms = 1000 * (time.monotonic() - start_time + 1)
    steps_ms = [subtract_sequences(later, earlier)
                for values in timestamps.values() for earlier, later in itertools.pairwise(values)]
    assert 0 <= min(steps_ms) and max(steps_ms) <= max_step_ms


@pytest.mark.parametrize("kind", ["echo", "greeting"])
def test_lost_first_response_is_repeated_before_the_initial_timeout(relayed_testbed, kind):
    def drop_first_response(segment):
        if segment.is_to_server or segment.payload_size == 0:
            return 0
        send_times[segment.client_port].append(time.monotonic())
        return DROP if len(send_times[segment.client_port]) == 1 else 0

    testbed = relayed_testbed
    send_times = collections.defaultdict(list)
    testbed.relay.rule = drop_first_response
    testbed.start_application(kind)
    testbed.start_syntick()
    for service in SERVICES:
        testbed.server.set_sysctl("net.ipv4.tcp_no_metrics_save", 1)  # each connection is a client's first
        send_times.clear()
        run_clients(testbed.request_echo if kind == "echo" else functools.partial(receive_greeting, testbed),
                    services=[service])
        # A slow machine only lengthens a delay, so the shortest is the timer's.
        assert min(times[1] - times[0] for times in send_times.values()) < 0.6 * INITIAL_RTO_S


def receive_greeting(testbed, service, port):
    with testbed.connect(service, port) as client:
        assert receive_exactly(client, len(GREETING)) == GREETING


@without_cookies
def test_greeting_arrives_although_the_last_ack_is_lost(relayed_testbed):
    relayed_testbed.relay.rule = rule = drop_first_match(lambda segment: segment.is_bare_ack)
    relayed_testbed.start_application("greeting")
    relayed_testbed.start_syntick()
    assert len(run_clients(functools.partial(receive_greeting, relayed_testbed))) == len(rule.dropped_ports)


def disable_client_retransmissions(testbed):
    """A client's timers would measure the machine's load. Without them, a lost segment is a timeout."""
    testbed.clients.set_sysctl("net.ipv4.tcp_early_retrans", 0)
    testbed.clients.set_sysctl("net.ipv4.tcp_recovery", 0)
    testbed.clients.run_ip(*(f"route replace default via {address} rto_min {2 * TIMEOUT_S}s"
                             for address in get_subnet_addresses(CLIENT_SUBNET, 254)))


def test_later_segment_may_overtake_the_completion(relayed_testbed):
    """Linux keeps the early segment. With a cookie, the client may have to repeat it."""
    def reorder_first_flight(segment):
        if not segment.is_to_server or segment.is_syn:
            return 0
        if segment.payload_size > 1200:
            return 0.02
        return drop_first_ack(segment)

    testbed = relayed_testbed
    drop_first_ack = drop_first_match(lambda segment: segment.is_bare_ack)
    testbed.relay.rule = reorder_first_flight
    if testbed.mode not in COOKIE_MODES:
        disable_client_retransmissions(testbed)
    testbed.start_application()
    testbed.start_syntick()
    run_clients(functools.partial(testbed.request_echo, size=1750, options=[NO_DELAY]))


@pytest.mark.slow
@without_cookies
def test_repeated_syn_gets_the_same_sequence_number_in_the_next_slot(relayed_testbed, tmp_path):
    """A NAT that sees two different SYN-ACKs may drop the connection."""
    def drop_syn_acks(segment):
        if segment.is_to_server or not segment.is_syn:
            return 0
        sequences[segment.client_port].add(segment.sequence)
        return DROP if time.monotonic() < end_time else 0

    slot_length_s = 2.5
    keyring_path = tmp_path / "short.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", 1, "--max-clock-skew-s", 1)
    sequences = collections.defaultdict(set)
    relayed_testbed.start_application()
    relayed_testbed.start_syntick(keyring=keyring_path)
    end_time = time.monotonic() + slot_length_s + 0.2
    relayed_testbed.relay.rule = drop_syn_acks
    run_clients(relayed_testbed.request_echo)
    assert {len(values) for values in sequences.values()} == {1}


def moderate_interrupts(testbed, features):
    """Make the server's link receive like a NIC: wire-sized frames, in one GRO batch per 200 microseconds."""
    testbed.gateway.run_command("ethtool", "--offload", INTERFACE, "tx", "off")
    testbed.server.run_command("ethtool", "--offload", INTERFACE, "gro", "on", *features)
    testbed.server.run_command("unshare", "--mount", "sh", "-ec", f"""mount -t sysfs sysfs /sys
        echo 200000 > /sys/class/net/{INTERFACE}/gro_flush_timeout
        echo 100 > /sys/class/net/{INTERFACE}/napi_defer_hard_irqs""")


@also_in_guest
@pytest.mark.parametrize("features, ruleset",
                         [([], ""), (["rx-gro-list", "on"], ""), ([], STATEFUL_FIREWALL)],
                         ids=["gro", "gro_list", "stateful_firewall"])
def test_first_flight_in_one_gro_batch_needs_no_retransmission(testbed, features, ruleset):
    def request_echoes(service, _):
        return {testbed.request_echo(service, size=size) for size in [100, 3000, 10_000] * 10}

    moderate_interrupts(testbed, features)
    disable_client_retransmissions(testbed)
    load_ruleset(testbed.server, ruleset)
    testbed.start_application()
    testbed.start_syntick()
    testbed.check_issuer(set.union(*run_clients(request_echoes, 2)))
    statistics = get_network_statistics(testbed.clients)
    assert statistics["TcpRetransSegs"] == statistics["TcpExtTCPSynRetrans"]

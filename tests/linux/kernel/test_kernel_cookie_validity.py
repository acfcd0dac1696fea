"""Known issues: a server refuses a genuine cookie, or accepts a revoked or used one."""

import contextlib
import time

import pytest

from cookie_reference import reference
from harness.clock import FakeClock
from support.fleet import wait_for_generation
from support.kernel_host import SERVICE_IPV4, KernelHost, check_echo
from support.known_issues import check_promise
from support.linux_clients import has_cookie
from support.packet_relay import DROP
from support.processes import run_syntick
from support.scripted_tcp import Connector, PortDemultiplexer, get_option, get_payload, subtract_sequences
from support.tunnel import make_reply, make_syn
from support.waiting import wait_until
from test_kernel_key_changes import create_next_keyring, install_keyring
from test_kernel_keys import get_offset_to_slot, read_key

pytestmark = [pytest.mark.root, pytest.mark.slow]

REQUEST = b"request"


def connect_without_completion(testbed):
    """The client's next segment after the relay's rule is reset completes its handshake."""
    testbed.relay.rule = lambda segment: 0 if segment.is_syn else DROP
    client = testbed.connect(SERVICE_IPV4)
    assert has_cookie(client)
    return client


def is_request_served(link, segment):
    """Retransmit `segment` until the server echoes its payload or resets it."""
    def receive_final_reply():
        link.send_packets(segment)
        replies = iter(lambda: link.receive_packet(0.3), None)
        return next((reply for reply in replies if reply.dport == segment.sport
                     and (get_payload(reply) or reply["TCP"].flags.R)), None)

    return get_payload(wait_until(receive_final_reply, "an echo or a reset")) == get_payload(segment)


def wait_for_lease_renewal():
    time.sleep(2)


def expect_reset(is_expected):
    return pytest.raises(ConnectionResetError) if is_expected else contextlib.nullcontext()


@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize("mode", ["always"])
def test_emergency_rotation_resets_a_handshake_in_flight(relayed_testbed, keyring_path, is_rotated):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    client = connect_without_completion(testbed)
    if is_rotated:
        install_keyring(create_next_keyring(keyring_path), keyring_path)
        wait_for_generation(testbed.node, 2)
        wait_for_lease_renewal()
    testbed.relay.rule = lambda segment: 0
    with expect_reset(is_rotated):
        check_echo(client)


@pytest.mark.parametrize("is_key_late", [False, True])
@pytest.mark.parametrize("mode", ["auto"])
def test_filter_client_is_reset_by_a_server_that_lacks_the_emergency_key(testbed, keyring_path, is_key_late):
    next_path = create_next_keyring(keyring_path)
    testbed.start_application()
    testbed.start_syntick(keyring=keyring_path if is_key_late else next_path)
    testbed.start_filter(keyring=next_path)
    testbed.insert_filter()
    with expect_reset(is_key_late):
        testbed.request_echo(SERVICE_IPV4)


def test_revoked_key_opens_no_connection(host, keyring_path):
    host.start_application()
    node, link = host.start_server(), host.open_link()
    segment = make_reply(link.exchange_packet(make_syn(SERVICE_IPV4)), REQUEST)
    install_keyring(create_next_keyring(keyring_path), keyring_path)
    wait_for_generation(node, 2)
    assert not is_request_served(link, segment)


@pytest.mark.parametrize("is_stepped", [False, True])
@pytest.mark.parametrize("mode", ["always"])
def test_old_cookie_survives_the_correction_of_the_clock(relayed_testbed, keyring_path, tmp_path, is_stepped):
    keyring_path.unlink()
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", 20, "--max-clock-skew-s", 1)
    testbed, key = relayed_testbed, read_key(keyring_path)
    slot_length_s = reference.get_slot_length_ms(key) / 1000
    offset_s = 25 * slot_length_s + get_offset_to_slot(key, -4)
    clock = FakeClock(tmp_path / "clock", offset_s)
    testbed.start_application()
    testbed.start_syntick(environment=clock.environment)
    wait_until(lambda: 1 < (time.time() + offset_s) % slot_length_s < slot_length_s - 1, "a slot's interior")
    client = connect_without_completion(testbed)
    time.sleep(-(time.time() + offset_s) % slot_length_s + key.validity_s / 2 + 2)
    if is_stepped:
        clock.set_offset(0)
        wait_until(lambda: testbed.node.get_status()["clock"]["step_count"], "the clock step")
        wait_for_lease_renewal()
    testbed.relay.rule = lambda segment: 0
    check_echo(client)


@pytest.mark.parametrize("is_other_server", [False, True])
def test_without_peer_only_another_server_serves_a_replay(host, nodes, keyring_path, is_other_server):
    """A limit: without messages, no server knows another's completions."""
    host.start_application()
    host.start_server()
    link = host.open_link()
    segment = make_reply(link.exchange_packet(make_syn(SERVICE_IPV4)), REQUEST)
    assert is_request_served(link, segment)
    host.server.run_command("ss", "--kill", "--tcp", f"dport = :{segment.sport}")
    if is_other_server:
        host = host.enter_context(KernelHost(nodes, keyring_path))
        host.start_application()
        host.start_server()
    assert is_request_served(host.open_link(), segment) == is_other_server


@pytest.mark.parametrize("has_first_session", [False, True])
def test_without_peer_a_moved_first_request_opens_a_connection(host, nodes, keyring_path, has_first_session):
    """A limit: without messages, a session that has moved looks like one whose last ACK was lost."""
    first_application = host.start_application()
    host.start_server()
    link = host.open_link()
    syn_ack = link.exchange_packet(make_syn(SERVICE_IPV4))
    if has_first_session:
        link.send_packets(make_reply(syn_ack))
        wait_until(lambda: first_application.peers, "the first server's session")
    second_host = host.enter_context(KernelHost(nodes, keyring_path))
    second_host.start_application()
    second_host.start_server()
    assert is_request_served(second_host.open_link(), make_reply(syn_ack, REQUEST))
    assert len(first_application.peers) == has_first_session


def test_zero_echo_draws_an_ack_that_advances_the_paws_reference(host):
    host.start_application()
    host.start_server()
    link = PortDemultiplexer(host.open_link())
    connection = Connector(link, link, SERVICE_IPV4).request_cookie()
    syn_ack_timestamp, connection.timestamp_echo = connection.timestamp_echo, 0
    connection.send_segment()
    connection.receive_until(lambda: connection.received_packets)
    ack = connection.received_packets[0]
    assert connection.get_server_offset(ack) == 0
    assert subtract_sequences(get_option(ack, "Timestamp")[0], syn_ack_timestamp) >= 0


@pytest.mark.parametrize("has_zero_echo", [False, True])
def test_timestamp_passes_paws_after_an_idle_day_or_34_minutes_after_a_zero_echo(host, has_zero_echo):
    """Extrapolates from each first segment, as if it was lost."""
    idle_time_ms = 34 * 60_000 if has_zero_echo else 86_400_000
    host.start_application("greeting")
    host.start_server()
    link = PortDemultiplexer(host.open_link())
    connector = Connector(link, link, SERVICE_IPV4)
    for _ in range(1000 if has_zero_echo else 100):
        connection = connector.request_cookie()
        syn_ack_timestamp = connection.timestamp_echo
        if has_zero_echo:
            connection.timestamp_echo = 0
        connection.send_segment()
        timestamp = get_option(connection.receive_segment(), "Timestamp")[0]
        connection.send_segment(flags="R")
        check_promise(subtract_sequences(timestamp + idle_time_ms, syn_ack_timestamp) >= 0,
                      f"{timestamp=} plus {idle_time_ms=} is before {syn_ack_timestamp=}")

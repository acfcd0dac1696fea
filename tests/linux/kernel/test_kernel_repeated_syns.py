"""A repeated SYN gets the sequence number of the first, whoever answers it. A NAT follows only one."""

import collections
import contextlib
import shutil
import signal
import socket
import time

import pytest

from harness.admin import parse_endpoint
from harness.clock import FakeClock
from support.admission_suite import GREETING
from support.kernel_host import SERVICE_PORT, SERVICES, check_echo, receive_exactly
from support.linux_clients import SAVE_SYN
from support.packet_relay import DROP, drop_first_match
from support.processes import run_syntick
from support.routed_host import CLIENT_ADDRESSES, FLOODED_BACKLOG, LIGHT_FLOOD_RATE, get_network_statistics
from support.slots import get_remaining_slot_s, make_long_slot_options
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

CLIENT_COUNT = 10
FLOOD_HOLD_S = 2.6  # with one sample
SLOT_S, SLOT_OPTIONS = 6, ("--validity-s", 8, "--max-clock-skew-s", 1)


class SequenceMismatchError(AssertionError):
    """A client's SYN-ACKs have different sequence numbers."""


@pytest.fixture
def key_options():
    return make_long_slot_options()


@pytest.fixture
def keyring_path(tmp_path, key_options):
    path = tmp_path / "keyring.toml"
    run_syntick("keys", "init", "--keyring", path, *key_options)
    return path


@contextlib.contextmanager
def check_repeated_syns(testbed, ports=(0,) * CLIENT_COUNT):
    """Clients send a SYN before the block, and lose each SYN-ACK until they repeat the SYN after it."""
    def record_segment(segment):
        if segment.is_syn and not segment.is_to_server:
            sequences[segment.client_port].add(segment.sequence)
            return 0 if segment.client_port in repeating_ports else DROP
        if segment.is_syn and is_block_over:
            repeating_ports.add(segment.client_port)
        return 0

    sequences, repeating_ports, is_block_over = collections.defaultdict(set), set(), False
    testbed.relay.rule = record_segment
    clients = {testbed.create_client(service, port, timeout_s=0): service
               for service, port in zip(SERVICES * (CLIENT_COUNT // 2), ports)}
    for client, service in clients.items():
        client.connect_ex(parse_endpoint(service))
    wait_until(lambda: len(sequences) == CLIENT_COUNT, "each first SYN-ACK")
    yield
    is_block_over = True
    for client in clients:
        client.settimeout(3 * TIMEOUT_S)
        check_echo(client)
    if (counts := [len(values) for values in sequences.values()]) != [1] * CLIENT_COUNT:
        raise SequenceMismatchError(f"sequence numbers per client: {counts}")


def wait_for_filter_generation(testbed, generation):
    with testbed.filter_host.enter():
        wait_until(lambda: testbed.filter_node.get_status()["keyring"]["generation"] == generation,
                   f"generation {generation} on the filter")


def expect_two_numbers(is_expected):
    """The limit for a repeat in another slot. Each client is served all the same: it has no NAT."""
    return pytest.raises(SequenceMismatchError) if is_expected else contextlib.nullcontext()


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("uses_xdp", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_unannounced_loss_of_a_filter(relayed_testbed, uses_xdp):
    testbed = relayed_testbed
    if uses_xdp:
        testbed.enable_xdp()
    testbed.start_application()
    testbed.start_syntick()
    assert all(map(testbed.request_echo, SERVICES))
    with check_repeated_syns(testbed):
        testbed.remove_filter()
        time.sleep(FLOOD_HOLD_S)


@pytest.mark.parametrize("mode", ["auto"])
def test_loss_of_a_filter_that_some_syns_bypass(relayed_testbed):
    """Such as those of a health check."""
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    testbed.start_filter()
    for service in SERVICES:
        assert not testbed.request_echo(service)
        testbed.insert_filter()
        assert testbed.request_echo(service)
        testbed.remove_filter()
    testbed.insert_filter()
    with check_repeated_syns(testbed):
        testbed.remove_filter()


@pytest.mark.parametrize("mode", ["filter"])
def test_restart_with_new_services_at_the_head_of_the_list(relayed_testbed):
    testbed, new_port = relayed_testbed, SERVICE_PORT + 1
    new_services = [service.replace(f":{SERVICE_PORT}", f":{new_port}") for service in SERVICES]
    testbed.start_application()
    testbed.start_application(port=new_port)
    testbed.start_syntick()
    wait_until(lambda: all(map(testbed.request_echo, SERVICES)), "a filter's cookie for each service")
    testbed.remove_filter()
    with check_repeated_syns(testbed):
        testbed.node.stop(signal.SIGKILL)
        services = [*new_services, *SERVICES]
        # Public addresses pair with the services by position, and are part of the cookie.
        testbed.start_server(*(f"--public-address={service}" for service in services), services=services)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
def test_end_of_a_flood(relayed_testbed):
    testbed = relayed_testbed
    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", 0)
    testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    with contextlib.ExitStack() as stack:
        with testbed.run_flood(LIGHT_FLOOD_RATE):
            stack.enter_context(check_repeated_syns(testbed))
        time.sleep(FLOOD_HOLD_S)


@pytest.mark.parametrize("mode", ["auto"])
def test_end_of_standby(relayed_testbed):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    testbed.start_filter(arguments=("--standby-rate", 1, "--standby-hold-s", 3600))
    testbed.insert_filter()
    with check_repeated_syns(testbed):
        testbed.send_forged_syns(200)
        with testbed.filter_host.enter():
            wait_until(lambda: not testbed.filter_node.get_status()["on_standby"], "the end of standby")
    assert all(map(testbed.request_echo, SERVICES))


@pytest.mark.parametrize("mode", ["always", pytest.param("filter", marks=pytest.mark.slow)])
def test_activation_of_a_key(relayed_testbed):
    def take_step(step, generation):
        run_syntick("keys", step, "--keyring", testbed.keyring_path, "--no-inventory")
        with (testbed.filter_host or testbed.server).enter():
            wait_until(lambda: issuer.get_status()["keyring"]["generation"] == generation, f"the {step} step")

    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    issuer = testbed.filter_node or testbed.node
    take_step("stage", 2)
    with check_repeated_syns(testbed):
        take_step("activate", 3)


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("service", SERVICES)
def test_late_copy_of_a_sessions_syn_gets_no_syn_ack(relayed_testbed, service):
    """It would set a NAT's entry back to the handshake."""
    testbed, segments = relayed_testbed, []
    testbed.relay.rule = lambda segment: segments.append(segment) or 0
    testbed.start_application()
    testbed.start_syntick()
    with testbed.connect(service) as client:
        check_echo(client)
        syn, earlier_count = segments[0], len(segments)
        testbed.relay.deliver_segment(syn)
        check_echo(client)
    assert syn.is_syn and not any(segment.is_syn for segment in segments[earlier_count:])


@pytest.mark.slow
@pytest.mark.parametrize("precedes_insertion", [False, True])
@pytest.mark.parametrize("mode", ["auto"])
def test_late_copy_of_a_syn_is_answered_only_for_an_older_session(relayed_testbed, precedes_insertion):
    """A limit: the filter cannot know of that session."""
    testbed, segments = relayed_testbed, []
    testbed.relay.rule = lambda segment: segments.append(segment) or 0
    testbed.start_application()
    testbed.start_syntick()
    testbed.start_filter()
    if not precedes_insertion:
        testbed.insert_filter()
    with testbed.connect(SERVICES[0]) as client:
        check_echo(client)
        if precedes_insertion:
            testbed.insert_filter()
        syn, earlier_count = segments[0], len(segments)
        assert syn.is_syn
        testbed.relay.deliver_segment(syn)
        check_echo(client)
        check_echo(client)  # the first reply may overtake the SYN-ACK
    assert any(segment.is_syn for segment in segments[earlier_count:]) == precedes_insertion


@pytest.mark.slow
@pytest.mark.parametrize("had_filter", [False, True])
@pytest.mark.parametrize("mode", ["auto"])
def test_linux_answers_without_a_flood_or_a_filter(testbed, had_filter):
    testbed.start_application()
    testbed.start_syntick()
    if had_filter:
        testbed.start_filter()
        testbed.insert_filter()
        assert all(map(testbed.request_echo, SERVICES))
        testbed.remove_filter()
    assert not any(map(testbed.request_echo, SERVICES))


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto", "always"])
@pytest.mark.parametrize("key_options", [("--validity-s", 6, "--max-clock-skew-s", 1)])
def test_change_of_the_slot(relayed_testbed, mode):
    """A stateless node cannot tell that a SYN first came in another slot."""
    relayed_testbed.start_application()
    relayed_testbed.start_syntick()
    with expect_two_numbers(mode == "always"), check_repeated_syns(relayed_testbed):
        time.sleep(5)  # one slot


@pytest.mark.slow
@pytest.mark.parametrize("has_skew", [False, True])
@pytest.mark.parametrize("mode, key_options", [("always", ("--validity-s", 4, "--max-clock-skew-s", 5))])
def test_removal_just_after_the_servers_slot_has_changed(relayed_testbed, tmp_path, has_skew):
    """With skew, the filter is still in the previous slot."""
    clock = FakeClock(tmp_path / "clock")
    clock.set_offset(-4.8 if has_skew else 0)
    relayed_testbed.start_application()
    relayed_testbed.start_syntick()
    relayed_testbed.start_filter(environment=clock.environment)
    relayed_testbed.insert_filter()
    time.sleep(get_remaining_slot_s(12) + 0.2)
    with expect_two_numbers(has_skew), check_repeated_syns(relayed_testbed):
        relayed_testbed.remove_filter()


@pytest.mark.parametrize("options", [
    pytest.param([], id="control"),
    pytest.param([(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)], id="defers_accept"),
    pytest.param([SAVE_SYN], id="saves_syn", marks=pytest.mark.xfail(
        strict=True, raises=SequenceMismatchError, reason="F1: the handshake keeps Linux's number"))])
@pytest.mark.parametrize("mode", ["auto"])
def test_unannounced_insertion(relayed_testbed, options):
    relayed_testbed.start_application(options=options)
    relayed_testbed.start_syntick()
    relayed_testbed.start_filter()
    with check_repeated_syns(relayed_testbed):
        relayed_testbed.insert_filter()


def start_disagreeing_nodes(testbed, cause, behavior, options=()):
    """The filter is outside the path, and gives a SYN another number than the server does."""
    filter_keyring_path = None
    if cause == "missed_activation":
        run_syntick("keys", "stage", "--keyring", testbed.keyring_path, "--no-inventory")
        filter_keyring_path = shutil.copy(testbed.keyring_path, testbed.keyring_path.with_name("filter.toml"))
        for step in ("activate", "retire"):
            run_syntick("keys", step, "--keyring", testbed.keyring_path, "--no-inventory")
    testbed.start_application(behavior, options=[*options, *[SAVE_SYN] * (cause == "saved_syn")])
    testbed.start_syntick()
    testbed.start_filter(filter_keyring_path)


@pytest.mark.guest
@pytest.mark.parametrize("mode", ["auto"])
def test_insertion_after_a_lost_syn_ack_leaves_one_number_in_flight(relayed_testbed):
    """If the server's timer repeated its number, the client could adopt that, and its NAT the filter's."""
    def record_segment(segment):
        port = segment.client_port
        if not segment.is_syn:
            return 0
        if segment.is_to_server:
            return 0 if port not in sequences or has_timer_run else DROP
        if segment.sequence in sequences.get(port, [])[:1] and time.monotonic() > second_repeat_s:
            return DROP  # F1: the server skips only the first repeat
        sequences.setdefault(port, []).append(segment.sequence)
        return 0 if has_timer_run else DROP

    testbed, sequences, has_timer_run = relayed_testbed, {}, False
    start_disagreeing_nodes(testbed, "saved_syn", "echo")
    second_repeat_s = time.monotonic() + 2.9  # the timer runs no earlier than 1 s and 3 s after a SYN
    testbed.relay.rule = record_segment
    clients = {testbed.create_client(service, timeout_s=0): service for service in SERVICES * 2}
    for client, service in clients.items():
        client.connect_ex(parse_endpoint(service))
    wait_until(lambda: len(sequences) == len(clients), "each first SYN-ACK")
    testbed.insert_filter()
    wait_until(lambda: get_network_statistics(testbed.server)["TcpExtTCPSynRetrans"] >= len(clients),
               "the timer of each half-open socket")
    has_timer_run = True
    for client in clients:
        client.settimeout(TIMEOUT_S)
        check_echo(client)
    for lost, *later in sequences.values():
        assert len(set(later)) == 1 and lost not in later


@pytest.mark.slow
@pytest.mark.parametrize("cause", ["saved_syn", "missed_activation"])
@pytest.mark.parametrize("host_limit, listener_limit", [(5, None), (2, None), (1, None), (5, 1)])
@pytest.mark.parametrize("mode", ["auto"])
def test_client_that_loses_its_last_ack_is_greeted_although_nodes_may_disagree(
        relayed_testbed, cause, host_limit, listener_limit):
    """With a retry limit of 1, the first repeat of the SYN-ACK is the only one."""
    testbed = relayed_testbed
    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", host_limit)
    options = [(socket.IPPROTO_TCP, socket.TCP_SYNCNT, listener_limit)] if listener_limit else []
    start_disagreeing_nodes(testbed, cause, "greeting", options)
    testbed.relay.rule = rule = drop_first_match(lambda segment: segment.is_to_server and segment.is_bare_ack)
    for client in [testbed.connect(service) for service in SERVICES]:
        assert receive_exactly(client, len(GREETING)) == GREETING
    assert len(rule.dropped_ports) == len(SERVICES)


@pytest.mark.parametrize("mode", ["auto"])
def test_rotation_skips_no_repeat_for_a_lost_last_ack(relayed_testbed):
    def count_syn_ack(segment):
        syn_ack_counts[segment.client_port] += segment.is_syn and not segment.is_to_server
        return drop_ack(segment)

    testbed, syn_ack_counts = relayed_testbed, collections.Counter()
    drop_ack = drop_first_match(lambda segment: segment.is_to_server and segment.is_bare_ack)
    start_disagreeing_nodes(testbed, "missed_activation", "greeting")
    testbed.relay.rule = count_syn_ack
    initial_count = get_network_statistics(testbed.server)["TcpExtTCPSynRetrans"]
    for client in [testbed.connect(service) for service in SERVICES]:
        assert receive_exactly(client, len(GREETING)) == GREETING
    repeat_count = get_network_statistics(testbed.server)["TcpExtTCPSynRetrans"] - initial_count
    assert repeat_count >= len(SERVICES)
    wait_until(lambda: sum(syn_ack_counts.values()) >= len(SERVICES) + repeat_count, "every repeated SYN-ACK")


@pytest.mark.parametrize("cause", ["saved_syn", "missed_activation"])
@pytest.mark.parametrize("mode", ["auto"])
def test_deferred_accept_ends_with_the_first_repeat_although_nodes_may_disagree(relayed_testbed, cause):
    def count_syn_ack(segment):
        syn_ack_counts[segment.client_port] += segment.is_syn and not segment.is_to_server
        return 0

    def is_greeted_without_skip(service):
        initial_count = get_network_statistics(testbed.server)["TcpExtTCPSynRetrans"]
        client = testbed.connect(service)
        assert receive_exactly(client, len(GREETING)) == GREETING
        repeat_count = get_network_statistics(testbed.server)["TcpExtTCPSynRetrans"] - initial_count
        return syn_ack_counts[client.getsockname()[1]] == 1 + repeat_count

    testbed, syn_ack_counts = relayed_testbed, collections.Counter()
    start_disagreeing_nodes(testbed, cause, "greeting", [(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)])
    testbed.relay.rule = count_syn_ack
    for service in SERVICES:  # an ACK that the relay delays for 1 s counts as lost, so another client follows
        wait_until(lambda: is_greeted_without_skip(service), "a greeting without a skipped SYN-ACK")


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
def test_return_to_standby_before_any_completion(relayed_testbed):
    def is_on_standby():
        with testbed.filter_host.enter():
            return testbed.filter_node.get_status()["on_standby"]

    testbed = relayed_testbed
    testbed.start_application(backlog=4096)  # the SYNs that pass start no cookies
    testbed.start_syntick()
    testbed.start_filter(arguments=("--standby-rate", 50, "--standby-hold-s", 1))
    testbed.insert_filter()
    with contextlib.ExitStack() as stack:
        with testbed.run_flood(LIGHT_FLOOD_RATE):
            wait_until(lambda: not is_on_standby(), "the end of standby")
            stack.enter_context(check_repeated_syns(testbed))
            assert CLIENT_ADDRESSES[0] not in testbed.server.run_command("ss", "-tnH", "state", "syn-recv")
        wait_until(is_on_standby, "the return to standby")


@pytest.mark.slow
@pytest.mark.parametrize("mode, key_options", [("filter", SLOT_OPTIONS)])
def test_return_of_a_filter_in_a_later_slot(relayed_testbed):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    wait_until(lambda: all(map(testbed.request_echo, SERVICES)), "a filter's cookie for each service")
    testbed.remove_filter()
    time.sleep(max(FLOOD_HOLD_S, get_remaining_slot_s(SLOT_S) + 0.2))
    with check_repeated_syns(testbed):
        testbed.insert_filter()


@pytest.mark.parametrize("mode", ["filter"])
def test_loss_of_a_filter_while_tuples_are_in_time_wait(relayed_testbed):
    testbed, ports = relayed_testbed, range(2000, 2000 + CLIENT_COUNT)
    testbed.start_application("echo-once")
    testbed.start_syntick()
    for service, port in zip(SERVICES * (CLIENT_COUNT // 2), ports):
        with testbed.connect(service, port) as client:
            check_echo(client)
            assert client.recv(1) == b""
    wait_until(lambda: not testbed.clients.run_command("ss", "-tanH"), "the clients' sockets to close")
    with check_repeated_syns(testbed, ports):
        testbed.remove_filter()


@pytest.mark.parametrize("outage_s", [0, pytest.param(8, marks=pytest.mark.slow)])
@pytest.mark.parametrize("mode", ["always"])
def test_restart_of_a_filter_while_an_activation_is_pending(relayed_testbed, outage_s):
    testbed = relayed_testbed
    run_syntick("keys", "stage", "--keyring", testbed.keyring_path, "--no-inventory")
    testbed.start_application()
    testbed.start_syntick()
    testbed.start_filter()
    testbed.insert_filter()
    run_syntick("keys", "activate", "--keyring", testbed.keyring_path, "--no-inventory")
    wait_for_filter_generation(testbed, 3)
    with check_repeated_syns(testbed):
        testbed.filter_node.stop(signal.SIGKILL)
        time.sleep(outage_s)
        testbed.start_filter()


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=SequenceMismatchError, reason="F2: the nodes have different keys")
@pytest.mark.parametrize("mode, key_options", [("always", SLOT_OPTIONS)])
def test_loss_of_a_filter_that_reads_an_activation_one_slot_later(relayed_testbed, tmp_path):
    """It keeps its key until the end of that slot."""
    def has_server_activated():
        keyring = testbed.node.get_status()["keyring"]
        return keyring["generation"] == 3 and not keyring.get("activation_pending")

    def deliver_keyring_to_filter():
        shutil.copy(testbed.keyring_path, tmp_path / "copy.toml").replace(filter_keyring_path)

    testbed, filter_keyring_path = relayed_testbed, tmp_path / "filter-keyring.toml"
    run_syntick("keys", "stage", "--keyring", testbed.keyring_path, "--no-inventory")
    deliver_keyring_to_filter()
    testbed.start_application()
    testbed.start_syntick()
    testbed.start_filter(filter_keyring_path)
    testbed.insert_filter()
    run_syntick("keys", "activate", "--keyring", testbed.keyring_path, "--no-inventory")
    wait_until(has_server_activated, "the server's activation", timeout_s=SLOT_S + TIMEOUT_S)
    deliver_keyring_to_filter()
    wait_for_filter_generation(testbed, 3)
    with check_repeated_syns(testbed):
        testbed.remove_filter()


@pytest.mark.xfail(strict=True, raises=SequenceMismatchError, reason="F2: the nodes have different keys")
@pytest.mark.parametrize("mode", ["always"])
def test_loss_of_a_filter_that_has_missed_an_activation(relayed_testbed, tmp_path):
    testbed = relayed_testbed
    run_syntick("keys", "stage", "--keyring", testbed.keyring_path, "--no-inventory")
    filter_keyring_path = shutil.copy(testbed.keyring_path, tmp_path / "filter-keyring.toml")
    for step in ("activate", "retire"):
        run_syntick("keys", step, "--keyring", testbed.keyring_path, "--no-inventory")
    testbed.start_application()
    testbed.start_syntick()
    testbed.start_filter(filter_keyring_path)
    testbed.insert_filter()
    with check_repeated_syns(testbed):
        testbed.remove_filter()

"""A repeated SYN gets the sequence number of the first, whoever answers it. A NAT follows only one."""

import collections
import contextlib
import signal
import time

import pytest

from harness.admin import parse_endpoint
from support.kernel_host import SERVICES, check_echo
from support.packet_relay import DROP
from support.processes import run_syntick
from support.routed_host import CLIENT_ADDRESSES, FLOODED_BACKLOG, LIGHT_FLOOD_RATE
from support.slots import make_long_slot_options
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

CLIENT_COUNT = 10
FLOOD_HOLD_S = 2.6  # with one sample


@pytest.fixture
def key_options():
    return make_long_slot_options()


@pytest.fixture
def keyring_path(tmp_path, key_options):
    path = tmp_path / "keyring.toml"
    run_syntick("keys", "init", "--keyring", path, *key_options)
    return path


@contextlib.contextmanager
def check_repeated_syns(testbed):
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
    clients = {testbed.create_client(service, timeout_s=0): service
               for service in SERVICES * (CLIENT_COUNT // 2)}
    for client, service in clients.items():
        client.connect_ex(parse_endpoint(service))
    wait_until(lambda: len(sequences) == CLIENT_COUNT, "each first SYN-ACK")
    yield
    is_block_over = True
    for client in clients:
        client.settimeout(3 * TIMEOUT_S)
        check_echo(client)
    assert [len(values) for values in sequences.values()] == [1] * CLIENT_COUNT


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
@pytest.mark.parametrize("mode", ["auto"])
def test_server_that_cannot_issue_cookies_holds_no_slot(testbed):
    """The last part of a lease only accepts cookies."""
    def count_half_open_connections():
        return len(testbed.server.run_command("ss", "-tnH", "state", "syn-recv").splitlines())

    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", 0)
    testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick("--key-lease-s", 40)  # it issues for an eighth of that
    testbed.node.stop(signal.SIGKILL)
    time.sleep(6)
    testbed.send_forged_syns(FLOODED_BACKLOG)
    assert not any(map(testbed.request_echo, SERVICES))
    wait_until(lambda: count_half_open_connections() == 0, "the half-open connections to expire")
    time.sleep(FLOOD_HOLD_S)
    testbed.start_syntick()
    assert not any(map(testbed.request_echo, SERVICES))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="a stateless node cannot tell that a SYN first came in another slot")
@pytest.mark.parametrize("mode, key_options", [("always", ("--validity-s", 6, "--max-clock-skew-s", 1))])
def test_change_of_the_slot(relayed_testbed):
    relayed_testbed.start_application()
    relayed_testbed.start_syntick()
    with check_repeated_syns(relayed_testbed):
        time.sleep(5)  # one slot


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="the filter cannot know that Linux has answered the SYN")
@pytest.mark.parametrize("mode", ["auto"])
def test_insertion_without_a_wait(relayed_testbed):
    """By hand, or by `insert` while another service is flooded."""
    relayed_testbed.start_application()
    relayed_testbed.start_syntick()
    relayed_testbed.start_filter()
    with check_repeated_syns(relayed_testbed):
        relayed_testbed.insert_filter()


@pytest.mark.slow
@pytest.mark.xfail(strict=True, reason="a server learns of a filter only from a completion")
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

"""Which cookies the program accepts: across slots, clock skew and rotations, with and without the process.

The cookies come from the reference implementation, which can issue one for any key and time.
"""

import dataclasses
import ipaddress
import itertools
import random
import shutil
import signal
import threading
import time
import tomllib

import pytest
from scapy.layers.inet import TCP

from cookie_reference import reference
from cookie_reference.generate import make_completion
from cookie_reference.packets import ACK, Segment, encode_packet
from harness.clock import FakeClock
from support.client_rate import select_client_rate
from support.fleet import wait_for_generation
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES
from support.linux_clients import ClientStream, close_silently
from support.processes import SYNTICK, run_syntick
from support.release import get_released_syntick
from support.routed_host import SERVICE_ADDRESSES
from support.tunnel import CLIENT_IPV4, CLIENT_IPV6, make_syn
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

PROFILE_SHIFT = 27
MAX_ACCEPTED_ACKNOWLEDGEMENT_COUNT = 2**32 // 2**24


def read_key_tables(keyring_path):
    return {table["role"]: table for table in tomllib.loads(keyring_path.read_text())["key"]}


def read_key(keyring_path, role="active"):
    table = read_key_tables(keyring_path)[role]
    parameters = {field.name: table.get(field.name, field.default)
                  for field in dataclasses.fields(reference.Key)}
    return reference.Key(**parameters | {"secret": bytes.fromhex(table["secret"])})


def get_unix_time_ms(offset_s=0):
    return round(1000 * (time.time() + offset_s))


def get_offset_to_slot(key, position_s):
    """The clock offset that puts a node `position_s` after the start of a slot."""
    return round(position_s - time.time() % (reference.get_slot_length_ms(key) / 1000), 3)


class CompletionSender:
    """Finds out which completions open a connection. Each has its own port, and no timestamps."""

    BATCH_SIZE = 500  # below the listener's backlog

    def __init__(self, host):
        self._listener = host.create_listener()
        self._listener.setblocking(False)
        self.link = host.open_link()
        self._ports = itertools.count(1024)

    def make_completions(self, key, unix_time_ms):
        """One for each address family."""
        syns = [Segment(ipaddress.ip_address(source), ipaddress.ip_address(destination), next(self._ports),
                        SERVICE_PORT, random.getrandbits(32), mss=1440, window_scale=8, has_sack=True)
                for source, destination in zip((CLIENT_IPV4, CLIENT_IPV6), SERVICE_ADDRESSES)]
        return [make_completion(syn, reference.answer_syn(key, unix_time_ms, syn)) for syn in syns]

    def find_accepted(self, completions, make_valid_completions):
        """`make_valid_completions()` ends each batch: once those have opened, so has any of the batch."""
        accepted_ports = set()
        for start in range(0, len(completions), self.BATCH_SIZE):
            last_completions = make_valid_completions()
            batch = completions[start:start + self.BATCH_SIZE] + last_completions
            self.link.send_packets(*map(encode_packet, batch))
            wait_until(lambda: self.accept_connections(accepted_ports) >=
                       {completion.source_port for completion in last_completions}, "a valid cookie to open")
        return [completion for completion in completions if completion.source_port in accepted_ports]

    def accept_connections(self, ports):
        while True:
            try:
                connection, peer = self._listener.accept()
            except BlockingIOError:
                return ports
            close_silently(connection)
            ports.add(peer[1])


class WrongVerdict(AssertionError):
    """Distinguishes an expected failure from one in the test's setup."""


def check_verdict(sender, completions, keyring_path, is_accepted, offset_s=0):
    """The server must accept the active key of `keyring_path`. `offset_s` is its clock's."""
    accepted = sender.find_accepted(
        completions, lambda: sender.make_completions(read_key(keyring_path), get_unix_time_ms(offset_s)))
    if accepted != (completions if is_accepted else []):
        raise WrongVerdict(f"{len(accepted)} of {len(completions)} completions were accepted")


def flip_acknowledgement_bits(completion, mask):
    number = (completion.acknowledgement_number - 1) % 2**32 ^ mask
    return dataclasses.replace(completion, acknowledgement_number=(number + 1) % 2**32)


@pytest.mark.slow
@pytest.mark.parametrize("is_process_killed", [False, True], ids=["running", "killed"])
def test_cookie_is_accepted_for_its_validity_across_a_slot_change_and_clock_skew(
        host, keyring_path, tmp_path, is_process_killed):
    """The live slots change twice the skew before a slot starts, and the issuing slot when it starts."""
    key, sender = read_key(keyring_path), CompletionSender(host)
    clock = FakeClock(tmp_path / "clock")
    node = host.start_server(environment=clock.environment)
    offset_s = 700 + get_offset_to_slot(key, -2 * key.max_clock_skew_s - 2)
    clock.set_offset(offset_s)
    wait_until(lambda: node.get_status()["clock"]["step_count"] and node.is_ready(), "the clock step")
    time.sleep(0.5)  # the process renews the program's keys
    if is_process_killed:
        node.stop(signal.SIGKILL)

    def make_completions(age_s=0, skew_s=0):
        return sender.make_completions(key, get_unix_time_ms(offset_s + skew_s - age_s))

    end_time = time.monotonic() + 2 * key.max_clock_skew_s + 3
    while time.monotonic() < end_time:
        cases = itertools.product([0, 60, key.validity_s], [-key.max_clock_skew_s, 0, key.max_clock_skew_s])
        genuine = [completion for case in cases for completion in make_completions(*case)]
        expired = make_completions(age_s=201) + make_completions(age_s=-85)
        assert sender.find_accepted(expired + genuine, make_completions) == genuine
        for service in SERVICES:
            check_issued_cookie(sender, key, service, offset_s)
        time.sleep(0.2)


def check_issued_cookie(sender, key, service, offset_s):
    """Every other node accepts the server's cookie, from now until its validity ends."""
    syn = make_syn(service, source_port=65000, sequence=random.getrandbits(31))
    sender.link.send_packets(syn)
    while (syn_ack := sender.link.receive_packet())[TCP].flags != "SA":
        pass
    completion = Segment(ipaddress.ip_address(syn.src), ipaddress.ip_address(syn.dst), syn.sport, syn.dport,
                         syn.seq + 1, (syn_ack.seq + 1) % 2**32, ACK)
    for delay_s in (-key.max_clock_skew_s, key.validity_s + key.max_clock_skew_s):
        assert reference.validate_completion([key], get_unix_time_ms(offset_s + delay_s), completion)


@pytest.mark.guest
@pytest.mark.parametrize("is_process_killed", [False, True], ids=["running", "killed"])
def test_accepted_acknowledgement_numbers_stay_within_the_forgery_bound(
        host, keyring_path, tmp_path, is_process_killed):
    """Counts them during a rotation: every profile under each past and leased slot, and no other tag."""
    run_syntick("keys", "stage", "--keyring", keyring_path)
    keys, sender = [read_key(keyring_path, role) for role in ("active", "staged")], CompletionSender(host)
    offset_s = get_offset_to_slot(keys[0], 0)  # the live slots next change after 60 s
    node = host.start_server(environment=FakeClock(tmp_path / "clock", offset_s).environment)
    if is_process_killed:
        node.stop(signal.SIGKILL)

    def make_completions(key=keys[0], slot_distance=0):
        return sender.make_completions(key, get_unix_time_ms(offset_s) + slot_distance * slot_length_ms)

    def make_candidates(masks, *arguments):
        return [flip_acknowledgement_bits(completion, mask)
                for mask in masks for completion in make_completions(*arguments)]

    slot_length_ms = reference.get_slot_length_ms(keys[0])
    profile_masks = range(0, 2**32, 2**PROFILE_SHIFT)
    candidates = [candidate for key in keys for slot_distance in range(-5, 16)
                  for candidate in make_candidates(profile_masks, key, slot_distance)]
    accepted = sender.find_accepted(candidates, make_completions)
    assert 2 * len(profile_masks) <= len(accepted) / len(SERVICES) <= MAX_ACCEPTED_ACKNOWLEDGEMENT_COUNT

    tag_masks = [1 << bit for bit in range(PROFILE_SHIFT)] + random.sample(range(1, 2**PROFILE_SHIFT), 100)
    assert sender.find_accepted(make_candidates(tag_masks), make_completions) == []


def test_clock_step_beyond_the_skew_in_a_stalled_rotation_displaces_only_the_oldest_slot(
        host, keyring_path, tmp_path):
    """The slot that has issued before the step would be a seventh live key, which P3 does not allow."""
    for step in ("stage", "activate"):
        run_syntick("keys", step, "--keyring", keyring_path)
    keys, sender = [read_key(keyring_path, role) for role in ("previous", "active")], CompletionSender(host)
    clock = FakeClock(tmp_path / "clock", -300)
    node = host.start_server(environment=clock.environment)
    clock.set_offset(offset_s := get_offset_to_slot(keys[0], 0))  # the oldest slot ended 70 s ago
    wait_until(lambda: node.get_status()["clock"]["step_count"], "the clock step")
    for key, age_s in itertools.product(keys, (0, 30, 60, 90, 110)):
        completions = sender.make_completions(key, get_unix_time_ms(offset_s - age_s))
        check_verdict(sender, completions, keyring_path, key == keys[0] or age_s <= 60, offset_s)


def test_reboot_with_a_backward_clock_step_does_not_revive_an_expired_key(host, keyring_path, tmp_path):
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    for step in ("stage", "activate"):
        run_syntick("keys", step, "--keyring", keyring_path)
    run_syntick("keys", "retire", "--keyring", keyring_path,
                "--rotation-time-ms", get_unix_time_ms(-old_key.validity_s))
    environment = {"STATE_DIRECTORY": tmp_path}  # as in the unit
    node = host.start_server(environment=environment)
    assert node.get_status()["keyring"]["keys"][0]["expired"]
    node.stop()
    run_syntick("server", "detach", "--interface", INTERFACE, "--force")  # loses the maps, as a reboot does
    host.start_server(environment=environment | FakeClock(tmp_path / "clock", -100).environment)
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms(-100)), keyring_path,
                  is_accepted=False, offset_s=-100)


@pytest.mark.parametrize("is_upgrade", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_replay_is_refused_after_a_forced_detach_or_an_upgrade(host, keyring_path, is_upgrade):
    def make_completions():
        return sender.make_completions(key, get_unix_time_ms())

    key, sender = read_key(keyring_path), CompletionSender(host)
    node = host.start_server(program=get_released_syntick() if is_upgrade else SYNTICK)
    completions = make_completions()
    assert sender.find_accepted(completions, make_completions) == completions
    if is_upgrade:
        node.stop()
    else:
        run_syntick("server", "detach", "--interface", INTERFACE, "--force")
    node.process.wait(TIMEOUT_S)
    host.start_server()
    assert sender.find_accepted(completions, make_completions) == []


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "restarted"])
def test_clock_step_does_not_revive_a_key_that_expired_without_the_process(host, tmp_path, signal_number):
    keyring_path, clock = tmp_path / "short.toml", FakeClock(tmp_path / "clock")
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", 3)
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    for step in ("stage", "activate"):
        run_syntick("keys", step, "--keyring", keyring_path)
    node = host.start_server(keyring=keyring_path, environment=clock.environment)
    run_syntick("keys", "retire", "--keyring", keyring_path, "--rotation-time-ms", get_unix_time_ms())
    wait_for_generation(node, 4)
    node.process.send_signal(signal_number)
    expiry_ms = read_key_tables(keyring_path)["previous"]["expiry_unix_time_ms"]
    wait_until(lambda: get_unix_time_ms(-0.1) > expiry_ms, "the old key's expiry")
    clock.set_offset(-60)
    if signal_number == signal.SIGSTOP:
        node.process.send_signal(signal.SIGCONT)
        wait_until(lambda: node.get_status()["clock"]["step_count"], "the clock step")
    else:
        node.process.wait()
        host.start_server(keyring=keyring_path, environment=clock.environment)

    new_key = read_key(keyring_path)
    assert sender.find_accepted(sender.make_completions(old_key, get_unix_time_ms(-60)),
                                lambda: sender.make_completions(new_key, get_unix_time_ms(-60))) == []


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("has_old_key", [True, False], ids=["emergency_rotation", "restart_without_keyring"])
def test_client_is_not_reset_while_the_server_lacks_the_key_for_seconds(
        relayed_testbed, keyring_path, has_old_key):
    """Two new keyrings with one fleet id are what an emergency rotation leaves on two nodes."""
    def install_keyring():
        shutil.copy(new_path, keyring_path.with_suffix(".new")).replace(keyring_path)

    testbed = relayed_testbed
    new_path = keyring_path.with_name("new.toml")
    fleet_id = tomllib.loads(keyring_path.read_text())["fleet_id"]
    run_syntick("keys", "init", "--keyring", new_path, "--fleet-id", fleet_id, "--generation", 2)
    testbed.start_application()
    rate = select_client_rate(testbed, 200)
    node = testbed.start_server()
    testbed.start_filter(keyring=new_path)
    testbed.insert_filter()
    if not has_old_key:
        node.stop()
        keyring_path.unlink()
        # Half of the clients' data overtakes their bare ACK.
        testbed.relay.rule = lambda segment: 0.02 * (segment.is_bare_ack and segment.client_port & 2 != 0)
        testbed.start_server(wait_for_ready=False)
    threading.Timer(2, install_keyring).start()
    with ClientStream(testbed.request_echo, rate) as clients:
        clients.wait_for_new_clients(round(rate))
    testbed.check_issuer(clients.results)

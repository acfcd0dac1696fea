"""Known issues: a server refuses a genuine cookie, or accepts a revoked or used one."""

import os
import shutil
import signal
import subprocess
import time

import pytest

from cookie_reference import reference
from harness.clock import FakeClock
from harness.host import REPOSITORY_ROOT
from support.fleet import wait_for_generation
from support.kernel_host import SERVICE_IPV4, KernelHost, check_echo
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.linux_clients import has_cookie
from support.packet_relay import DROP
from support.processes import SYNTICK, run_command, run_syntick
from support.scripted_tcp import Connector, PortDemultiplexer, get_option, get_payload, subtract_sequences
from support.tunnel import make_reply, make_syn
from support.waiting import wait_until
from test_kernel_key_changes import create_next_keyring, install_keyring
from test_kernel_keys import (CompletionSender, WrongVerdict, check_verdict, get_offset_to_slot,
                              get_unix_time_ms, read_key)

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


@parametrize_trigger("is_rotated", ConnectionResetError, "an emergency rotation gives the old key no window")
@pytest.mark.parametrize("mode", ["always"])
def test_handshake_in_flight_survives_an_emergency_rotation(relayed_testbed, keyring_path, is_rotated):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    client = connect_without_completion(testbed)
    if is_rotated:
        install_keyring(create_next_keyring(keyring_path), keyring_path)
        wait_for_generation(testbed.node, 2)
        wait_for_lease_renewal()
    testbed.relay.rule = lambda segment: 0
    check_echo(client)


@parametrize_trigger("is_key_late", ConnectionResetError, "a completion waits only 5 s for its key")
@pytest.mark.parametrize("mode", ["auto"])
def test_filter_client_is_served_in_a_half_delivered_emergency_rotation(testbed, keyring_path, is_key_late):
    next_path = create_next_keyring(keyring_path)
    testbed.start_application()
    testbed.start_syntick(keyring=keyring_path if is_key_late else next_path)
    testbed.start_filter(keyring=next_path)
    testbed.insert_filter()
    testbed.request_echo(SERVICE_IPV4)


@parametrize_trigger("is_killed", BrokenPromiseError, "only the process can end the lease")
def test_revoked_key_opens_no_connection(host, keyring_path, is_killed):
    host.start_application()
    node, link = host.start_server(), host.open_link()
    segment = make_reply(link.exchange_packet(make_syn(SERVICE_IPV4)), REQUEST)
    if is_killed:
        node.stop(signal.SIGKILL)
    install_keyring(create_next_keyring(keyring_path), keyring_path)
    if not is_killed:
        wait_for_generation(node, 2)
    wait_for_lease_renewal()
    check_promise(not is_request_served(link, segment), "a cookie of the revoked key was accepted")


@parametrize_trigger("has_earlier_process", BrokenPromiseError, "a restart keeps the lease")
def test_server_that_has_not_read_its_source_issues_no_cookie(host, keyring_path, has_earlier_process):
    host.start_application()
    if has_earlier_process:
        host.start_server().stop(signal.SIGKILL)
    keyring_path.unlink()
    assert not host.start_server(wait_for_ready=False).is_ready()
    wait_for_lease_renewal()
    check_promise(not has_cookie(host.connect()), "the server issued a cookie")


def run_install_keyring(namespace, source_path, text):
    with namespace.enter():
        return run_command(REPOSITORY_ROOT / "packaging/examples/routing/install-keyring", source_path,
                           env=os.environ | {"PATH": f"{SYNTICK.parent}:{os.environ['PATH']}"},
                           input=text).stderr


def deliver_step(host, source_path, *arguments):
    """Runs `keys` with `arguments` on a copy of `source_path`. Returns the log of install-keyring."""
    master_path = shutil.copy(source_path, source_path.with_suffix(".master"))
    run_syntick("keys", *arguments, "--no-inventory", "--keyring", master_path)
    return run_install_keyring(host.server, source_path, master_path.read_text())


def test_install_keyring_revokes_the_key_of_a_dead_server(host, keyring_path, tmp_path):
    sender, node = CompletionSender(host), host.start_server()
    assert deliver_step(host, keyring_path, "rotate", "--emergency") == ""
    wait_for_generation(node, 2)
    node.stop(signal.SIGKILL)
    run_syntick("keys", "init", "--keyring", tmp_path / "other-fleet.toml")
    assert deliver_step(host, tmp_path / "other-fleet.toml", "rotate", "--emergency") == ""
    completions = sender.make_completions(read_key(keyring_path), get_unix_time_ms())
    deliver_step(host, keyring_path, "rotate", "--emergency")
    check_verdict(sender, completions, keyring_path, is_accepted=False)


@pytest.mark.parametrize("fault", ["missed_delivery", "deleted_source"])
def test_install_keyring_revokes_a_key_that_the_source_no_longer_has(host, keyring_path, fault):
    sender, old_key, old_text = CompletionSender(host), read_key(keyring_path), keyring_path.read_text()
    run_install_keyring(host.server, keyring_path, old_text)
    host.start_server().stop(signal.SIGKILL)
    new_path = create_next_keyring(keyring_path)
    if fault == "missed_delivery":
        install_keyring(new_path, keyring_path)
    else:
        keyring_path.unlink()
    run_install_keyring(host.server, keyring_path, new_path.read_text())
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), new_path, is_accepted=False)
    keyring_path.unlink()  # so a late delivery is installed
    assert "has a newer keyring" in run_install_keyring(host.server, keyring_path, old_text)
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), new_path, is_accepted=False)


@pytest.mark.parametrize("has_source", [True, False])
def test_install_keyring_revokes_a_key_after_a_key_mismatch_repair(host, keyring_path, has_source):
    sender, old_key, old_text = CompletionSender(host), read_key(keyring_path), keyring_path.read_text()
    for step in ("stage", "activate"):
        deliver_step(host, keyring_path, step)
    keyring_path.unlink()
    run_install_keyring(host.server, keyring_path, old_text)
    host.start_server().stop(signal.SIGKILL)
    new_path = create_next_keyring(keyring_path)
    if not has_source:
        keyring_path.unlink()
    run_install_keyring(host.server, keyring_path, new_path.read_text())
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), new_path, is_accepted=False)


@pytest.mark.parametrize("steps", [
    "stage", *(pytest.param(steps, marks=pytest.mark.xfail(
        strict=True, raises=BrokenPromiseError, reason="the emergency keyring looks like a late delivery"))
        for steps in ("stage,activate,retire", "rotate --emergency", "stage,rotate --emergency"))])
def test_install_keyring_updates_a_dead_server_during_a_repair(host, keyring_path, steps):
    CompletionSender(host)  # its listener makes the server ready
    old_text = keyring_path.read_text()
    for step in steps.split(","):
        deliver_step(host, keyring_path, *step.split())
    host.start_server().stop(signal.SIGKILL)
    keyring_path.unlink()
    run_install_keyring(host.server, keyring_path, old_text)
    log = deliver_step(host, keyring_path, "rotate", "--emergency")
    check_promise("updated the key lease" in log, log)


def test_late_deliveries_do_not_restore_a_revoked_key_of_a_dead_server(host, keyring_path):
    sender, old_key, old_text = CompletionSender(host), read_key(keyring_path), keyring_path.read_text()
    host.start_server().stop(signal.SIGKILL)
    deliver_step(host, keyring_path, "stage")
    staged_text = keyring_path.read_text()
    deliver_step(host, keyring_path, "rotate", "--emergency")
    new_path = keyring_path.rename(keyring_path.with_suffix(".emergency"))
    for text in (old_text, staged_text, staged_text):
        run_install_keyring(host.server, keyring_path, text)
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), new_path, is_accepted=False)


@pytest.mark.parametrize("is_missed", [False, True])
def test_late_deliveries_do_not_restore_a_revoked_key_after_a_repair(host, keyring_path, is_missed):
    sender, old_text = CompletionSender(host), keyring_path.read_text()
    host.start_server().stop(signal.SIGKILL)
    revoked_path = create_next_keyring(keyring_path)
    revoked_key, revoked_text = read_key(revoked_path), revoked_path.read_text()
    run_syntick("keys", "rotate", "--emergency", "--no-inventory", "--keyring", revoked_path)
    deliver_step(host, keyring_path, "stage")
    keyring_path.unlink()
    for text in (old_text, *(() if is_missed else (revoked_text,)), revoked_path.read_text()):
        run_install_keyring(host.server, keyring_path, text)
    new_path = keyring_path.rename(keyring_path.with_suffix(".emergency"))
    for text in (old_text, revoked_text):
        run_install_keyring(host.server, keyring_path, text)
    check_verdict(sender, sender.make_completions(revoked_key, get_unix_time_ms()), new_path,
                  is_accepted=False)


def test_late_deliveries_do_not_restore_a_retired_key_of_a_dead_server(host, keyring_path):
    sender, old_key, texts = CompletionSender(host), read_key(keyring_path), []
    host.start_server().stop(signal.SIGKILL)
    for step in ("stage", "activate"):
        deliver_step(host, keyring_path, step)
        texts.append(keyring_path.read_text())
    deliver_step(host, keyring_path, "retire", "--rotation-time-ms", get_unix_time_ms(-old_key.validity_s))
    new_path = keyring_path.rename(keyring_path.with_suffix(".retired"))
    for text in texts:
        run_install_keyring(host.server, keyring_path, text)
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), new_path, is_accepted=False)


def test_install_keyring_rotates_a_dead_server_after_a_key_mismatch_repair(host, keyring_path):
    sender, old_key, old_text = CompletionSender(host), read_key(keyring_path), keyring_path.read_text()
    for step in ("stage", "activate", "retire"):
        deliver_step(host, keyring_path, step)
    keyring_path.unlink()
    run_install_keyring(host.server, keyring_path, old_text)
    host.start_server().stop(signal.SIGKILL)
    for step in ("stage", "activate"):
        assert "updated the key lease" in deliver_step(host, keyring_path, step)
    deliver_step(host, keyring_path, "retire", "--rotation-time-ms", get_unix_time_ms(-old_key.validity_s))
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), keyring_path,
                  is_accepted=False)


def test_install_keyring_repeats_the_steps_of_a_rotation_after_a_reset(host, keyring_path):
    sender, old_key, texts = CompletionSender(host), read_key(keyring_path), [keyring_path.read_text()]
    retire = ["retire", "--rotation-time-ms", get_unix_time_ms(-2 * old_key.validity_s)]
    for arguments in (["stage"], ["activate"], retire, ["purge"]):
        deliver_step(host, keyring_path, *arguments)
        texts.append(keyring_path.read_text())
    keyring_path.unlink()
    run_install_keyring(host.server, keyring_path, texts[0])
    host.start_server().stop(signal.SIGKILL)
    logs = [run_install_keyring(host.server, keyring_path, text) for text in texts[1:4]]
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), keyring_path,
                  is_accepted=False)
    assert all("updated the key lease" in log for log in logs)


def test_install_keyring_revokes_the_key_of_a_dead_server_in_a_container(host, keyring_path, tmp_path):
    sender, old_key = CompletionSender(host), read_key(keyring_path)
    host.start_server().stop(signal.SIGKILL)
    container_host = host.create_linked_namespace(host.server, "uplink", "container")
    new_text = create_next_keyring(keyring_path).read_text()
    with host.server.enter():
        application = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
    with application:
        unrelated_path = shutil.copy(keyring_path, tmp_path / "unrelated.toml")
        assert run_install_keyring(host.create_namespace(), unrelated_path, new_text) == ""
        run_install_keyring(container_host, keyring_path, new_text)
    check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), keyring_path,
                  is_accepted=False)


@parametrize_trigger("pauses_after_delivery", WrongVerdict, "a running process updates its own lease")
def test_install_keyring_revokes_the_key_of_a_paused_server(host, keyring_path, pauses_after_delivery):
    sender, node = CompletionSender(host), host.start_server()
    if pauses_after_delivery:  # to a copy, so that the process cannot read it first
        deliver_step(host, shutil.copy(keyring_path, keyring_path.with_suffix(".unread")),
                     "rotate", "--emergency")
    node.process.send_signal(signal.SIGSTOP)
    try:
        time.sleep(2.5)
        completions = sender.make_completions(read_key(keyring_path), get_unix_time_ms())
        if not pauses_after_delivery:
            deliver_step(host, keyring_path, "rotate", "--emergency")
        check_verdict(sender, completions, keyring_path, is_accepted=False)
    finally:
        node.process.send_signal(signal.SIGCONT)
    wait_for_generation(node, 2)
    check_verdict(sender, sender.make_completions(read_key(keyring_path), get_unix_time_ms()), keyring_path,
                  is_accepted=True)


def test_install_keyring_takes_a_dead_server_through_a_rotation(host, keyring_path):
    old_key, sender = read_key(keyring_path), CompletionSender(host)
    host.start_server().stop(signal.SIGKILL)
    retire = ["retire", "--rotation-time-ms", get_unix_time_ms(-old_key.validity_s)]
    for arguments in (["stage"], ["activate"], retire):
        deliver_step(host, keyring_path, *arguments)
        check_verdict(sender, sender.make_completions(old_key, get_unix_time_ms()), keyring_path,
                      is_accepted=arguments != retire)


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


@parametrize_trigger("is_other_server", BrokenPromiseError, "servers do not share their replay memory")
def test_replayed_request_is_served_once(host, nodes, keyring_path, is_other_server):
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
    check_promise(not is_request_served(host.open_link(), segment), "the request was served twice")


@parametrize_trigger("has_first_session", BrokenPromiseError, "a moved session looks like a lost last ACK")
def test_moved_session_is_opened_once(host, nodes, keyring_path, has_first_session):
    """Two servers that both have the session send different bytes with the same sequence numbers."""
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
    is_served = is_request_served(second_host.open_link(), make_reply(syn_ack, REQUEST))
    check_promise(is_served != has_first_session, "the session must be open on exactly one server")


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


@parametrize_trigger("has_zero_echo", BrokenPromiseError, "the server can only bound the SYN-ACK's TSval")
def test_timestamp_passes_paws_after_an_idle_day(host, has_zero_echo):
    """Extrapolates from each first segment, as if it was lost. After a zero echo, about 4% fail."""
    idle_time_ms = 86_400_000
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

"""The filter's XDP program without its process: pauses, crashes, restarts and upgrades."""

import contextlib
import os
import re
import signal
import time

import pytest
from scapy.layers.inet import TCP

from harness.plans import make_flood_plan
from support.forged_packets import forge_syns
from support.frames import FilterLink
from support.processes import SYNTICK, NodeLauncher, run_syntick
from support.release import get_released_syntick
from support.tunnel import make_reply, make_syn, parse_packet
from support.waiting import wait_until

pytestmark = pytest.mark.root

SERVICE = NodeLauncher.SERVICES[0]
SYN = bytes(make_syn(SERVICE))
STOP_SIGNALS = [signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM]


@pytest.fixture
def link(nodes, keyring_path):
    with FilterLink(nodes, keyring_path) as filter_link:
        yield filter_link


def stop_process(node, signal_number):
    node.process.send_signal(signal_number)
    os.waitid(os.P_PID, node.process.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)


def is_answered(link, syn=SYN):
    return parse_packet(link.exchange_packet(syn))[TCP].flags == "SA"


@contextlib.contextmanager
def check_flood_is_answered(link, keyring_path):
    plan = make_flood_plan(NodeLauncher.SERVICES, 120, {"syn": 4000}, ipv6_fraction=0.3)
    with link.create_flood(plan, "--keyring", keyring_path) as flood:
        flood.start_flood()
        yield
        report = flood.request_report()
    assert report["replies"]["returned"] == report["replies"]["wrong"] == 0
    assert report["cookies"]["valid"] > 0 == report["cookies"]["invalid"]


def make_burst(syn_count):
    return [bytes(packet) for packet, _ in forge_syns(syn_count)]


def send_burst(link, syns):
    """Return the numbers of SYN-ACKs and of returned SYNs."""
    for syn in syns:
        link.send_frame(link.make_frame(syn))
    frames = list(iter(lambda: link.receive_frame(0.2), None))
    returned_count = len({link.make_frame(syn, is_returned=True) for syn in syns}.intersection(frames))
    return len(frames) - returned_count, returned_count


def write_binary_with_other_layout(path, map_name):
    """Copy the binary, with another layout hash for one map, as a later release might have."""
    entry_name = map_name.encode().ljust(16, b"\0")
    binary, count = re.subn(entry_name + b".{8}", entry_name + bytes(8), SYNTICK.read_bytes(), flags=re.S)
    assert count > 0
    path.write_bytes(binary)
    path.chmod(0o700)
    return path


@pytest.mark.parametrize("signal_number", STOP_SIGNALS)
def test_syns_are_answered_until_the_lease_ends_and_then_pass(link, tmp_path, signal_number):
    validity_s = 3
    keyring_path = tmp_path / "short.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", validity_s)
    node = link.start_filter(keyring=keyring_path)
    start_s = time.monotonic()
    remaining_s = node.get_status()["xdp"]["key_lease_remaining_ms"] / 1000
    assert 0 < remaining_s <= validity_s
    stop_process(node, signal_number)
    latest_end_s = time.monotonic() + validity_s + 0.02

    while (send_time_s := time.monotonic()) and is_answered(link):
        assert send_time_s < latest_end_s
        time.sleep(0.02)
    assert time.monotonic() >= start_s + remaining_s - 0.02
    assert link.exchange_packet(SYN) == SYN

    if signal_number == signal.SIGSTOP:
        node.process.send_signal(signal.SIGCONT)
        assert node.get_counters()["bypassed_syns"] == 2
    else:
        link.start_filter(keyring=keyring_path)
    wait_until(lambda: is_answered(link), "a new lease")


@pytest.mark.parametrize("offset_s", [-10, 100_000])
def test_lease_has_its_length_in_a_time_namespace(link, nodes, tmp_path, offset_s):
    keyring_path = tmp_path / "short.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", 3)
    # Without --fork, so that the signal reaches the filter. It enters the namespace at its exec.
    node = nodes.start_command("unshare", "--time", f"--boottime={offset_s}", f"--monotonic={offset_s}",
                               *link.make_filter_command(keyring=keyring_path))
    assert is_answered(link)
    stop_process(node, signal.SIGKILL)
    wait_until(lambda: not is_answered(link), "the end of the lease")


def test_no_syn_of_a_flood_passes_during_pauses_restarts_and_upgrades(link, nodes, keyring_path, tmp_path):
    binaries = [SYNTICK, SYNTICK, *(write_binary_with_other_layout(tmp_path / name, name)
                                    for name in ("filter_state", "key_lease", "source_shards"))]
    node = link.start_filter()
    with check_flood_is_answered(link, keyring_path):
        stop_process(node, signal.SIGSTOP)
        time.sleep(0.5)
        program_ids = {link.get_program_id()}
        for index, binary in enumerate(binaries):
            node.stop(signal.SIGTERM if index else signal.SIGKILL)
            node = nodes.start_command(binary, *link.make_filter_command()[1:])
            program_ids.add(link.get_program_id())
            wait_until(lambda: node.get_counters()["packets"]["syn_answered"], "the new program to answer")
    assert len(program_ids) == len(binaries) + 1


@pytest.mark.parametrize("changed_map", [None, "key_lease"])
def test_the_lease_runs_on_while_a_new_process_has_no_keyring(link, nodes, keyring_path, tmp_path,
                                                              changed_map):
    link.start_filter().stop()
    binary = write_binary_with_other_layout(tmp_path / "syntick", changed_map) if changed_map else SYNTICK
    command = link.make_filter_command(keyring=tmp_path / "late.toml")
    node = nodes.start_command(binary, *command[1:], wait_for_ready=False)
    wait_until(lambda: node.get_status()["keyring"]["read_error"], "a failed read")
    assert is_answered(link) and not node.is_ready()
    keyring_path.rename(tmp_path / "late.toml")
    node.wait_until_ready()
    assert is_answered(link) and node.get_counters()["packets"]["syn_answered"] > 0


def test_standby_and_the_reply_cap_work_without_the_process(link):
    link.start_filter("--standby-rate", 100, "--standby-hold-s", 1, "--max-reply-rate", 200).stop()
    assert not is_answered(link)
    syns = make_burst(5000)
    start_s = time.monotonic()
    answered_count, returned_count = send_burst(link, syns)
    elapsed_s = time.monotonic() - start_s
    assert 0 < answered_count <= 200 * elapsed_s
    assert returned_count <= 64 + 100 * elapsed_s
    time.sleep(1)
    assert not is_answered(link, bytes(make_syn(SERVICE, sequence=2000)))  # a repeat would pass anyway


def test_a_restart_keeps_the_standby_state_and_the_completions(link):
    arguments = "--standby-rate", 100, "--standby-hold-s", 600
    node = link.start_filter(*arguments)
    send_burst(link, make_burst(1000))
    completion = make_reply(parse_packet(link.exchange_packet(SYN)))
    for expected_result in ("valid", "invalid"):
        assert is_answered(link, bytes(make_syn(SERVICE, sequence=2000)))
        assert is_answered(link) == (expected_result == "valid")  # afterwards it is a late copy
        link.exchange_packet(completion)
        assert node.get_counters()["completions"][expected_result] == 1
        node.stop()
        node = link.start_filter(*arguments)


@pytest.mark.slow
def test_the_release_can_be_upgraded_and_restored(link, nodes):
    for binary in (get_released_syntick(), SYNTICK, get_released_syntick()):
        node = nodes.start_command(binary, *link.make_filter_command("--offload=true")[1:])
        wait_until(lambda: is_answered(link) and node.get_counters()["offloaded_syns"], "a SYN-ACK")
        node.stop()


@pytest.mark.slow
def test_no_syn_passes_during_an_upgrade_from_the_release_or_a_rollback(link, nodes, keyring_path):
    released_syntick = get_released_syntick()
    node = nodes.start_command(released_syntick, *link.make_filter_command()[1:])
    with check_flood_is_answered(link, keyring_path):
        for binary in (SYNTICK, released_syntick):
            node.stop()
            node = nodes.start_command(binary, *link.make_filter_command()[1:])
            wait_until(lambda: node.get_counters()["packets"]["syn_answered"], "the new program to answer")

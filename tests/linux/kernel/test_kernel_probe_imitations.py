"""A flood with the probes' window gets none of their exemptions."""

import contextlib
import itertools
import mmap
import os
import signal
import struct
import time

import pytest

from support.foreign_programs import open_map
from support.forged_packets import repeat_packets, send_packets
from support.linux_clients import run_clients
from support.probe_syns import generate_probe_syns, imitate_probe_syns
from support.waiting import wait_until

pytestmark = pytest.mark.root

END_OF_TIME = 2**63
MAX_FLOOD_PAUSE_NS = 250_000_000  # two of them are kExtensionNs in overload.hpp


@contextlib.contextmanager
def map_flood_state(process_id):
    with open(open_map(process_id, b"flood_state"), "r+b", 0) as file, mmap.mmap(file.fileno(), 32) as state:
        yield state


def start_shedding(state, end_ns=END_OF_TIME):
    """Write the FloodState of an overloaded server that answers one SYN a minute on each CPU."""
    struct.pack_into("Q", state, 0, END_OF_TIME)
    struct.pack_into("QQ", state, 16, 60 * 10**9, end_ns)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("uses_xdp", [False, True])
def test_overloaded_server_sheds_imitations_and_no_probe(testbed, uses_xdp):
    def get_counts():
        counts = testbed.node.get_counters()["packets"]
        return counts["syn_answered"], counts["shed"]

    def is_probe_recognized():
        early_probes.append(next(probes))
        send_packets(testbed, early_probes[-1:])
        return testbed.node.get_status()["probes"]["first_index"] != 0

    probes, early_probes = generate_probe_syns(testbed.keyring_path), []
    probe_count, imitation_count = 100, 1000
    if uses_xdp:
        testbed.enable_xdp()
    testbed.start_application()
    testbed.start_syntick()
    wait_until(is_probe_recognized, "the probes' key")
    process = testbed.node.process
    process.send_signal(signal.SIGSTOP)  # it would end the shedding
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    with map_flood_state(process.pid) as state:
        start_shedding(state)
    send_packets(testbed, imitate_probe_syns(imitation_count))
    send_packets(testbed, itertools.islice(probes, probe_count))
    process.send_signal(signal.SIGCONT)
    probe_count += len(early_probes)
    wait_until(lambda: sum(get_counts()) == probe_count + imitation_count, "a count of each SYN")
    assert probe_count <= get_counts()[0] <= probe_count + imitation_count / 2


@pytest.mark.real_time
@pytest.mark.parametrize("mode", ["always"])
def test_shedding_lasts_as_long_as_the_flood_that_starves_the_process(testbed):
    def pace_syns(state):
        """A stall of this sender ends the flood, so the next SYN starts another, with a limit for 1 s."""
        previous_ns = end_ns = 0
        for syn in syns:
            now_ns = time.monotonic_ns()
            if now_ns - previous_ns > MAX_FLOOD_PAUSE_NS:
                start_shedding(state, end_ns := now_ns + 10**9)
            if now_ns < end_ns:
                syns_within_limit.append(syn)
            previous_ns = now_ns
            yield syn
            time.sleep(0.01)

    testbed.start_application()
    testbed.start_syntick()
    process, syns, syns_within_limit = testbed.node.process, imitate_probe_syns(400), []
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    with map_flood_state(process.pid) as state:
        send_packets(testbed, pace_syns(state))
    process.send_signal(signal.SIGCONT)
    assert testbed.node.get_counters()["packets"]["shed"] > max(len(syns) / 2, len(syns_within_limit))


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
def test_imitations_keep_a_service_on_cookies(testbed):
    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", 0)
    testbed.start_application(backlog=4096)
    testbed.start_syntick()
    imitations = imitate_probe_syns(4096)
    send_packets(testbed, imitations)
    # Too slow to start a hold again.
    with repeat_packets(testbed, imitations, 1 / 600):
        time.sleep(5)  # longer than two holds
        assert all(run_clients(testbed.request_echo))

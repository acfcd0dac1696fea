"""Checks one record of each deployment against the promises of the manual."""

import collections
import time

import pytest

from audit.deployments import FILTER, SERVERS, KernelDeployment, TunnelDeployment
from audit.record import Record, run_checks
from audit.socket_clients import FLIGHT_SIZE, MAX_HOLD_S
from audit.timeline import (LAST_ACTIVATION_S, MAX_CLOCK_SKEW_S, SESSION_COUNT, SLOT_END_S, SLOT_LENGTH_S,
                            VALIDITY_S, Timeline)
from support.processes import NodeLauncher, run_syntick
from support.slots import get_remaining_slot_s

pytestmark = [pytest.mark.slow, pytest.mark.root]

DEADLINE_S = 3
# Below DELIVERY_MARGIN_S, and below the time for which a server holds a refusal.
MAX_CLIENT_DELAY_S = 0.1
# A SYN-ACK that is read late ages its cookie, and the longest hold is 1 s short of the validity.
MAX_RECEIVE_DELAY_S = 1 - MAX_CLIENT_DELAY_S
MIN_FLOOD_SHARE = 0.98
# A completion sent this long before the old key's expiry reaches the server in time.
DELIVERY_MARGIN_S = 0.2


def check_validity(record):
    """If the audit's own clients or flood fell behind, the record can neither pass nor fail a promise."""
    delay_s = max(attempt.start_s - attempt.scheduled_s for attempt in record.select_entries("attempt"))
    stall_s = record.select_entries("heartbeat")[0].max_stall_s
    generators = record.select_entries("generators")[0]
    summary = (f"attempts started at most {delay_s:.3f} s late, longest stall {stall_s:.3f} s, "
               f"replies read at most {generators.receive_delay_s:.3f} s late and {generators.receive_drops} "
               f"dropped, {generators.flood_share:.2%} of the flood sent")
    if (max(delay_s, stall_s) > MAX_CLIENT_DELAY_S or generators.receive_delay_s > MAX_RECEIVE_DELAY_S
            or generators.receive_drops or generators.flood_share < MIN_FLOOD_SHARE):
        pytest.fail(f"INVALID run, without a verdict on any promise: {summary}", pytrace=False)
    return summary


def select_attempts_outside(record, faults):
    return [attempt for attempt in record.select_entries("attempt")
            if not any(fault.start_s <= attempt.scheduled_s <= fault.end_s for fault in faults)]


def is_on_time(attempt):
    return attempt.is_connected and attempt.end_s - attempt.scheduled_s <= DEADLINE_S


def check_held_completions(record):
    """P1, across clock offsets of 4.8 s, restarts of the issuer and a rotation."""
    probes = record.select_entries("held")
    assert max(probe.hold_s for probe in probes) == VALIDITY_S - 1
    assert [probe for probe in probes if probe.received != probe.sent] == []
    return f"{len(probes)} completions accepted, held for up to {VALIDITY_S - 1} s"


def check_sessions(record):
    """P2, for every message that ended before the final kill of a server."""
    kill_s = record.select_entries("final_kill")[0].start_s
    messages = [message for message in record.select_entries("message") if message.end_s < kill_s]
    assert [message for message in messages if message.received != message.sent] == []
    assert len({message.session for message in messages if message.end_s > kill_s - 2}) == SESSION_COUNT
    return (f"{len(messages)} messages ({sum(message.size for message in messages):,} bytes) intact, "
            f"slowest {max(message.end_s - message.start_s for message in messages):.1f} s")


def check_forgeries(record):
    """P3. At 2^-24 each, a run has a false alarm with probability 0.003 at most."""
    probes = record.select_entries("forgery")
    assert probes and [probe for probe in probes if probe.accepted_count] == []
    return f"0 of {sum(probe.sent_count for probe in probes)} altered completions accepted"


def check_attempts(record):
    """P4. Only an overload or a server's fault exempts an attempt from the deadline."""
    attempts = record.select_entries("attempt")
    connected = [attempt for attempt in attempts if attempt.is_connected]
    assert [attempt for attempt in connected if attempt.received != attempt.sent] == []
    assert [attempt for attempt in attempts if attempt.error not in (None, "TimeoutError")] == []
    if not record.select_entries("deployment")[0].has_linux_nodes:  # a stopped process slows no BPF program
        assert all(overload.shed_count for overload in record.select_entries("overload", node=FILTER))
    exemptions = [fault for fault in record.select_entries("fault")
                  if fault.name == "overload_node" or (fault.node in SERVERS and fault.name != "step_clock")]
    scored = select_attempts_outside(record, exemptions)
    success_count = sum(map(is_on_time, scored))
    assert success_count >= 0.99 * len(scored) > 0
    return f"{success_count} of {len(scored)} within {DEADLINE_S} s, 0 of {len(connected)} half-accepted"


def check_old_secret(record):
    """P5. The last activation lies between the activate step and the retire step."""
    activation = record.select_entries("rotation", event="activate")[0]
    retirement = record.select_entries("rotation", event="retire")[0]
    probes = record.select_entries("old_secret")
    assert activation.start_s < LAST_ACTIVATION_S < retirement.start_s + DELIVERY_MARGIN_S
    early = [probe for probe in probes if probe.sent_s < LAST_ACTIVATION_S + VALIDITY_S - DELIVERY_MARGIN_S]
    late = [probe for probe in probes if probe.sent_s > retirement.start_s + VALIDITY_S + MAX_CLOCK_SKEW_S]
    assert early and [probe for probe in early if probe.received != probe.sent] == []
    assert late and [probe for probe in late if probe.received == probe.sent] == []
    last_accept_s = max(probe.sent_s for probe in probes if probe.received == probe.sent)
    first_refusal_s = min(probe.sent_s for probe in probes if probe.received != probe.sent)
    return (f"{len(early)} accepted, {len(late)} refused; first refusal "
            f"{first_refusal_s - LAST_ACTIVATION_S:.1f} s and last accept "
            f"{last_accept_s - LAST_ACTIVATION_S:.1f} s after the last activation")


def check_statelessness(record):
    """P6: nobody retransmits a cookie, and a SYN adds less than one byte to the filter's memory."""
    assert [probe for probe in record.select_entries("held") if probe.extra_syn_ack_count > 0] == []
    first, last = record.select_entries("sample", node=FILTER)
    syn_count = last.counters["packets"]["syn_answered"] - first.counters["packets"]["syn_answered"]
    growth_bytes = last.resident_bytes - first.resident_bytes
    assert growth_bytes < syn_count
    return (f"{growth_bytes} bytes of growth over {syn_count:,} SYNs "
            f"({syn_count / (last.start_s - first.start_s):,.0f}/s)")


def check_replays(record):
    """A server delivers a completion once. A Linux server's restarts keep its replay set."""
    kill_s = record.select_entries("final_kill")[0].start_s
    replays = [replay for replay in record.select_entries("replay") if replay.end_s < kill_s]
    assert replays and [replay for replay in replays if replay.received == replay.sent] == []
    return f"0 of {len(replays)} replays delivered"


def check_killed_server(record):
    """A killed server's sessions continue on Linux. Elsewhere they are reset, and never hang."""
    failures = [message for message in record.select_entries("message") if message.received != message.sent]
    survives = record.select_entries("deployment")[0].has_linux_nodes
    assert {message.error for message in failures} == (set() if survives else {"ConnectionResetError"})
    return f"{len(failures)} of {SESSION_COUNT} sessions reset"


def check_early_segments(record):
    """A segment that overtakes its completion draws no reset, and the connection still opens."""
    probes = record.select_entries("early_segment")
    assert probes and [probe for probe in probes if probe.received != probe.sent] == []
    return f"0 of {len(probes)} reset"


def check_dead_sessions(record):
    """A session that no server has is reset, unless it matches a cookie by chance (1 in 2,900)."""
    probes = record.select_entries("dead_session")
    delays_s = sorted(probe.end_s - probe.start_s for probe in probes if probe.received == "reset")
    assert len(delays_s) >= 0.99 * len(probes) > 0
    return (f"{len(delays_s)} of {len(probes)} reset, median {delays_s[len(delays_s) // 2]:.2f} s, "
            f"slowest {delays_s[-1]:.1f} s")


def check_keyring_publication(record):
    """A node without a source is not ready until `keys publish`. The other checks cover its clients."""
    publications = record.select_entries("publication")
    assert publications and [entry for entry in publications if entry.was_ready] == []
    return f"ready at most {max(entry.end_s - entry.start_s for entry in publications):.1f} s after it began"


def check_first_flights(record):
    """The handoff keeps a first flight in order. The limit of 1% is for reordering on the lab's links."""
    attempts = select_attempts_outside(record, record.select_entries("fault"))
    flights = [attempt for attempt in attempts if attempt.is_connected and attempt.size == FLIGHT_SIZE]
    reordered_count = sum(flight.reordering_count > 0 for flight in flights)
    assert flights and reordered_count <= 0.01 * len(flights)
    return f"{reordered_count} of {len(flights)} reordered"


def check_full_accept_queue(record):
    """A full server serves as many clients as stock Linux, once each, and resets the others after 60 s."""
    attempts, stock_attempts = (record.select_entries("slow_attempt", service=service) for service in
                                (KernelDeployment.SLOW_SERVICE, KernelDeployment.STOCK_SLOW_SERVICE))
    counts, stock_counts = (collections.Counter(attempt.error for attempt in entries)
                            for entries in (attempts, stock_attempts))
    summary = f"{dict(counts)} with syntick, {dict(stock_counts)} without"
    assert counts["TimeoutError"] and stock_counts["TimeoutError"], summary
    assert counts[None] >= 0.95 * stock_counts[None], summary
    assert counts.keys() <= {None, "TimeoutError", "ConnectionResetError"}, summary
    assert [attempt for attempt in attempts if attempt.error == "ConnectionResetError"
            and attempt.end_s - attempt.start_s < MAX_HOLD_S] == []
    assert [attempt for attempt in attempts if attempt.error == "TimeoutError" and attempt.is_connected
            and attempt.timeout_s > MAX_HOLD_S] == []
    served = record.select_entries("slow_attempt", error=None)
    delivered = record.select_entries("deployment")[0].slow_service_requests
    assert [attempt for attempt in served if attempt.received != attempt.sent] == []
    assert len(set(delivered)) == len(delivered) >= len(served)
    return summary


def check_rollback(record):
    """A detach and the next start fail no handshake. check_sessions covers the established connections."""
    rollback = record.select_entries("rollback")[0]
    attempts = [attempt for attempt in record.select_entries("attempt")
                if rollback.start_s <= attempt.scheduled_s <= rollback.end_s]
    assert attempts and [attempt for attempt in attempts if attempt.error or not is_on_time(attempt)] == []
    return f"{len(attempts)} of {len(attempts)} attempts answered within {DEADLINE_S} s"


CHECKS = [check_held_completions, check_sessions, check_forgeries, check_attempts, check_old_secret,
          check_statelessness, check_replays, check_killed_server, check_early_segments, check_dead_sessions,
          check_keyring_publication]
LINUX_NODE_CHECKS = [check_first_flights, check_full_accept_queue, check_rollback]


@pytest.mark.parametrize("deployment_type", [TunnelDeployment, KernelDeployment])
def test_record_satisfies_every_promise(deployment_type, tmp_path):
    keyring_path = tmp_path / "keyring.toml"
    run_syntick("keys", "init", "--keyring", keyring_path, "--validity-s", VALIDITY_S,
                "--max-clock-skew-s", MAX_CLOCK_SKEW_S)
    launcher = NodeLauncher(tmp_path, keyring_path)
    with deployment_type(tmp_path, launcher, keyring_path) as deployment:
        deployment.callback(launcher.stop_nodes)
        deployment.start_fleet()
        record = Record()
        timeline = Timeline(deployment, launcher, keyring_path, record)
        timeline.create_threads()
        time.sleep((get_remaining_slot_s(SLOT_LENGTH_S) - SLOT_END_S) % SLOT_LENGTH_S)
        record.start_time = time.monotonic()
        deployment.callback(record.write_file, tmp_path / "record.jsonl")
        with record.add_entry("deployment", has_linux_nodes=deployment.HAS_LINUX_NODES,
                              slow_service_requests=deployment.slow_service_requests):
            timeline.run_audit()

    print(f"record: {tmp_path / 'record.jsonl'}")
    print(f"check_validity: {check_validity(record)}")
    timeline.raise_task_errors()
    run_checks(CHECKS + (LINUX_NODE_CHECKS if deployment.HAS_LINUX_NODES else []), record)

"""Checks one record of each deployment against the promises of docs/guarantees.md."""

import pytest

from audit.deployments import FILTER, SERVERS, KernelDeployment, TunnelDeployment
from audit.record import Record
from audit.timeline import MAX_CLOCK_SKEW_S, SESSION_COUNT, VALIDITY_S, Timeline
from support.processes import NodeLauncher, run_syntick

pytestmark = [pytest.mark.slow, pytest.mark.root]

DEADLINE_S = 3
MAX_START_DELAY_S = 1
# A completion sent this long before the old key's expiry reaches the server in time.
DELIVERY_MARGIN_S = 0.2


def check_client_schedule(record):
    """A failure means that the machine was too busy for the other checks to judge the product."""
    delays_s = sorted(attempt.start_s - attempt.scheduled_s for attempt in record.select_entries("attempt"))
    assert delays_s[-1] < MAX_START_DELAY_S
    return f"attempts started at most {delays_s[-1]:.2f} s late"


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
    assert all(overload.shed_count for overload in record.select_entries("overload", node=FILTER))
    exemptions = [fault for fault in record.select_entries("fault")
                  if fault.name == "overload_node" or (fault.node in SERVERS and fault.name != "step_clock")]
    scored = [attempt for attempt in attempts
              if not any(fault.start_s <= attempt.scheduled_s <= fault.end_s for fault in exemptions)]
    success_count = sum(attempt.is_connected and attempt.end_s - attempt.scheduled_s <= DEADLINE_S
                        for attempt in scored)
    assert success_count >= 0.99 * len(scored) > 0
    return f"{success_count} of {len(scored)} within {DEADLINE_S} s, 0 of {len(connected)} half-accepted"


def check_old_secret(record):
    """P5. The last activation lies between the activate step and the retire step."""
    activation = record.select_entries("rotation", event="activate")[0]
    retirement = record.select_entries("rotation", event="retire")[0]
    probes = record.select_entries("old_secret")
    early = [probe for probe in probes if probe.sent_s < activation.start_s + VALIDITY_S - DELIVERY_MARGIN_S]
    late = [probe for probe in probes if probe.sent_s > retirement.start_s + VALIDITY_S + MAX_CLOCK_SKEW_S]
    assert early and [probe for probe in early if probe.received != probe.sent] == []
    assert late and [probe for probe in late if probe.received == probe.sent] == []
    last_accept_s = max(probe.sent_s for probe in probes if probe.received == probe.sent)
    first_refusal_s = min(probe.sent_s for probe in probes if probe.received != probe.sent)
    return (f"{len(early)} accepted, {len(late)} refused; first refusal "
            f"{first_refusal_s - activation.start_s:.1f} s and last accept "
            f"{last_accept_s - activation.start_s:.1f} s after the activate step")


def check_statelessness(record):
    """P6: nobody retransmits a SYN-ACK, and a SYN adds less than one byte to the filter's memory."""
    assert [probe for probe in record.select_entries("held") if probe.extra_syn_ack_count > 0] == []
    first, last = record.select_entries("sample", node=FILTER)
    syn_count = last.counters["packets"]["syn_answered"] - first.counters["packets"]["syn_answered"]
    growth_bytes = last.resident_bytes - first.resident_bytes
    assert growth_bytes < syn_count
    return (f"{growth_bytes} bytes of growth over {syn_count:,} SYNs "
            f"({syn_count / (last.start_s - first.start_s):,.0f}/s)")


def check_replays(record):
    """A server delivers a completion once. The kernel backend's restarts keep its replay set."""
    kill_s = record.select_entries("final_kill")[0].start_s
    replays = [replay for replay in record.select_entries("replay") if replay.end_s < kill_s]
    assert replays and [replay for replay in replays if replay.received == replay.sent] == []
    return f"0 of {len(replays)} replays delivered"


def check_killed_server(record):
    """A killed server's sessions continue on the kernel backend. Elsewhere they are reset, and never hang."""
    failures = [message for message in record.select_entries("message") if message.received != message.sent]
    survives = record.select_entries("deployment")[0].keeps_sessions
    assert {message.error for message in failures} == (set() if survives else {"ConnectionResetError"})
    return f"{len(failures)} of {SESSION_COUNT} sessions reset"


CHECKS = [check_client_schedule, check_held_completions, check_sessions, check_forgeries, check_attempts,
          check_old_secret, check_statelessness, check_replays, check_killed_server]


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
        deployment.callback(record.write_file, tmp_path / "record.jsonl")
        with record.add_entry("deployment", keeps_sessions=deployment.SESSIONS_SURVIVE_SERVER_KILL):
            Timeline(deployment, launcher, keyring_path, record).run_audit()

    print(f"record: {tmp_path / 'record.jsonl'}")
    failed_checks = []
    for check in CHECKS:
        try:
            print(f"{check.__name__}: {check(record)}")
        except AssertionError as error:
            print(f"{check.__name__}: FAILED: {error}")
            failed_checks.append(check.__name__)
    assert failed_checks == []

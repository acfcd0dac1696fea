"""Checks what players saw during audit.procedures against what the manual says that each one costs."""

import collections

import pytest

from audit.bgp_fleet import VALIDITY_S, Version
from audit.deployments import FILTER, SERVERS
from audit.players import DRAINED_SERVER
from audit.procedures import Procedures
from audit.record import run_checks
from audit.test_operations import (assert_none, check_attempts, check_deadlines, check_filter_restarts,
                                   check_routes, check_sessions, record_fleet, select_operations)
from audit.test_promises import DEADLINE_S
from support.release import get_released_sources, get_released_syntick

pytestmark = [pytest.mark.slow, pytest.mark.root]


def check_ejections(record):
    """`watch` ejects no filter that serves the players."""
    assert_none(record, [operation for operation in record.select_entries("operation") if operation.ejections
                         and operation.name != "replace_keys_with_dead_filter"], "ejections")
    return "none"


def check_verdicts(record):
    """`insert` and `status` have the evidence that players get in."""
    verdicts = {"insert_filter": "Verified", "read_status": "OK: "}
    commands = select_operations(record, *verdicts)
    assert_none(record, [entry for entry in commands if verdicts[entry.name] not in entry.output],
                "unverified")
    return f"{len(commands)} verified"


def check_shares(record):
    """After the last change of the routes, every server gets new clients."""
    change = select_operations(record, "switch_router", "boot_server")[-1]
    counts = collections.Counter(attempt.server for attempt in record.select_entries("attempt")
                                 if attempt.start_s > change.end_s)
    assert min(counts[name] for name in SERVERS) > counts.total() / 6, counts
    return f"{dict(counts)}"


def check_boots(record):
    """A server has the current keyring when it announces, whether it boots with none or an old one."""
    boots = select_operations(record, "boot_server")
    assert [(boot.node, boot.has_current_keyring) for boot in boots] == [(DRAINED_SERVER, True)] * 2
    return "routed after " + " and ".join(f"{boot.end_s - boot.start_s:.1f} s" for boot in boots)


def check_planned_rotation(record):
    """It waits for the dead filter, and the old key outlasts that filter's last cookie by one window."""
    _, activation, retirement, _ = steps = select_operations(record, "take_step_with_dead_filter")
    for step in steps:
        assert f"{FILTER}: no status reply" in step.output and "cannot exclude" in step.refusal
    window_s = retirement.expiry_unix_time_ms / 1000 - activation.restart_unix_time_s
    assert VALIDITY_S <= window_s <= VALIDITY_S + 2 + activation.end_s - activation.start_s
    return f"the old key expired {window_s:.1f} s after the filter's restart"


def check_emergency_rotations(record):
    """Each takes the dead filter out of the path within 3 s."""
    rotations = select_operations(record, "replace_keys_with_dead_filter")
    assert [rotation.route_count_after_command for rotation in rotations] == [0] * 4
    assert max(entry.end_s - entry.start_s for entry in record.select_entries("key_mismatch")) <= DEADLINE_S
    return "ejected in every phase"


def check_filter_upgrade(record):
    """The release's program answers until the new one replaces it."""
    [upgrade] = [entry for entry in select_operations(record, "upgrade_node") if entry.node == FILTER]
    assert upgrade.unfiltered_syn_count == 0
    return "no forged SYN reached a server"


CHECKS = [check_sessions, check_attempts, check_deadlines, check_routes, check_ejections, check_verdicts]


def test_rollout(tmp_path):
    with record_fleet(tmp_path, {}) as (fleet, record):
        Procedures(fleet, record).run_rollout()
    run_checks([*CHECKS, check_shares], record)


def test_upgrade_and_rollback(tmp_path):
    release = Version(get_released_syntick().parent, get_released_sources() / "packaging/examples/routing")
    with record_fleet(tmp_path, {}, release) as (fleet, record):
        Procedures(fleet, record).run_upgrade_and_rollback(release)
    run_checks([*CHECKS, check_filter_upgrade], record)


def test_server_reboots(tmp_path):
    with record_fleet(tmp_path, {}) as (fleet, record):
        Procedures(fleet, record).run_server_reboots()
    run_checks([*CHECKS, check_boots, check_shares], record)


def test_filter_restarts(tmp_path):
    with record_fleet(tmp_path, {}) as (fleet, record):
        Procedures(fleet, record).run_filter_restarts()
    run_checks([*CHECKS, check_filter_restarts, check_planned_rotation], record)


def test_emergency_rotations_with_a_dead_filter(tmp_path):
    with record_fleet(tmp_path, {}) as (fleet, record):
        Procedures(fleet, record).run_emergency_rotations()
    run_checks([*CHECKS, check_emergency_rotations], record)

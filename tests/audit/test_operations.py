"""Checks what players saw during audit.operations against the manual, and against stock Linux."""

import collections
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from audit.application import BACKLOG
from audit.bgp_fleet import COOKIE_WINDOW_SCALE, ROUND_TRIP_TIME_S, SYN_RATE, BgpFleet
from audit.deployments import FILTER, SERVERS
from audit.operations import Operations
from audit.players import DRAINED_SERVER, INITIAL_SESSION_COUNT
from audit.record import Record, run_checks
from audit.test_promises import DEADLINE_S, MIN_FLOOD_SHARE

pytestmark = [pytest.mark.slow, pytest.mark.root]

# Linux's minimum retransmission timeout.
MAX_HEARTBEAT_INTERVAL_S = 0.2
# A client whose connect() returned this long before a fault may still have its completion in flight.
FLIGHT_TIME_S = 5 * ROUND_TRIP_TIME_S
LINK_CUTS = ("cut_filter_link", "cut_server_link")
PROCESS_FAULTS = ("pause_daemon", "kill_daemon", "crash_daemon_repeatedly", "restart_daemon",
                  "take_step_with_dead_filter")
STANDBY_OPTIONS = {"standby_rate": SYN_RATE // 4, "standby_hold_s": 1}


def select_operations(record, *names):
    return [operation for operation in record.select_entries("operation") if operation.name in names]


def is_during(attempt, intervals):
    """Return whether the attempt's handshake overlapped one of `intervals`."""
    end_s = (attempt.connected_s or attempt.end_s) + FLIGHT_TIME_S
    return any(attempt.start_s <= interval.end_s and interval.start_s <= end_s for interval in intervals)


def select_attempts(record, intervals):
    return [attempt for attempt in record.select_entries("attempt") if is_during(attempt, intervals)]


def is_served(entry):
    return entry.received is not None and entry.received == entry.sent


def has_fleet_number(attempt):
    return attempt.connected_s is not None and attempt.negotiation[1] & 15 == COOKIE_WINDOW_SCALE


def has_cookie(attempt):
    """A stateless one. A cookie in Linux's own SYN-ACK excuses no failure."""
    return has_fleet_number(attempt) and attempt.is_stateless


def assert_none(record, entries, description):
    """The message counts `entries` by the operation in which they started."""
    counts = collections.Counter(
        (operation.name, operation.node, operation.is_inserted, getattr(entry, "error", None))
        for entry in entries for operation in record.select_entries("operation")
        if operation.start_s <= entry.start_s < operation.end_s)
    if entries:
        raise AssertionError(f"{len(entries)} {description}: {dict(counts)}; the first: {entries[0]}")


def is_exempt(record, attempt):
    """The failures that docs/guarantees.md and the runbook state."""
    if not has_cookie(attempt):
        return False
    if attempt.waits_for_greeting and attempt.error == "TimeoutError" and is_during(
            attempt, select_operations(record, *LINK_CUTS)):
        return True
    return is_during(attempt, record.select_entries("harmful_filter") + record.select_entries("key_mismatch"))


def check_validity(record):
    stall_s = max(entry.end_s - entry.start_s for entry in record.select_entries("heartbeat"))
    flood_share = record.select_entries("generators")[0].flood_share
    operations = [entry for entry in record.select_entries("operation") if entry.name not in LINK_CUTS]
    drop_count = sum(operation.drop_count for operation in operations)
    # The router keeps a filter's BFD session, so that session fails once when the filter's BIRD stops.
    bfd_failure_count = sum(max(0, operation.bfd_failure_count - (operation.name == "reboot_filter"))
                            for operation in operations)
    summary = (f"heartbeats at most {stall_s:.3f} s apart, {flood_share:.2%} of the flood sent; on intact "
               f"links {drop_count} frames dropped and {bfd_failure_count} BFD failures")
    if stall_s > MAX_HEARTBEAT_INTERVAL_S or flood_share < MIN_FLOOD_SHARE or drop_count or bfd_failure_count:
        pytest.fail(f"INVALID run, without a verdict on any promise: {summary}", pytrace=False)
    return summary


def check_sessions(record):
    """P2 and P7: no fault or command ends a session or alters a byte."""
    messages = record.select_entries("message")
    assert_none(record, [message for message in messages if not is_served(message)], "messages failed")
    session_count = len({message.session for message in messages})
    assert session_count > INITIAL_SESSION_COUNT
    slowest_s = max(message.end_s - message.start_s for message in messages)
    return (f"{len(messages)} messages ({sum(message.size for message in messages):,} bytes) intact in "
            f"{session_count} sessions, slowest {slowest_s:.1f} s")


def check_forwarding(record):
    """P8: no segment of a session is lost while the links are intact, whatever the daemons do."""
    cuts = select_operations(record, *LINK_CUTS)
    messages = record.select_entries("message")
    intact = [message for message in messages
              if not any(message.start_s <= cut.end_s and cut.start_s <= message.end_s for cut in cuts)]
    assert_none(record, [message for message in intact if message.lost_count > 0], "messages lost a segment")
    lost_count = sum(message.lost_count for message in messages)
    assert lost_count > 0, "the clients did not notice the link cuts"
    return f"0 segments lost in {len(intact)} messages; {lost_count} on cut links"


def check_attempts(record):
    """P1, P4, P7 and P8: nobody is half-accepted or refused, and no request is delivered twice."""
    attempts = record.select_entries("attempt")
    failures = [attempt for attempt in attempts if not is_served(attempt)]
    assert_none(record, [attempt for attempt in failures if not is_exempt(record, attempt)], "failed")
    counts = collections.Counter(record.select_entries("deliveries")[0].request_ids)
    assert_none(record, [attempt for attempt in attempts if counts[attempt.request_id] != is_served(attempt)],
                "requests with a wrong delivery count")
    errors = collections.Counter(attempt.error for attempt in failures)
    return (f"{len(attempts) - len(failures)} of {len(attempts)} served once, "
            f"{sum(map(has_cookie, attempts))} cookies; documented failures: {dict(errors)}")


def check_deadlines(record):
    """P4, within each operation that leaves the servers reachable and accepting."""
    outages = select_operations(record, "cut_server_link") + record.select_entries("stall")
    scored_count = late_count = 0
    for operation in record.select_entries("operation"):
        scored = [attempt for attempt in select_attempts(record, [operation])
                  if is_served(attempt) and not is_during(attempt, outages)]
        late = [attempt for attempt in scored if attempt.end_s - attempt.scheduled_s > DEADLINE_S
                and not is_exempt(record, attempt)]
        assert_none(record, late if len(late) > 0.01 * len(scored) else [], f"of {len(scored)} were late")
        scored_count, late_count = scored_count + len(scored), late_count + len(late)
    return f"{late_count} of {scored_count} took over {DEADLINE_S} s"


def compute_stall_deadline_s(attempt, stall):
    if has_cookie(attempt) and attempt.waits_for_greeting and attempt.connected_s < stall.end_s:
        return stall.end_s + 1 + 2 * FLIGHT_TIME_S  # it sends nothing more, so the server has to retry
    # Its second retransmission after the stall, since the first may find the queue full again.
    return attempt.start_s + 4 * max(stall.end_s - attempt.start_s, 0) + 3 + 2 * FLIGHT_TIME_S


def check_stalls(record):
    """A full accept queue resets nobody, and delays nobody for longer than TCP's backoff on stock Linux."""
    stalls = record.select_entries("stall")
    assert min(stall.accept_queue_length for stall in stalls) > BACKLOG
    attempts = select_attempts(record, stalls)
    assert_none(record, [attempt for attempt in attempts if not is_served(attempt)], "attempts failed")
    assert_none(record, [attempt for stall in stalls for attempt in select_attempts(record, [stall])
                         if attempt.end_s > compute_stall_deadline_s(attempt, stall)], "attempts were late")
    return (f"all {len(attempts)} served, slowest "
            f"{max(attempt.end_s - attempt.start_s for attempt in attempts):.1f} s")


def check_bans(record):
    """P8: no cookie bypasses the firewall, and no rule makes a server unready."""
    attempts = record.select_entries("banned_attempt")
    banned = [attempt for attempt in attempts for ban in record.select_entries("ban")
              if ban.start_s <= attempt.start_s and attempt.end_s <= ban.end_s]
    assert banned and any(map(is_served, attempts))
    assert_none(record, [attempt for attempt in banned if attempt.server], "banned clients were greeted")
    if select_operations(record, "insert_filter"):
        bans = select_operations(record, "ban_new_connections", "ban_syns")
        assert [ban.is_inserted for ban in bans] == [False, False, True, True]
        assert all(ban.ready_nodes == [FILTER, *SERVERS] for ban in bans)
    return f"0 of {len(banned)} banned attempts reached the application"


def check_drain(record):
    """The route goes at once, and nobody is refused. check_sessions covers the sessions that move."""
    [drain] = select_operations(record, "drain_server")
    assert drain.server_counts_with_sessions == [len(SERVERS) - 1] * 2
    assert all(map(is_served, select_attempts(record, [drain])))
    assert f"{DRAINED_SERVER}: is draining" in drain.status and "firewall" not in drain.status
    assert any(message.start_s > drain.start_s + 2
               for message in record.select_entries("message", server=DRAINED_SERVER))
    attempts = [attempt for attempt in record.select_entries("attempt") if attempt.start_s > drain.end_s]
    assert attempts and all(is_served(attempt) and attempt.server != DRAINED_SERVER for attempt in attempts)
    return f"withdrawn before its sessions ended, and then all {len(attempts)} attempts served by the others"


def check_watch(record):
    """It ejects a harmful filter within 3 s and no other. Its death changes no route."""
    [harm] = record.select_entries("harmful_filter")
    [skew] = select_operations(record, "skew_filter_clock")
    assert harm.end_s - harm.start_s <= DEADLINE_S and skew.route_count_without_watch == 0
    operations = record.select_entries("operation")
    assert_none(record, [operation for operation in operations if operation.ejections and operation.name
                         not in (skew.name, "rotate_in_emergency")], "ejections of a fit filter")
    return f"ejected after {harm.end_s - harm.start_s:.1f} s"


def check_routes(record):
    """After each operation, the filter is in the path if and only if the operator has inserted it."""
    operations = record.select_entries("operation")
    assert_none(record, [entry for entry in operations if not entry.has_expected_route], "wrong routes")
    return f"right after {len(operations)} operations"


def check_filter_restarts(record):
    """The filter answers a steady flood whatever its process does."""
    outages = [entry for entry in select_operations(record, *PROCESS_FAULTS) if entry.node == FILTER]
    assert outages and select_operations(record, "sleep")[0].unfiltered_syn_count > 0
    assert_none(record, [outage for outage in outages if outage.unfiltered_syn_count], "passed forged SYNs")
    return f"no forged SYN reached a server in {len(outages)} outages"


def check_emergency_rotations(record):
    """A node that is cut off is named, and ejected if it is a filter."""
    complete, without_filter, without_server = select_operations(record, "rotate_in_emergency")
    assert complete.exit_code == 0
    for operation in (without_filter, without_server):
        assert operation.exit_code == 1 and operation.node in operation.output
    assert without_filter.route_count_after_command == 0
    times_s = [entry.start_s for entry in select_attempts(record, [without_filter]) if not is_served(entry)]
    assert max(times_s, default=0) - min(times_s, default=0) <= DEADLINE_S
    return "; ".join(
        f"{sum(not is_served(attempt) for attempt in select_attempts(record, [entry]))} failed in "
        f"{entry.end_s - entry.start_s:.1f} s with {entry.node or 'no node'} cut off"
        for entry in record.select_entries("key_mismatch"))


def check_lease(record):
    """After its lease Linux answers a server's SYNs. check_attempts covers the transition."""
    [lease] = record.select_entries("expired_lease")
    attempts = [attempt for attempt in record.select_entries("attempt", server=lease.node)
                if lease.start_s <= attempt.start_s and attempt.end_s <= lease.end_s]
    assert attempts and not any(map(has_fleet_number, attempts))
    return f"0 of {len(attempts)} handshakes with a cookie"


def check_cookie_coverage(record):
    """The flood made the servers, and then the filter, issue cookies. Otherwise the run has tested little."""
    counts = []
    for is_inserted in (False, True):
        operations = record.select_entries("operation", is_inserted=is_inserted, name="kill_daemon")
        attempts = select_attempts(record, operations + record.select_entries(
            "operation", is_inserted=is_inserted, name="crash_daemon_repeatedly"))
        counts.append(f"{sum(map(has_cookie, attempts))} of {len(attempts)}")
        assert any(map(has_cookie, attempts))
    return f"cookies during crashes: {counts[0]} without the filter, {counts[1]} with it"


def check_stock_equivalence(record, stock_record):
    """P7: without a flood, both ends negotiate as on stock Linux, and only its errors occur.

    The server's own window scale is the exception: it is the keyring's.
    """
    def get_result(attempt):
        client_options, client_scales, client_mss = attempt.negotiation
        server_options, server_scales, server_mss = attempt.server_negotiation
        assert client_scales & 15 == server_scales >> 4
        return (attempt.address, client_options, client_scales >> 4, client_mss,
                server_options, server_scales & 15, server_mss)

    def count_results(source):
        return collections.Counter(attempt.error or get_result(attempt)
                                   for attempt in source.select_entries("attempt"))

    counts, stock_counts = count_results(record), count_results(stock_record)
    assert counts.keys() == stock_counts.keys(), f"{counts} with syntick, {stock_counts} without"
    return f"{dict(counts)} with syntick, {dict(stock_counts)} without"


HOST_CHECKS = [check_sessions, check_forwarding, check_attempts, check_deadlines, check_stalls, check_bans]
CHECKS = [*HOST_CHECKS, check_drain, check_watch, check_routes, check_emergency_rotations, check_lease]


@contextlib.contextmanager
def record_fleet(directory, *fleet_arguments):
    directory.mkdir(exist_ok=True)
    with BgpFleet(directory, *fleet_arguments) as fleet:
        fleet.create_hosts()
        record = Record()
        fleet.callback(record.write_file, directory / "record.jsonl")
        print(f"record: {directory / 'record.jsonl'}")
        yield fleet, record
    print(f"check_validity: {check_validity(record)}")


def create_record(directory, filter_options, flood_shape):
    with record_fleet(directory, filter_options) as (fleet, record):
        # Without a store, a stateless cookie's completion waits for a killed process, which can take longer
        # than P4 allows. test_kernel_deferral.py covers that.
        fleet.has_descriptor_stores = flood_shape is not None
        Operations(fleet, record).run_audit(flood_shape)
    return record


def test_operations_under_a_flood(tmp_path):
    run_checks([*CHECKS, check_cookie_coverage, check_filter_restarts], create_record(tmp_path, {}, "steady"))


def test_operations_on_standby_under_pulses(tmp_path):
    run_checks([*CHECKS, check_cookie_coverage], create_record(tmp_path, STANDBY_OPTIONS, "pulsed"))


def test_operations_without_a_flood_match_stock_linux(tmp_path):
    with ThreadPoolExecutor() as executor:
        stock_future = executor.submit(create_record, tmp_path / "stock", None, None)
        record = create_record(tmp_path / "syntick", STANDBY_OPTIONS, None)
    run_checks(HOST_CHECKS, stock_future.result())
    run_checks([check_stock_equivalence], record, stock_future.result())
    run_checks(CHECKS, record)

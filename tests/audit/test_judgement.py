"""The audit's rules for gaps between heartbeats and for moved flows, on synthetic records."""

import json
from types import SimpleNamespace

import pytest

from audit.deployments import FILTER
from audit.record import Record
from audit.test_operations import find_harmful_gaps, is_rehashed

DURATION_S = 100
INTERVALS = [
    {"kind": "operation", "name": "kill_daemon", "start_s": 10, "end_s": 13},
    {"kind": "operation", "name": "cut_server_link", "start_s": 20, "end_s": 23},
    {"kind": "ban", "start_s": 30, "end_s": 34},
    {"kind": "key_mismatch", "node": FILTER, "start_s": 40, "end_s": 46},
    {"kind": "rehash", "start_s": 50, "end_s": 51},
]


def make_record(directory, gaps=()):
    heartbeats = [{"kind": "heartbeat", "start_s": start_s, "end_s": end_s}
                  for start_s, end_s in [(0, 0.04), *gaps, (DURATION_S - 0.04, DURATION_S)]]
    path = directory / "record.jsonl"
    path.write_text("".join(json.dumps(entry) + "\n" for entry in INTERVALS + heartbeats))
    (record := Record()).read_file(path)
    return record


@pytest.mark.parametrize(("gaps", "expected_problems"), [
    ([(19.9, 20.09)], []),
    ([(11, 11.4), (21, 21.4), (32, 32.4)], []),
    ([(10.5, 11.1), (11.2, 11.8)], ["too much of kill_daemon"]),
    ([(start_s, start_s + 0.3) for start_s in range(60, 67)], ["too much of the run"]),
    ([(19.7, 19.95)], ["a boundary of cut_server_link"]),
    ([(23.05, 23.3)], ["a boundary of cut_server_link"]),
    ([(30, 30.25)], ["a boundary of ban"]),
    ([(50.9, 51.2)], ["a boundary of rehash"]),
    ([(43, 43.25)], ["a filter's key_mismatch"]),
])
def test_a_gap_invalidates_a_run_if_it_could_hide_a_failure(tmp_path, gaps, expected_problems):
    assert find_harmful_gaps(make_record(tmp_path, gaps)) == expected_problems


@pytest.mark.parametrize(("previous_start_s", "start_s", "error", "is_expected"), [
    (50.9, 51.6, "ConnectionResetError", True),  # the previous message's echo was late
    (51.05, 51.3, "ConnectionResetError", False),  # the session has outlasted the move
    (49.6, 49.8, "ConnectionResetError", False),
    (50.2, 50.4, "TimeoutError", False),
])
def test_a_rehash_excuses_only_the_reset_of_the_next_message(tmp_path, previous_start_s, start_s, error,
                                                             is_expected):
    message = SimpleNamespace(kind="message", previous_start_s=previous_start_s, start_s=start_s,
                              end_s=start_s + 0.02, error=error)
    assert is_rehashed(make_record(tmp_path), message) == is_expected

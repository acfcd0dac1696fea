"""The audit's rule for moved flows, on a synthetic record."""

import json
from types import SimpleNamespace

import pytest

from audit.record import Record
from audit.test_operations import is_rehashed


@pytest.mark.parametrize(("previous_start_s", "start_s", "error", "is_expected"), [
    (50.9, 51.6, "ConnectionResetError", True),  # the previous message's echo was late
    (50.9, 66, "ConnectionResetError", False),
    (51.05, 51.3, "ConnectionResetError", False),  # the session has outlasted the move
    (49.6, 49.8, "ConnectionResetError", False),
    (50.2, 50.4, "TimeoutError", False),
])
def test_a_rehash_excuses_only_the_reset_of_the_next_message(tmp_path, previous_start_s, start_s, error,
                                                             is_expected):
    path = tmp_path / "record.jsonl"
    path.write_text(json.dumps({"kind": "rehash", "start_s": 50, "end_s": 51}) + "\n")
    (record := Record()).read_file(path)
    message = SimpleNamespace(kind="message", previous_start_s=previous_start_s, start_s=start_s,
                              end_s=start_s + 0.02, error=error)
    assert is_rehashed(record, message) == is_expected

"""Known issues: the old key of a planned rotation lasts for more or less than one validity window."""

import time

import pytest

from harness.clock import FakeClock
from support.fleet import Fleet
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.processes import run_syntick
from support.waiting import wait_until

pytestmark = pytest.mark.slow


@parametrize_trigger("is_interrupted", BrokenPromiseError, "only `retire` gives the old key an expiry")
def test_old_key_ends_one_window_after_the_activation(fleet, is_interrupted):
    old_filter, server = fleet.start_outside_filter(), fleet.nodes["server1"]
    key = fleet.read_master()["key"][0]
    for step in ("stage", "activate") if is_interrupted else ("stage", "activate", "retire"):
        fleet.run_keys(step)
    time.sleep(key["validity_s"] + key["max_clock_skew_s"] + 1)
    check_promise(not fleet.is_cookie_accepted(old_filter, server), "the old key outlasted validity_s")


@parametrize_trigger("passes_expiry", BrokenPromiseError, "an expiry is final, so no step back revives a key")
def test_old_key_survives_a_brief_clock_step(tmp_path, nodes, passes_expiry):
    fleet, clock = Fleet(tmp_path, nodes, ("--validity-s", 3600)), FakeClock(tmp_path / "clock")
    old_filter = fleet.start_outside_filter()
    for arguments in (["stage"], ["activate"], ["retire", "--rotation-time-ms", round(1000 * time.time())]):
        run_syntick("keys", *arguments, "--keyring", fleet.master_path)
    server = fleet.start_node("server1", environment=clock.environment)
    assert fleet.is_cookie_accepted(old_filter, server)
    for step_count, offset_s in enumerate((4000 if passes_expiry else 1000, 0), 1):
        clock.set_offset(offset_s)
        wait_until(lambda: server.get_status()["clock"]["step_count"] >= step_count, "the clock step")
        wait_until(lambda: fleet.is_cookie_accepted(server, server), "slot keys for the new time")
    check_promise(fleet.is_cookie_accepted(old_filter, server), "the old key ended before its expiry")

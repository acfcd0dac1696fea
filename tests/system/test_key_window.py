"""The old key of a planned rotation lasts for one validity window, also after a fault."""

import shutil
import time

import pytest

from harness.clock import FakeClock
from support.fleet import Fleet, wait_for_generation
from support.processes import run_syntick
from support.waiting import TIMEOUT_S, wait_until
from test_outdated_master_copy import enable_publication, restart_nodes, start_watch, wait_for_polls

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_old_key_ends_one_window_after_the_activation_only_if_it_is_retired(fleet, is_interrupted):
    """Before `retire`, no node knows whether another still issues with the old key."""
    old_filter, server = fleet.start_outside_filter(), fleet.nodes["server1"]
    key = fleet.read_master()["key"][0]
    for step in ("stage", "activate") if is_interrupted else ("stage", "activate", "retire"):
        fleet.run_keys(step)
    time.sleep(key["validity_s"] + key["max_clock_skew_s"] + 1)
    assert fleet.is_cookie_accepted(old_filter, server) == is_interrupted


def test_old_key_expires_one_window_and_at_most_the_skew_after_the_activation(fleet):
    for step in ("stage", "activate"):
        fleet.run_keys(step)
    reports = [node.get_status()["keyring"] for node in fleet.nodes.values()]
    activation_s = max(report["unix_time_ms"] - report["activation_age_ms"] for report in reports) / 1000
    start_s = time.monotonic()
    fleet.run_keys("retire")
    max_error_s = time.monotonic() - start_s  # above the round trip of its status requests
    key = fleet.read_master()["key"][0]
    window_s = key["expiry_unix_time_ms"] / 1000 - activation_s
    assert key["validity_s"] - 0.01 <= window_s <= key["validity_s"] + key["max_clock_skew_s"] + max_error_s


def test_watch_retires_the_old_key_of_a_stopped_rotation(tmp_path, nodes):
    fleet = Fleet(tmp_path, nodes, ("--validity-s", 8, "--max-clock-skew-s", 1))
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "publish_command": fleet.publish_command}
    old_filter, server = fleet.start_outside_filter(), fleet.start_node("server1")
    for step in ("stage", "activate"):
        fleet.run_keys(step)
    max_expiry_s = time.time() + 8 + 1
    second_path = shutil.copy(fleet.master_path, tmp_path / "second.toml")
    with start_watch(fleet, second_path, "second") as watch:
        wait_until(lambda: server.get_status()["keyring"]["activation_age_ms"] > 5000, "the delay of watch")
        wait_for_polls(watch)
    assert second_path.read_text() == fleet.master_path.read_text()
    with start_watch(fleet, fleet.master_path):
        wait_for_generation(server, 4)
        wait_until(lambda: time.time() > max_expiry_s, "the end of the window")
        assert not fleet.is_cookie_accepted(old_filter, server)
        fleet.run_keys("rotate")
    assert fleet.read_master()["generation"] == 5


def test_watch_retires_the_old_key_although_a_node_fails_after_its_activation(fleet):
    enable_publication(fleet)
    for step in ("stage", "activate"):
        fleet.run_keys(step)
    fleet.nodes["filter1"].stop()
    with start_watch(fleet, fleet.master_path):
        wait_for_generation(fleet.nodes["server1"], 4)
    fleet.start_node("filter1")
    fleet.run_keys("activate")  # a repeated step
    assert fleet.read_master()["generation"] == 4


def test_watch_without_a_publish_command_only_warns_about_a_stopped_rotation(fleet):
    fleet.commands = {"insert_command": "true", "remove_command": "true"}
    fleet.write_inventory()
    for step in ("stage", "activate"):
        fleet.run_keys(step)
    with start_watch(fleet, fleet.master_path) as watch:
        wait_until(lambda: "syntick keys rotate" in watch.read_log(), "the warning", timeout_s=7 + TIMEOUT_S)
    assert fleet.read_master()["generation"] == 3


def test_restart_after_the_activation_does_not_extend_the_window(fleet):
    restart_nodes(fleet, fleet.master_path.read_text(), has_state_directory=True)
    for step in ("stage", "activate"):
        fleet.run_keys(step)
    max_activation_s = time.time()
    time.sleep(2)
    restart_nodes(fleet, fleet.master_path.read_text(), has_state_directory=True)
    fleet.run_keys("retire")
    key = fleet.read_master()["key"][0]
    window_s = key["expiry_unix_time_ms"] / 1000 - max_activation_s
    assert window_s < key["validity_s"] + key["max_clock_skew_s"] + 1.5  # for a slow status reply


@pytest.mark.parametrize("passes_expiry", [False, True])
def test_brief_clock_step_ends_the_old_key_only_if_it_passes_the_expiry(tmp_path, nodes, passes_expiry):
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
    assert fleet.is_cookie_accepted(old_filter, server) != passes_expiry


@pytest.mark.parametrize("passes_expiry", [False, True])
def test_lasting_clock_step_ends_the_old_key_only_if_it_passes_the_expiry(tmp_path, nodes, passes_expiry):
    fleet, clock = Fleet(tmp_path, nodes, ("--validity-s", 3600)), FakeClock(tmp_path / "clock")
    offset_s = 4000 if passes_expiry else 1000
    old_filter = nodes.start_filter(keyring=shutil.copy(fleet.master_path, tmp_path / "old.toml"),
                                    environment=FakeClock(tmp_path / "filter-clock", offset_s).environment)
    for arguments in (["stage"], ["activate"], ["retire", "--rotation-time-ms", round(1000 * time.time())]):
        run_syntick("keys", *arguments, "--keyring", fleet.master_path)
    server = fleet.start_node("server1", environment=clock.environment)
    clock.set_offset(offset_s)
    wait_until(lambda: server.get_status()["clock"]["step_count"], "the clock step")
    wait_until(lambda: fleet.is_cookie_accepted(server, server), "slot keys for the new time")
    assert fleet.is_cookie_accepted(old_filter, server) != passes_expiry


@pytest.mark.parametrize("starts_behind", [False, True])
def test_expired_key_stays_invalid_when_the_clock_falls_behind(tmp_path, nodes, starts_behind):
    def step_clock(offset_s):
        step_count = server.get_status()["clock"]["step_count"]
        clock.set_offset(offset_s)
        wait_until(lambda: server.get_status()["clock"]["step_count"] > step_count, "the clock step")
        wait_until(lambda: fleet.is_cookie_accepted(server, server), "slot keys for the new time")

    fleet = Fleet(tmp_path, nodes, ("--validity-s", 3600))
    clock = FakeClock(tmp_path / "clock", -1000 * starts_behind)
    old_filter = nodes.start_filter(keyring=shutil.copy(fleet.master_path, tmp_path / "old.toml"),
                                    environment=clock.environment)
    rotation_time_ms = round(1000 * (time.time() - 3700))  # the old key expired 100 s ago
    for arguments in (["stage"], ["activate"], ["retire", "--rotation-time-ms", rotation_time_ms]):
        run_syntick("keys", *arguments, "--keyring", fleet.master_path)
    server = fleet.start_node("server1", environment=clock.environment)
    if starts_behind:
        step_clock(0)
    assert not fleet.is_cookie_accepted(old_filter, server)
    step_clock(-1000)
    assert not fleet.is_cookie_accepted(old_filter, server)


@pytest.mark.parametrize("is_record_lost", [False, True])
@pytest.mark.parametrize("fault", ["clock", "source"])
def test_only_the_record_keeps_a_key_expired_after_a_reboot(tmp_path, nodes, fault, is_record_lost):
    """A simulated server has no lease, so its restart loses as much as a reboot."""
    fleet = Fleet(tmp_path, nodes, ("--validity-s", 3600))
    clock = FakeClock(tmp_path / "clock", -1000 if fault == "clock" else 0)
    old_path = shutil.copy(fleet.master_path, tmp_path / "old.toml")
    old_filter = nodes.start_filter(keyring=old_path, environment=clock.environment)
    rotation_time_ms = round(1000 * (time.time() - 3700))  # the old key expired 100 s ago
    for arguments in (["stage"], ["activate"], ["retire", "--rotation-time-ms", rotation_time_ms]):
        run_syntick("keys", *arguments, "--keyring", fleet.master_path)
    environment = {"STATE_DIRECTORY": tmp_path}
    server = nodes.start_server(keyring=fleet.master_path, environment=environment)
    assert not fleet.is_cookie_accepted(old_filter, server)
    server.stop()
    (record_path,) = tmp_path.glob("*-keys.json")
    if is_record_lost:
        record_path.unlink()
    server = nodes.start_server(keyring=fleet.master_path if fault == "clock" else old_path,
                                environment=environment | clock.environment, wait_for_ready=False)
    wait_until(lambda: server.is_ready() or server.get_status()["keyring"]["read_error"], "the first read")
    assert (server.is_ready() and fleet.is_cookie_accepted(old_filter, server)) == is_record_lost


def test_node_is_unready_while_its_record_lacks_its_keys(tmp_path, nodes, keyring_path):
    state_directory = tmp_path / "state"
    state_directory.mkdir()
    environment = {"STATE_DIRECTORY": state_directory}
    server = nodes.start_server(keyring=keyring_path, environment=environment)
    wait_until(lambda: list(state_directory.glob("*-keys.json")), "the record")
    moved_directory = state_directory.rename(tmp_path / "moved")
    assert server.is_ready()
    run_syntick("keys", "rotate", "--emergency", "--keyring", keyring_path)
    wait_until(lambda: not server.is_ready(), "the failed write")
    status = server.get_status()
    assert status["keyring"]["generation"] == 2
    assert any(f"cannot write {state_directory}" in problem for problem in status["problems"])
    moved_directory.rename(state_directory)
    wait_until(server.is_ready, "the next write")

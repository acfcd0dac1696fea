"""`syntick keys` on real nodes."""

import json
import pathlib
import shutil
import signal
import tempfile
import time

import pytest

from harness.clock import FakeClock
from support.fleet import STEPS, Fleet, parse_events, wait_for_generation
from support.processes import SYNTICK, run_command, run_syntick
from support.slots import get_remaining_slot_s
from support.waiting import TIMEOUT_S, wait_until

SLOT_LENGTH_S = 70  # the default


def get_fingerprints(keyring):
    return [key["fingerprint"] for key in keyring["keys"]]


def get_blockers(events):
    assert events[-1]["event"] == "timeout"
    return {entry["node"]: entry["reason"] for entry in events[-1]["nodes"]}


def check_rotated(fleet, generation, old_filter):
    for node in fleet.nodes.values():
        keyring = node.get_status()["keyring"]
        assert (keyring["generation"], len(keyring["keys"])) == (generation, 1)
        assert not fleet.is_cookie_accepted(old_filter, node)
    fleet.check_cookie_interchange()


def test_init_writes_a_private_file_and_never_overwrites(keyring_path):
    text = keyring_path.read_text()
    assert keyring_path.stat().st_mode & 0o777 == 0o600
    assert "already exists" in run_syntick("keys", "init", "--keyring", keyring_path, expected_code=1).stderr
    assert keyring_path.read_text() == text
    assert [path.name for path in keyring_path.parent.iterdir()] == [keyring_path.name]


def test_steps_keep_their_order_and_can_be_repeated(keyring_path):
    def run_step(*arguments, **options):
        return run_syntick("keys", *arguments, "--keyring", keyring_path, "--json", **options)

    assert "next step is `syntick keys stage`" in run_step("retire", expected_code=1).stderr
    for generation, step in enumerate(STEPS[:3], start=2):
        assert [json.loads(run_step(step).stdout)["generation"] for _ in range(2)] == [generation] * 2
    assert "may be valid" in run_step("purge", expected_code=1).stderr


@pytest.mark.slow
def test_rotation_with_the_keyrings_on_a_disk(nodes):
    """CI keeps the other tests' files in memory."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        fleet = Fleet(pathlib.Path(directory), nodes)
        for name in ("filter1", "server1"):
            fleet.start_node(name)
        old_filter = fleet.start_outside_filter()
        fleet.run_keys("rotate")
        check_rotated(fleet, 5, old_filter)


def test_rotation_changes_key_and_parameters_and_shows_no_secret(fleet):
    old_filter = fleet.start_outside_filter()
    secrets = [fleet.read_master()["key"][0]["secret"]]
    events = fleet.run_keys("rotate", "--mss", 1400)
    assert [event["event"] for event in events if event["event"] != "waiting"] == [*STEPS, "confirmed"]
    check_rotated(fleet, 5, old_filter)
    key, = fleet.read_master()["key"]
    assert (key["mss"], key["validity_s"]) == (1400, 2)

    secrets.append(key["secret"])
    outputs = [json.dumps(events), run_syntick("keys", "show", "--keyring", fleet.master_path).stdout]
    for node in fleet.nodes.values():
        outputs += [node.read_log(), node.request_path("/status").body, node.request_path("/metrics").body]
    assert not any(secret in output for secret in secrets for output in outputs)


@pytest.mark.slow
@pytest.mark.sanitized
@pytest.mark.parametrize("generation", [2, 3, 4, 5], ids=STEPS)
def test_rotation_resumes_after_sigkill_with_a_step_half_published(fleet, generation):
    old_filter = fleet.start_outside_filter()
    fleet.run_keys("rotate", "--publish-command",
                   f'if [ $SYNTICK_GENERATION != {generation} ]; then {fleet.publish_command}; else '
                   f'cp "$SYNTICK_KEYRING" {fleet.get_source_path("server1")}; kill -KILL $PPID; fi',
                   expected_code=-signal.SIGKILL)
    wait_for_generation(fleet.nodes["server1"], generation)
    assert fleet.nodes["server2"].get_status()["keyring"]["generation"] == generation - 1
    fleet.check_cookie_interchange()
    assert fleet.run_json("insert", "--dry-run")[0]["safe"]

    assert fleet.run_keys("rotate")[0]["event"] == "resume"
    check_rotated(fleet, 5, old_filter)


def test_second_rotation_is_refused_but_an_emergency_takes_over(fleet):
    old_filter = fleet.start_outside_filter()
    with fleet.start_rotation(publish_command="true") as planned:
        try:
            assert json.loads(planned.stdout.readline())["event"] == "stage"
            assert len(json.loads(planned.stdout.readline())["nodes"]) == 3
            for command in ("rotate", "activate"):
                refused = run_syntick("keys", command, *fleet.get_flags(), expected_code=1)
                assert "another `syntick keys` command" in refused.stderr
            fleet.run_keys("rotate", "--emergency")
            assert planned.wait(TIMEOUT_S) == 1
            assert "another command changed" in planned.stderr.read()
        finally:
            planned.kill()
    check_rotated(fleet, 3, old_filter)


@pytest.mark.parametrize("step_count", range(4), ids=["stable", *STEPS[:3]])
@pytest.mark.sampled
def test_emergency_rotation_works_from_each_step(fleet, step_count):
    old_filter = fleet.start_outside_filter()
    for step in STEPS[:step_count]:
        fleet.run_keys(step)
    leaked = {key["secret"] for key in fleet.read_master()["key"]}
    fleet.run_keys("rotate", "--emergency")
    assert not leaked & {key["secret"] for key in fleet.read_master()["key"]}
    check_rotated(fleet, step_count + 2, old_filter)


def test_emergency_rotation_lists_a_node_that_keeps_the_key(fleet, tmp_path):
    stuck = fleet.start_node("server3", keyring=shutil.copy(fleet.master_path, tmp_path / "stuck.toml"))
    leaked, = get_fingerprints(stuck.get_status()["keyring"])
    blockers = get_blockers(fleet.run_keys("rotate", "--emergency", "--timeout", 3, expected_code=1))
    assert list(blockers) == ["server3"]
    assert f"holds key {leaked}" in blockers["server3"]

    shutil.copy(fleet.master_path, tmp_path / "stuck.toml")
    assert fleet.run_keys("rotate")[-1] == {"event": "confirmed", "generation": 2, "node_count": 4}


def test_clock_an_hour_off_blocks_retirement_until_it_is_right(fleet, tmp_path):
    clock = FakeClock(tmp_path / "clock")
    node = fleet.start_node("server3", environment=clock.environment)
    fleet.run_keys("stage")
    fleet.run_keys("activate")
    clock.set_offset(3600)
    blockers = get_blockers(fleet.run_keys("rotate", "--timeout", 1, expected_code=1))
    assert list(blockers) == ["server3"] and "its clock is +" in blockers["server3"]
    assert fleet.read_master()["phase"] == "activated"
    assert fleet.is_cookie_accepted(fleet.nodes["filter1"], fleet.nodes["server1"])
    assert node.get_status()["keyring"]["clock_step_count"] >= 1

    clock.set_offset(0)
    assert fleet.run_keys("rotate")[-1]["generation"] == 5
    fleet.check_cookie_interchange()


def test_unreachable_node_blocks_the_rotation_until_it_is_excluded(fleet):
    fleet.nodes["server2"].process.send_signal(signal.SIGSTOP)
    blockers = get_blockers(fleet.run_keys("rotate", "--timeout", 1, expected_code=1))
    assert blockers == {"server2": "no status reply: request timed out"}
    assert fleet.read_master()["generation"] == 1
    assert fleet.run_keys("rotate", "--exclude", "server2")[-1]["node_count"] == 2
    assert fleet.is_cookie_accepted(fleet.nodes["filter1"], fleet.nodes["server1"])


def test_window_starts_after_the_last_cookie_of_an_excluded_filter(fleet):
    fleet.run_keys("stage")
    fleet.run_keys("activate", "--exclude", "filter1", "--publish-command",
                   f"cd {fleet.source_directory}; tee server1.toml < $SYNTICK_KEYRING > server2.toml")
    time.sleep(2)
    assert fleet.is_cookie_accepted(fleet.nodes["filter1"], fleet.nodes["server1"])
    last_cookie_s = time.time()
    fleet.run_keys("retire", "--exclude", "filter1")
    key = fleet.read_master()["key"][0]
    assert key["expiry_unix_time_ms"] / 1000 >= last_cookie_s + key["validity_s"]


def test_resumed_emergency_rotation_takes_a_silent_filter_out_of_the_path(fleet, tmp_path):
    fleet.run_keys("rotate", "--emergency", "--publish-command", "true", "--timeout", 0, expected_code=1)
    fleet.nodes["filter1"].process.send_signal(signal.SIGSTOP)
    fleet.commands = {"remove_command": f"echo $SYNTICK_FILTERS > {tmp_path}/removed"}
    fleet.write_inventory()
    events = fleet.run_keys("rotate", "--timeout", 3, expected_code=1)
    assert list(get_blockers(events)) == ["filter1"] and (tmp_path / "removed").read_text() == "filter1\n"


def test_failed_publish_command_is_retried(fleet, tmp_path):
    marker = tmp_path / "failed"
    command = f"if [ -e {marker} ]; then {fleet.publish_command}; else touch {marker}; exit 3; fi"
    result = run_syntick("keys", "stage", *fleet.get_flags(), "--json", "--publish-command", command)
    assert "exited with status 3" in result.stderr
    assert parse_events(result.stdout)[-1]["event"] == "confirmed"


def test_old_key_lasts_one_window_also_on_a_restarted_node(tmp_path, nodes):
    """The window has its default 120 s; one shared fake clock steps to its edges."""
    clock = FakeClock(tmp_path / "clock")
    fleet = Fleet(tmp_path, nodes, init_flags=())
    old_filter = nodes.start_filter(keyring=shutil.copy(fleet.master_path, tmp_path / "old.toml"),
                                    environment=clock.environment)
    for name in ("filter1", "server1"):
        fleet.start_node(name, environment=clock.environment)
    fleet.run_keys("stage")
    offset_s = round(get_remaining_slot_s(SLOT_LENGTH_S) - 3, 3)  # the activation waits for the slot's end
    clock.set_offset(offset_s)
    before_activation_s = time.time() + offset_s
    before_activation_s += -before_activation_s % SLOT_LENGTH_S
    fleet.run_keys("activate", timeout_s=SLOT_LENGTH_S + TIMEOUT_S)
    after_activation_s = time.time() + offset_s
    fleet.run_keys("retire")
    expiry_s = fleet.read_master()["key"][0]["expiry_unix_time_ms"] / 1000
    assert before_activation_s + 120 <= expiry_s <= after_activation_s + 125

    def check_old_cookie(time_s, expected):
        clock.set_offset(round(time_s - time.time(), 3))
        for node in fleet.nodes.values():
            wait_until(lambda: fleet.is_cookie_accepted(node, node), "slot keys for the new time")
            assert fleet.is_cookie_accepted(old_filter, node) == expected

    fleet.nodes["server1"].stop(signal.SIGKILL)
    fleet.start_node("server1", environment=clock.environment)
    check_old_cookie(expiry_s - 10, expected=True)
    check_old_cookie(expiry_s + 0.01, expected=False)
    check_old_cookie(expiry_s - 10, expected=False)


@pytest.mark.parametrize("times_out", [False, True], ids=["confirmed", "timed_out"])
def test_emergency_rotation_lists_every_excluded_node_that_keeps_the_old_key(fleet, times_out):
    fleet.start_node("server3")
    fleet.commands = {"eject_command": "true", "restore_command": "true",
                      "route_status_command": "echo server1 in_path; echo server2 in_path"}
    fleet.write_inventory()
    flags = ("--publish-command", "true", "--timeout", 1) if times_out else ()
    events = fleet.run_keys("rotate", "--emergency", "--exclude", "server1", "--exclude", "server2", *flags,
                            expected_code=1)
    assert events[-1]["event"] == "refused"
    assert [node["node"] for node in events[-1]["nodes"]] == ["server1", "server2"]


def test_closed_stdout_does_not_write_to_the_lock_file(keyring_path):
    run_command("sh", "-c", 'exec "$@" >&-', "sh", SYNTICK, "keys", "stage", "--keyring", keyring_path)
    assert keyring_path.with_suffix(".toml.lock").read_text() == ""


@pytest.mark.parametrize("is_symlink", [False, True])
def test_init_does_not_recommend_rotating_an_unusable_master_copy(tmp_path, is_symlink):
    path = tmp_path / "master.toml"
    if is_symlink:
        path.symlink_to(tmp_path / "absent.toml")
    else:
        path.touch(0o600)
    message = run_syntick("keys", "init", "--keyring", path, expected_code=1).stderr
    assert "restore the master copy" in message and "keys rotate" not in message

"""No `syntick keys` command gets ahead of a node, or lets a source go back a generation."""

import os
import pathlib
import shutil
import signal

import pytest

from harness.clock import FakeClock
from harness.host import REPOSITORY_ROOT
from support.fleet import Fleet, parse_events, wait_for_generation
from support.processes import SYNTICK, run_command, run_syntick
from support.waiting import TIMEOUT_S, wait_until

INSTALL_KEYRING = REPOSITORY_ROOT / "packaging/examples/routing/install-keyring"


def make_hanging_command(process_id_path):
    """A command whose grandchild stands in for an ssh that hangs."""
    return f"sh -c 'echo $$ > {process_id_path}; exec sleep 600' & wait"


def wait_for_process_id(path):
    return int(wait_until(lambda: path.exists() and path.read_text()))


def has_ended(process_id):
    try:
        return pathlib.Path(f"/proc/{process_id}/stat").read_text().split()[2] == "Z"
    except (FileNotFoundError, ProcessLookupError):
        return True


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_publish_command_ends_with_its_parent(fleet, tmp_path, signal_number):
    with fleet.start_rotation(make_hanging_command(tmp_path / "pid")) as rotation:
        process_id = wait_for_process_id(tmp_path / "pid")
        rotation.send_signal(signal_number)
        wait_until(lambda: has_ended(process_id), "the delivery to end")


def test_emergency_rotation_ends_a_planned_delivery_before_its_own(fleet, tmp_path):
    hanging_command = make_hanging_command(tmp_path / "pid")
    with fleet.start_rotation(f"if [ $SYNTICK_GENERATION = 2 ]; then {hanging_command}; fi") as planned:
        process_id = wait_for_process_id(tmp_path / "pid")
        fleet.run_keys("rotate", "--emergency", "--publish-command",
                       f"! kill -0 {process_id} && {fleet.publish_command}")
        assert planned.wait(TIMEOUT_S) == 1


def test_publish_command_leaves_no_background_job(fleet, tmp_path):
    fleet.run_keys("publish", "--publish-command", f"(sleep 1; touch {tmp_path}/done) >/dev/null 2>&1 &")
    assert (tmp_path / "done").exists()
    fleet.run_keys("publish", "--publish-command", f"sleep 600 & echo $! > {tmp_path}/pid; exit 1",
                   expected_code=1)
    assert has_ended(wait_for_process_id(tmp_path / "pid"))


def test_timeout_ends_the_whole_command(fleet, tmp_path):
    """route_status_command has the shortest timeout."""
    fleet.commands = {"eject_command": "true", "restore_command": "true",
                      "route_status_command": make_hanging_command(tmp_path / "pid")}
    fleet.write_inventory()
    assert "route_status_command timed out after 5 s" in run_syntick("status", *fleet.get_flags()).stderr
    wait_until(lambda: has_ended(wait_for_process_id(tmp_path / "pid")), "the command's child to end")


@pytest.mark.parametrize("command", [["publish"], ["rotate", "--emergency"]], ids=" ".join)
def test_outdated_master_copy_is_not_published(fleet, command):
    backup = fleet.master_path.read_text()
    for step in ("stage", "activate"):
        fleet.run_keys(step)
    fleet.master_path.write_text(backup)
    event, = fleet.run_keys(*command, expected_code=1)
    assert event["event"] == "refused" and "the master copy is out of date" in event["nodes"][0]["reason"]
    assert fleet.master_path.read_text() == backup
    assert "generation = 3" in fleet.get_source_path("server1").read_text()


@pytest.mark.parametrize("command", [["rotate"], ["rotate", "--emergency"]], ids=" ".join)
def test_skew_below_the_clocks_spread_is_refused(tmp_path, nodes, command):
    fleet = Fleet(tmp_path, nodes, init_flags=())
    fleet.start_node("server1")
    fleet.start_node("server2", environment=FakeClock(tmp_path / "clock", 4).environment)
    event = fleet.run_keys(*command, "--max-clock-skew-s", 1, expected_code=1)[-1]
    assert (event["event"], event["nodes"][0]["node"]) == ("refused", "server2")
    assert fleet.read_master()["generation"] == 1


def test_master_copy_of_another_fleet_is_not_rotated_into_this_one(fleet, keyring_path):
    source = fleet.get_source_path("server1").read_text()
    fleet.master_path = keyring_path
    assert "has fleet id" in fleet.run_keys("rotate", "--emergency", expected_code=1)[0]["nodes"][0]["reason"]
    assert fleet.get_source_path("server1").read_text() == source


def test_install_keyring_refuses_an_older_or_truncated_keyring(keyring_path, tmp_path):
    source_path = tmp_path / "source/keyring.toml"
    source_path.parent.mkdir()

    def install_keyring(text, expected_code):
        run_command(INSTALL_KEYRING, source_path, input=text, expected_code=expected_code,
                    env=os.environ | {"PATH": f"{SYNTICK.parent}:{os.environ['PATH']}"})

    leaked = keyring_path.read_text()
    install_keyring(leaked, 0)
    run_syntick("keys", "rotate", "--emergency", "--keyring", keyring_path)
    fresh = keyring_path.read_text()
    for text, expected_code in [(fresh, 0), (fresh, 0), (leaked, 1), (fresh[:-10], 2), ("", 2)]:
        install_keyring(text, expected_code)
        assert source_path.read_text() == fresh
    assert list(source_path.parent.iterdir()) == [source_path]
    assert source_path.stat().st_mode & 0o777 == 0o640


@pytest.mark.root
def test_single_step_uses_the_default_inventory(fleet, tmp_path):
    def run_step(*arguments, **options):
        script = ("mount -t tmpfs none /etc && mkdir /etc/syntick && "
                  f'cp {fleet.inventory_path} /etc/syntick && exec "$@"')
        return run_command("unshare", "--mount", "sh", "-c", script, "sh", SYNTICK, "keys", *arguments,
                           "--keyring", fleet.master_path, "--json", **options)

    run_step("stage", "--no-inventory")
    for name in ("filter1", "server1"):
        shutil.copy(fleet.master_path, fleet.get_source_path(name))
        wait_for_generation(fleet.nodes[name], 2)
    timeout = parse_events(run_step("activate", "--timeout", 0, expected_code=1).stdout)[-1]
    assert [entry["node"] for entry in timeout["nodes"]] == ["server2"]
    assert fleet.read_master()["phase"] == "staged"
    assert "needs --no-inventory" in run_step("retire", "--rotation-time-ms", 0, expected_code=2).stderr

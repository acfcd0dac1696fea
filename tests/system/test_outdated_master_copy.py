"""An outdated master copy never replaces the keyring that the nodes use."""

import os
import shutil
import subprocess
import time
import urllib.request

import pytest

from harness.host import REPOSITORY_ROOT
from support.fleet import wait_for_generation
from support.processes import SYNTICK, run_command, run_syntick
from support.waiting import TIMEOUT_S, wait_until
from support.watch import WatchProcess


@pytest.mark.parametrize("arguments", [("rotate", "--emergency"), ("publish",)], ids=["emergency", "publish"])
def test_other_keys_in_the_generation_of_the_nodes_are_refused(fleet, arguments):
    backup = fleet.master_path.read_text()
    fleet.run_keys("rotate", "--emergency")
    current = fleet.master_path.read_text()
    fleet.master_path.write_text(backup)
    if arguments == ("publish",):
        run_syntick("keys", "rotate", "--emergency", "--no-inventory", "--keyring", fleet.master_path)
    else:
        arguments += ("--timeout", 1)
    outdated = fleet.master_path.read_text()

    assert [event["event"] for event in fleet.run_keys(*arguments, expected_code=1)] == ["refused"]
    assert fleet.master_path.read_text() == outdated
    assert {fleet.get_source_path(name).read_text() for name in fleet.nodes} == {current}


def run_install_keyring(source_path, text, expected_code):
    run_command(REPOSITORY_ROOT / "packaging/examples/routing/install-keyring", source_path, input=text,
                expected_code=expected_code,
                env=os.environ | {"PATH": f"{SYNTICK.parent}:{os.environ['PATH']}"})


def test_install_keyring_reads_any_toml_notation_and_only_keyrings(fleet):
    source_path, old_text = fleet.get_source_path("server1"), fleet.master_path.read_text()
    run_syntick("keys", "rotate", "--emergency", "--no-inventory", "--keyring", fleet.master_path)
    compact_text = fleet.master_path.read_text().replace(" = ", "=").replace("generation=2", "generation=0x2")
    run_install_keyring(source_path, compact_text, 0)
    run_install_keyring(source_path, old_text, 1)
    run_install_keyring(source_path, fleet.inventory_path.read_text(), 2)
    assert source_path.read_text() == compact_text


def test_install_keyring_replaces_only_an_invalid_source_of_the_same_generation(keyring_path, tmp_path):
    source_path = shutil.copy(keyring_path, tmp_path / "source.toml")
    for path in (source_path, keyring_path):
        run_syntick("keys", "rotate", "--emergency", "--no-inventory", "--keyring", path)
    current = source_path.read_text()
    run_install_keyring(source_path, keyring_path.read_text(), 1)
    assert source_path.read_text() == current
    source_path.write_text(current[:-10])
    run_install_keyring(source_path, keyring_path.read_text(), 0)
    assert source_path.read_text() == keyring_path.read_text()


def get_watch_metric(watch, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    admin = watch.wait_for_event("watching")["admin"]
    with opener.open(f"http://{admin}/metrics", timeout=TIMEOUT_S) as response:
        return float(response.read().decode().split(f"\nsyntick_watch_{name} ")[1].split()[0])


def wait_for_polls(watch):
    for _ in range(3):
        start_time = time.time()
        wait_until(lambda: get_watch_metric(watch, "last_poll_timestamp_seconds") > start_time, "a poll")


def start_watch(fleet, keyring_path, name="watch"):
    return WatchProcess([SYNTICK, "watch", "--keyring", keyring_path, "--inventory", fleet.inventory_path,
                         "--admin-listen", "127.0.0.1:0"], keyring_path.parent, name)


def restart_nodes(fleet, source_text, has_state_directory=False):
    """The units give each node a state directory."""
    for name, node in fleet.nodes.items():
        node.stop()
        fleet.get_source_path(name).write_text(source_text)
    for name in list(fleet.nodes):
        (state_directory := fleet.source_directory / name).mkdir(exist_ok=True)
        environment = {"STATE_DIRECTORY": state_directory} if has_state_directory else {}
        node = fleet.start_node(name, keyring=fleet.get_source_path(name), wait_for_ready=False,
                                environment=environment)
        wait_until(lambda: any(map(node.get_status()["keyring"].get, ("generation", "read_error"))),
                   "the first read")


def test_watch_reports_its_outdated_master_copy_and_publishes_no_revoked_key(fleet, tmp_path):
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "publish_command": fleet.publish_command}
    fleet.write_inventory()
    second_path = shutil.copy(fleet.master_path, tmp_path / "second.toml")
    with start_watch(fleet, second_path) as watch:
        fleet.run_keys("rotate", "--emergency")
        wait_until(lambda: "is out of date" in watch.read_log(), "the warning about the master copy")
        restart_nodes(fleet, "")
        run_syntick("reload", watch.process.pid)
        wait_for_polls(watch)
        assert "publishing keyring generation 1" not in watch.read_log()

    with start_watch(fleet, second_path, "restarted") as watch:
        wait_for_polls(watch)
        assert "is out of date" in watch.read_log() and "publishing keyring" not in watch.read_log()

        shutil.copy(fleet.master_path, second_path)
        for node in fleet.nodes.values():
            wait_for_generation(node, 2)


def test_watch_replaces_a_revoked_key_that_every_node_got_back(fleet):
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "publish_command": fleet.publish_command}
    fleet.write_inventory()
    old_text = fleet.master_path.read_text()
    fleet.run_keys("rotate", "--emergency")
    with start_watch(fleet, fleet.master_path):
        wait_until(fleet.master_path.with_suffix(".toml.seen").exists, "the record of the nodes' keyring")
    restart_nodes(fleet, old_text)
    with start_watch(fleet, fleet.master_path):
        for node in fleet.nodes.values():
            wait_for_generation(node, 2)


def test_watch_that_missed_a_rotation_publishes_no_revoked_key_to_rebooted_nodes(fleet, tmp_path):
    fleet.commands = {"insert_command": "true", "remove_command": "true", "publish_command": "true"}
    second_path = shutil.copy(fleet.master_path, tmp_path / "second.toml")
    restart_nodes(fleet, fleet.master_path.read_text(), has_state_directory=True)
    fleet.run_keys("rotate", "--emergency")
    restart_nodes(fleet, "", has_state_directory=True)
    with start_watch(fleet, second_path) as watch:
        wait_until(lambda: "publishing keyring" in watch.read_log() or "is out of date" in watch.read_log(),
                   "a decision about the master copy")
        assert "publishing keyring" not in watch.read_log()


@pytest.mark.parametrize("arguments", [("stage",), ("rotate", "--emergency")], ids=["stage", "emergency"])
def test_watch_delivers_a_step_that_reached_no_node(fleet, arguments):
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "publish_command": fleet.publish_command}
    fleet.write_inventory()
    fleet.run_keys(*arguments, "--publish-command", "false", "--timeout", 1, expected_code=1)
    with start_watch(fleet, fleet.master_path):
        for node in fleet.nodes.values():
            wait_for_generation(node, 2)


@pytest.mark.slow
def test_watch_exits_while_its_master_copy_stays_outdated(fleet, tmp_path):
    """It could deliver no keyring and restore no filter."""
    fleet.commands = {"insert_command": "true", "remove_command": "true"}
    fleet.write_inventory()
    second_path = shutil.copy(fleet.master_path, tmp_path / "second.toml")
    fleet.run_keys("rotate", "--emergency")
    result = subprocess.run([SYNTICK, "watch", "--keyring", second_path, "--inventory", fleet.inventory_path,
                             "--admin-listen", "127.0.0.1:0"], capture_output=True, text=True,
                            timeout=30 + TIMEOUT_S)
    assert result.returncode == 1
    assert f"is still out of date; copy the current keyring to {second_path}" in result.stderr


@pytest.mark.parametrize("is_same_generation", [False, True], ids=["older", "conflicting"])
def test_restarted_node_refuses_a_source_that_went_back(fleet, is_same_generation):
    old_text = fleet.master_path.read_text()
    restart_nodes(fleet, old_text, has_state_directory=True)
    fleet.run_keys("rotate", "--emergency")
    fleet.master_path.write_text(old_text)
    if is_same_generation:
        run_syntick("keys", "rotate", "--emergency", "--no-inventory", "--keyring", fleet.master_path)
    restart_nodes(fleet, fleet.master_path.read_text(), has_state_directory=True)
    assert not any(node.is_ready() for node in fleet.nodes.values())
    assert [event["event"] for event in fleet.run_keys("publish", expected_code=1)] == ["refused"]

    recorded = fleet.nodes["server1"].get_status()["keyring"]["recorded"]
    fleet.master_path.unlink()
    run_syntick("keys", "init", "--keyring", fleet.master_path, "--fleet-id", recorded["fleet_id"],
                "--generation", recorded["generation"])
    fleet.run_keys("rotate", "--emergency")
    assert fleet.read_master()["key"][0]["validity_s"] == recorded["keys"][0]["validity_s"]


def test_record_has_no_secret_and_never_blocks_a_valid_keyring(fleet, keyring_path):
    restart_nodes(fleet, fleet.master_path.read_text(), has_state_directory=True)
    fleet.run_keys("rotate", "--emergency")
    for source_path in (fleet.master_path, keyring_path):  # the same keyring, then another fleet's
        restart_nodes(fleet, source_path.read_text(), has_state_directory=True)
        assert all(node.is_ready() for node in fleet.nodes.values())
    for node in fleet.nodes.values():
        node.stop()
    damaged_path, unwritable_path, *_ = fleet.source_directory.glob("*/*-keys.json")
    assert "secret" not in damaged_path.read_text()
    damaged_path.write_text("{")
    unwritable_path.unlink()
    unwritable_path.mkdir()
    restart_nodes(fleet, fleet.master_path.read_text(), has_state_directory=True)
    fleet.run_keys("rotate", "--emergency")


def test_master_copy_of_another_fleet_is_not_published(fleet, keyring_path):
    current, fleet.master_path = fleet.master_path.read_text(), keyring_path
    assert [event["event"] for event in fleet.run_keys("publish", expected_code=1)] == ["refused"]
    assert {fleet.get_source_path(name).read_text() for name in fleet.nodes} == {current}


def test_watch_does_not_publish_the_keyring_of_a_replaced_fleet(fleet, keyring_path):
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "publish_command": fleet.publish_command}
    fleet.write_inventory()
    with start_watch(fleet, fleet.master_path):
        wait_until(fleet.master_path.with_suffix(".toml.seen").exists, "the record of the nodes' keyring")
    restart_nodes(fleet, keyring_path.read_text())
    with start_watch(fleet, fleet.master_path) as watch:
        wait_until(lambda: "is out of date" in watch.read_log(), "the warning about the master copy")
        restart_nodes(fleet, "")
        run_syntick("reload", watch.process.pid)
        wait_for_polls(watch)
        assert "publishing keyring" not in watch.read_log()


def test_replacement_of_a_lost_master_copy_keeps_the_fleet_parameters(fleet):
    fleet.run_keys("rotate", "--emergency", "--timestamps", "off", "--mss", 1400, "--window-scale", 9)
    lost = fleet.read_master()
    fleet.master_path.unlink()
    run_syntick("keys", "init", "--keyring", fleet.master_path, "--fleet-id", lost["fleet_id"],
                "--generation", lost["generation"], "--window", 8192)
    fleet.run_keys("rotate", "--emergency", "--window-scale", 7)
    key = fleet.read_master()["key"][0]
    assert key == lost["key"][0] | {"secret": key["secret"], "window": 8192, "window_scale": 7}


def replace_master_copy(fleet, *arguments, **options):
    lost = fleet.read_master()
    fleet.master_path.unlink()
    run_syntick("keys", "init", "--keyring", fleet.master_path, "--fleet-id", lost["fleet_id"],
                "--generation", lost["generation"])
    fleet.run_keys("rotate", "--emergency", *arguments, **options)


@pytest.mark.parametrize("is_activated", [False, True], ids=["unconfirmed", "activated"])
def test_lock_file_of_a_lost_master_copy_does_not_reset_the_fleet_parameters(fleet, is_activated):
    validity_s = fleet.read_master()["key"][0]["validity_s"]
    if is_activated:
        for step in ("stage", "activate"):
            fleet.run_keys(step)
    else:
        fleet.run_keys("rotate", "--emergency", "--publish-command", "false", "--timeout", 1, expected_code=1)
    replace_master_copy(fleet)
    assert fleet.read_master()["key"][0]["validity_s"] == validity_s


def enable_publication(fleet):
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "publish_command": fleet.publish_command}
    fleet.write_inventory()


@pytest.mark.parametrize("arguments, is_replaced",
                         [(["stage"], False), (["stage"], True), (["rotate", "--emergency"], False)],
                         ids=["copied", "replaced", "emergency"])
def test_lost_step_that_one_node_recorded_blocks_no_delivery(fleet, arguments, is_replaced):
    def start_without_keyring(name):
        (source_path := fleet.get_source_path(name)).write_text("")
        return fleet.start_node(name, keyring=source_path, wait_for_ready=False,
                                environment={"STATE_DIRECTORY": fleet.source_directory / name})

    enable_publication(fleet)
    for name in ("server8", "server9"):
        fleet.start_node(name)
    restart_nodes(fleet, fleet.master_path.read_text(), has_state_directory=True)
    run_syntick("keys", *arguments, "--no-inventory", "--keyring", fleet.get_source_path("server8"))
    wait_for_generation(fleet.nodes["server8"], 2)
    for name in ("server8", "server9"):
        fleet.nodes[name].stop()
    if is_replaced:
        replace_master_copy(fleet, "--timeout", 1, expected_code=1)
    recorded, other = start_without_keyring("server8"), start_without_keyring("server9")
    with start_watch(fleet, fleet.master_path):
        wait_for_generation(other, fleet.read_master()["generation"])
        if arguments == ["stage"]:
            wait_for_generation(recorded, fleet.read_master()["generation"])
        else:
            wait_until(lambda: "records other keys" in recorded.get_status()["keyring"]["read_error"],
                       "the refusal of the revoked key")
    fleet.run_keys("publish")


def test_watch_replaces_the_source_of_a_node_with_the_keyring_of_another_fleet(fleet, keyring_path):
    enable_publication(fleet)
    source_path = shutil.copy(keyring_path, fleet.get_source_path("server9"))
    fleet.start_node("server9", keyring=source_path)
    with start_watch(fleet, fleet.master_path):
        wait_until(lambda: source_path.read_text() == fleet.master_path.read_text(), "the delivery")

"""`syntick watch` delivers the keyring to a node that lacks it, and never starts a change of keys."""

import shutil
import time

import pytest

from support.fleet import wait_for_generation
from support.processes import SYNTICK, run_command, run_syntick
from support.waiting import wait_until
from support.watch import WatchProcess

# Longer than `watch` waits for a node to reread its source.
DELIVERY_DELAY_S = 2.5


@pytest.fixture
def watch(fleet, tmp_path):
    fleet.commands = {
        "insert_command": "true", "remove_command": "true",
        "publish_command": f"cd {tmp_path}; echo $SYNTICK_NODES >> deliveries; test ! -e unreachable && "
                           "for name in $SYNTICK_NODES; do cp $SYNTICK_KEYRING sources/$name.toml; done"}
    fleet.write_inventory()
    with WatchProcess([SYNTICK, "watch", *fleet.get_flags()], tmp_path) as process:
        yield process


@pytest.mark.parametrize("has_old_keyring", [False, True], ids=["no_keyring", "old_keyring"])
def test_restarted_node_catches_up_after_a_failed_delivery(fleet, watch, tmp_path, has_old_keyring):
    old_keyring = fleet.master_path.read_text()
    fleet.run_keys("rotate", "--emergency")
    fleet.nodes["server1"].stop()
    source_path = fleet.get_source_path("server1")
    source_path.write_text(old_keyring) if has_old_keyring else source_path.unlink()
    (tmp_path / "unreachable").touch()
    node = fleet.start_node("server1", "--admin-listen", fleet.nodes["server1"].admin, keyring=source_path,
                            wait_for_ready=False)
    wait_until(lambda: "cannot publish the keyring to server1" in watch.read_log(), "a failed delivery")
    (tmp_path / "unreachable").unlink()
    wait_for_generation(node, 2)
    assert (tmp_path / "deliveries").read_text().splitlines()[-1] == "server1"
    fleet.check_cookie_interchange()


def test_master_copy_that_the_fleet_does_not_use_is_not_published(fleet, watch, tmp_path):
    run_syntick("keys", "stage", "--no-inventory", "--keyring", fleet.master_path)
    time.sleep(DELIVERY_DELAY_S)
    assert not (tmp_path / "deliveries").exists()

    shutil.copy(fleet.master_path, fleet.get_source_path("server1"))
    for node in fleet.nodes.values():
        wait_for_generation(node, 2)


def test_reload_fails_if_watch_refuses_its_inventory(fleet, watch):
    run_syntick("reload", watch.process.pid)
    fleet.inventory_path.write_text("[[node")
    assert "inventory.toml:1" in run_syntick("reload", watch.process.pid, expected_code=1).stderr


def test_keyring_is_delivered_while_every_source_fails(fleet, watch):
    for name, node in fleet.nodes.items():
        fleet.get_source_path(name).unlink()
        wait_until(lambda: node.get_status()["keyring"]["read_error"], "a failed read")
    fleet.nodes["server1"].stop()
    fleet.start_node("server1", "--admin-listen", fleet.nodes["server1"].admin,
                     keyring=fleet.get_source_path("server1"))


@pytest.mark.root
def test_read_only_master_copy_is_published(fleet, tmp_path):
    (directory := tmp_path / "read-only").mkdir()
    master_path = shutil.copy(fleet.master_path, directory)
    fleet.get_source_path("server1").write_text("")
    run_command("unshare", "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', directory,
                SYNTICK, "keys", "publish", "--keyring", master_path, "--inventory", fleet.inventory_path,
                "--publish-command", fleet.publish_command)
    assert fleet.get_source_path("server1").read_text() == fleet.master_path.read_text()

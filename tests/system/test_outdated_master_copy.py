"""An outdated master copy never replaces the keyring that the nodes use."""

import os
import shutil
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


def test_install_keyring_replaces_only_an_invalid_source_of_the_same_generation(keyring_path, tmp_path):
    def install_keyring(expected_code):
        run_command(REPOSITORY_ROOT / "packaging/examples/routing/install-keyring", source_path,
                    input=keyring_path.read_text(), expected_code=expected_code,
                    env=os.environ | {"PATH": f"{SYNTICK.parent}:{os.environ['PATH']}"})

    source_path = shutil.copy(keyring_path, tmp_path / "source.toml")
    for path in (source_path, keyring_path):
        run_syntick("keys", "rotate", "--emergency", "--no-inventory", "--keyring", path)
    current = source_path.read_text()
    install_keyring(1)
    assert source_path.read_text() == current
    source_path.write_text(current[:-10])
    install_keyring(0)
    assert source_path.read_text() == keyring_path.read_text()


def test_watch_reports_its_outdated_master_copy_and_publishes_no_revoked_key(fleet, tmp_path):
    def get_metric(name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{admin}/metrics", timeout=TIMEOUT_S) as response:
            return float(response.read().decode().split(f"\nsyntick_watch_{name} ")[1].split()[0])

    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "publish_command": fleet.publish_command}
    fleet.write_inventory()
    second_path = shutil.copy(fleet.master_path, tmp_path / "second.toml")
    with WatchProcess([SYNTICK, "watch", "--keyring", second_path, "--inventory", fleet.inventory_path,
                       "--admin-listen", "127.0.0.1:0"], tmp_path) as watch:
        admin = watch.wait_for_event("watching")["admin"]
        fleet.run_keys("rotate", "--emergency")
        wait_until(lambda: "is out of date" in watch.read_log(), "the warning about the master copy")
        for name, node in fleet.nodes.items():
            node.stop()
            fleet.get_source_path(name).write_text("")
        for name in list(fleet.nodes):
            node = fleet.start_node(name, keyring=fleet.get_source_path(name), wait_for_ready=False)
            wait_until(lambda: node.get_status()["keyring"]["read_error"], "the first read")
        run_syntick("reload", watch.process.pid)
        for _ in range(3):
            start_time = time.time()
            wait_until(lambda: get_metric("last_poll_timestamp_seconds") > start_time, "another poll")
        assert "publishing keyring generation 1" not in watch.read_log()

        shutil.copy(fleet.master_path, second_path)
        for node in fleet.nodes.values():
            wait_for_generation(node, 2)

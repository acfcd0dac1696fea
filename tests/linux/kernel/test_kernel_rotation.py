"""A rotation never reports success while a routed node's BPF program may still use the old key."""

import signal
import tomllib

import pytest

from harness.inventory import write_inventory
from support.processes import run_syntick
from support.slots import SHORT_SLOT_OPTIONS

pytestmark = pytest.mark.root


@pytest.mark.parametrize("role, signal_number, refused_states, accepted_state", [
    ("server", signal.SIGKILL, [None, "in_path", "absent", "invalid"], "withdrawn"),
    pytest.param("server", signal.SIGSTOP, [None], "withdrawn", marks=pytest.mark.slow),
    ("filter", signal.SIGKILL, [None, "in_path", "absent"], "removed"),
], ids=["killed_server", "paused_server", "killed_filter"])
def test_silent_node_is_excluded_only_if_the_router_does_not_use_it(
        host, nodes, keyring_path, tmp_path, role, signal_number, refused_states, accepted_state):
    host.create_listener()
    fleet = {"server": host.start_server(), "filter": nodes.start_filter()}
    fleet[role].process.send_signal(signal_number)

    def run_keys(route_state, *arguments, expected_code):
        commands = {"eject_command": "true", "restore_command": "true",
                    "route_status_command": f"echo {role} {route_state}"}
        write_inventory(tmp_path / "inventory.toml",
                        [{"name": name, "role": name, "admin": node.admin} for name, node in fleet.items()],
                        **commands if route_state else {})
        return run_syntick("keys", *arguments, "--exclude", role, "--keyring", keyring_path,
                           "--inventory", tmp_path / "inventory.toml", expected_code=expected_code)

    for state in refused_states:
        error = run_keys(state, "rotate", expected_code=1).stderr
        assert f"cannot exclude {role}: " in error
        assert ("it is in the path" if state == "in_path" else "until its key lease ends") in error
    assert tomllib.loads(keyring_path.read_text())["generation"] == 1

    assert "confirmed: generation 2" in run_keys(accepted_state, "stage", expected_code=0).stdout

    # An emergency rotation replaces the key first.
    result = run_keys(None, "rotate", "--emergency", expected_code=1)
    assert "confirmed: generation 3" in result.stdout and f"cannot exclude {role}: " in result.stderr


def test_server_killed_after_activation_blocks_the_retirement(host, nodes, keyring_path, tmp_path):
    """Its program would accept the old key until its lease ends."""
    keyring_path.unlink()
    run_syntick("keys", "init", "--keyring", keyring_path, *SHORT_SLOT_OPTIONS)
    host.create_listener()
    fleet = {"server": host.start_server(), "filter": nodes.start_filter()}
    write_inventory(tmp_path / "inventory.toml",
                    [{"name": name, "role": name, "admin": node.admin} for name, node in fleet.items()])
    options = ("--keyring", keyring_path, "--inventory", tmp_path / "inventory.toml")
    for generation, step in enumerate(("stage", "activate"), start=2):
        assert f"confirmed: generation {generation}" in run_syntick("keys", step, *options).stdout
    fleet["server"].stop(signal.SIGKILL)

    for command in ("retire", "rotate"):
        result = run_syntick("keys", command, "--exclude", "server", *options, expected_code=1)
        assert "cannot exclude server: " in result.stderr
        assert tomllib.loads(keyring_path.read_text())["generation"] == 3


@pytest.mark.parametrize("name", ["timestamps", "ecn", "window_scaling"])
def test_option_that_a_server_disables_is_not_turned_on(host, tmp_path, name):
    keyring_path, flag = tmp_path / "declining.toml", "--" + name.replace("_", "-")
    run_syntick("keys", "init", "--keyring", keyring_path, flag, "off")
    host.server.set_sysctl(f"net.ipv4.tcp_{name}", 0)
    host.create_listener()
    node = host.start_server(keyring=keyring_path)
    write_inventory(tmp_path / "inventory.toml", [{"name": "server", "role": "server", "admin": node.admin}])
    options = (flag, "on", "--keyring", keyring_path, "--inventory", tmp_path / "inventory.toml")
    for arguments in (["stage"], ["rotate", "--emergency"]):
        assert f"net.ipv4.tcp_{name} = 0" in run_syntick("keys", *arguments, *options, expected_code=1).stdout
    host.server.set_sysctl(f"net.ipv4.tcp_{name}", 1)
    assert "confirmed: generation 2" in run_syntick("keys", "stage", *options).stdout

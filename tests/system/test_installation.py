"""`cmake --install` into a directory outside the checkout."""

import re

import pytest

from harness.host import BIN_DIRECTORY, REPOSITORY_ROOT
from support.processes import run_command


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    run_command("cmake", "--install", BIN_DIRECTORY.parent, "--prefix", prefix)
    return prefix


@pytest.mark.real_time
def test_installed_lab_runs_a_scenario(prefix, tmp_path):
    (tmp_path / "scenario.toml").write_text(
        """
        duration_s = 2
        fleet = { servers = 2, filters = 1 }
        clients = { arrival_rate = [[0, 20]] }
        event = [{ at_s = 1, action = "insert", role = "filter", index_range = [0, 0] }]
    """
    )
    result = run_command(
        prefix / "bin/syntick-lab-run", "scenario.toml", "--output", "out", cwd=tmp_path, timeout_s=120
    )
    assert "PASSED" in result.stdout


def test_examples_are_valid(prefix):
    for name in ("filter", "server", "routing/inventory"):
        path = prefix / f"share/doc/syntick/examples/{name}.toml"
        assert f"valid {path.stem}" in run_command(prefix / "bin/syntick", "check", path).stdout


def test_preset_disables_every_unit(prefix):
    preset = (prefix / "lib/systemd/system-preset/80-syntick.preset").read_text()
    pattern = re.search(r"^disable (\S+)$", preset, re.MULTILINE)[1]
    unit_paths = list(prefix.glob("lib/systemd/system/*.service"))
    assert [path.match(pattern) for path in unit_paths] == [True] * 5


def test_units_restart_after_every_failure(prefix):
    """An interface that is missing at boot gives exit status 2."""
    paths = [prefix / "lib/systemd/system" / name
             for name in ("syntick-.service.d/common.conf", "syntick-watch.service")]
    for path in paths:
        assert re.findall(r"^Restart(?!Sec).*", path.read_text(), re.MULTILINE) == ["Restart=on-failure"]


def test_purge_removes_every_copy_of_the_node_keyring(tmp_path):
    (directory := tmp_path / "run/syntick").mkdir(parents=True)
    for name in ("keyring.toml", "keyring.toml.a1B2c3"):
        (directory / name).touch()
    run_command("env", f"DPKG_ROOT={tmp_path}", "sh", REPOSITORY_ROOT / "packaging/debian/syntick.postrm",
                "purge")
    assert list(directory.iterdir()) == []


def test_manual_names_every_command(prefix):
    manual = (prefix / "share/man/man8/syntick.8").read_text()
    commands = complete_words(prefix, "") + [f"keys {name}" for name in complete_words(prefix, "keys", "")]
    assert len(commands) >= 16
    assert [command for command in commands if f"\\fB{command}" not in manual] == []


@pytest.mark.parametrize("page", ["share/man/man5/syntick.toml.5", "share/doc/syntick/configuration.md"])
def test_reference_names_every_configuration_key(prefix, page):
    flags = {*complete_words(prefix, "filter", "--"), *complete_words(prefix, "server", "--")}
    keys = [flag[2:].replace("-", "_") for flag in flags - {"--help", "--config"}]
    assert "service" in keys
    assert [key for key in keys if key not in (prefix / page).read_text()] == []


def complete_words(prefix, *words):
    script = 'source "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _syntick; echo "${COMPREPLY[@]}"'
    completion_path = prefix / "share/bash-completion/completions/syntick"
    return run_command(
        "bash", "-c", script, "bash", completion_path, prefix / "bin/syntick", *words
    ).stdout.split()


def test_completion_offers_subcommands_flags_and_nodes(prefix, tmp_path):
    assert complete_words(prefix, "keys", "r") == ["rotate", "retire"]
    assert complete_words(prefix, "keys", "rotate", "--em") == ["--emergency"]
    assert complete_words(prefix, "filter", "--offload", "") == ["detach", "announce", "withdraw"]
    assert complete_words(prefix, "filter", "--config", "") == []
    assert "lo" in complete_words(prefix, "server", "detach", "--interface", "l")
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text('[[node]]\nname = "server1"\n[[node]]\nname = "$(echo injected)"\n')
    assert complete_words(prefix, "insert", "--inventory", inventory_path, "--exclude", "") == ["server1"]

"""`cmake --install` into a directory outside the checkout."""

import pytest

from support.processes import BIN_DIRECTORY, run_command


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    prefix = tmp_path_factory.mktemp("prefix")
    run_command("cmake", "--install", BIN_DIRECTORY.parent, "--prefix", prefix)
    return prefix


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


def test_example_configurations_are_valid(prefix):
    for role in ("filter", "server"):
        path = prefix / f"share/doc/syntick/examples/{role}.toml"
        assert role in run_command(prefix / "bin/syntick", "check", "--role", role, path).stdout


def test_manual_names_every_command(prefix):
    manual = (prefix / "share/man/man8/syntick.8").read_text()
    commands = complete_words(prefix, "")
    assert len(commands) >= 8
    assert [command for command in commands if f"\\fB{command}" not in manual] == []


def complete_words(prefix, *words):
    script = 'source "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _syntick; echo "${COMPREPLY[@]}"'
    completion_path = prefix / "share/bash-completion/completions/syntick"
    return run_command(
        "bash", "-c", script, "bash", completion_path, prefix / "bin/syntick", *words
    ).stdout.split()


def test_completion_offers_subcommands_flags_and_nodes(prefix, tmp_path):
    assert complete_words(prefix, "keys", "r") == ["rotate", "retire"]
    assert complete_words(prefix, "keys", "rotate", "--em") == ["--emergency"]
    inventory_path = tmp_path / "inventory.toml"
    inventory_path.write_text('[[node]]\nname = "server1"\n[[node]]\nname = "$(echo injected)"\n')
    assert complete_words(prefix, "insert", "--inventory", inventory_path, "--exclude", "") == ["server1"]

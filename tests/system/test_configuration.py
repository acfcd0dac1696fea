"""--config files, `syntick check` and exit codes."""

import json
import re

import pytest

from support.processes import SYNTICK, run_syntick

VALID_CONFIG = 'service = ["192.0.2.1:443"]\ntunnel_listen = "127.0.0.1:0"\n'


@pytest.fixture
def config_path(tmp_path):
    return tmp_path / "filter.toml"


def test_filter_starts_from_a_file_saved_on_windows(nodes, keyring_path, config_path):
    text = f'\ufeff{VALID_CONFIG} keyring = "{keyring_path} " \nadmin-listen = "127.0.0.1:0"\n'
    config_path.write_text(text, encoding="utf-8", newline="\r\n")
    node = nodes.start_command(SYNTICK, "filter", "--config", config_path)
    assert node.get_status()["services"] == ["192.0.2.1:443"]


def test_check_accepts_the_addresses_of_a_running_node(nodes, config_path):
    node = nodes.start_filter()
    config_path.write_text(f'service = "192.0.2.1:443"\ntunnel_listen = "{node.tunnel}"\n'
                           f'admin_listen = "{node.admin}"')
    assert run_syntick("check", config_path).stdout == f"{config_path}: valid filter configuration\n"
    result = run_syntick("check", "--role", "filter", "--config", config_path, "--json")
    assert json.loads(result.stdout) == {"file": str(config_path), "role": "filter", "valid": True}


@pytest.mark.parametrize("line, expected", [
    ("worker = 2", ":3: worker: unknown key; did you mean workers?"),
    ('admin_listen = "localhost"', ":3: admin_listen: expected an IP address and port"),
    ("workers 2", ":3: "),
    ("workers = " + "[" * 100_000, ":3: nested deeper than"),
    ("#" * 1_000_000, " is larger than"),
], ids=["unknown_key", "bad_value", "syntax", "nested", "oversized"])
def test_check_and_daemon_report_the_same_error(config_path, line, expected):
    config_path.write_text(VALID_CONFIG + line)
    result = run_syntick("check", config_path, "--json", expected_code=2)
    assert f"{config_path}{expected}" in result.stderr
    assert json.loads(result.stdout)["error"] in result.stderr
    assert run_syntick("filter", "--config", config_path, expected_code=2).stderr == result.stderr


def test_version_and_usage_errors():
    assert re.fullmatch(r"syntick \d+\.\d+\.\d+\n", run_syntick("--version").stdout)
    assert "--service" in run_syntick("filter", "--help").stdout
    assert "Usage" in run_syntick(expected_code=2).stderr
    assert "filtre" in run_syntick("filtre", expected_code=2).stderr
    assert "--servcie" in run_syntick("filter", "--servcie", "192.0.2.1:443", expected_code=2).stderr

"""--config files, `syntick check` and exit codes."""

import json
import re

import pytest

from support.processes import SYNTICK, run_syntick

VALID_CONFIG = 'service = ["192.0.2.1:443"]\ntunnel_listen = "127.0.0.1:0"\n'
INTERFACE_CONFIG = 'service = ["192.0.2.1:443"]\ninterface = "eth0"\n'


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


@pytest.mark.parametrize("name, text, expected_role", [
    ("server.toml", INTERFACE_CONFIG, "server"),
    ("game-server-1.toml", INTERFACE_CONFIG, "server"),
    ("filter.toml", INTERFACE_CONFIG, "filter"),
    ("before-server.toml", VALID_CONFIG, "filter"),
    ("fleet.toml", '[[node]]\nname = "a"\nrole = "server"\nadmin = "198.18.0.1:9765"', "inventory"),
])
def test_check_infers_the_role(tmp_path, name, text, expected_role):
    (tmp_path / name).write_text(text)
    assert json.loads(run_syntick("check", "--json", tmp_path / name).stdout)["role"] == expected_role


def test_check_refuses_a_filter_key_in_the_server_units_file(tmp_path):
    (tmp_path / "server.toml").write_text(INTERFACE_CONFIG + "offload = true")
    assert "offload: unknown key" in run_syntick("check", tmp_path / "server.toml", expected_code=2).stderr


def test_check_never_quotes_a_keyring(keyring_path, tmp_path):
    path, text = tmp_path / "copy.toml", keyring_path.read_text()
    path.write_text(text)
    assert run_syntick("check", path).stdout == f"{path}: valid keyring\n"
    secret = re.search(r'secret = "(\w+)"', text)[1]
    path.write_text(text.replace(f'{secret}"', secret))
    result = run_syntick("check", "--json", path, expected_code=2)
    assert f"{path}:" in result.stderr and secret[:8] not in result.stdout + result.stderr


def test_version_and_help():
    assert re.fullmatch(r"syntick \d+\.\d+\.\d+\n", run_syntick("--version").stdout)
    assert "--service" in run_syntick("filter", "--help").stdout


@pytest.mark.parametrize("command_line, expected", [
    ("", "Usage: syntick [OPTIONS]"),
    ("keys", "Usage: syntick keys"),
    ("filtre", 'unknown command "filtre"; did you mean filter?'),
    ("keys rotat", "did you mean rotate?\nRun `syntick keys --help`"),
    ("filter --servcie=192.0.2.1:443", 'unknown option "--servcie"; did you mean --service?'),
    ("check", "a file is required"),
    ("check a b", 'unexpected argument "b"'),
    ("explain capture.pcap --service 192.0.2.1", "--service: expected an IP address and port"),
    ("keys show --keyring missing.toml", "run `syntick keys init` for a new fleet"),
    ("status --inventory missing.toml", "missing.toml does not exist; pass --inventory"),
])
def test_usage_error_names_the_fix(tmp_path, command_line, expected):
    assert expected in run_syntick(*command_line.split(), expected_code=2, cwd=tmp_path).stderr

"""`syntick reload`, which `systemctl reload` runs."""

import pytest

from support.daemons import write_config
from support.processes import SYNTICK, run_command, run_syntick


def test_reload_reports_the_result_of_the_running_node(nodes, keyring_path, tmp_path):
    config_path = tmp_path / "filter.toml"
    options = {"keyring": str(keyring_path), "admin_listen": "127.0.0.1:0", "tunnel_listen": "127.0.0.1:0"}
    write_config(config_path, **options, service=nodes.SERVICES[0])
    node = nodes.start_command(SYNTICK, "filter", "--config", config_path)

    # `syntick check` accepts this file, since it is valid for a start.
    write_config(config_path, **options, service=nodes.SERVICES, workers=2)
    assert "workers cannot be reloaded" in run_syntick("reload", node.process.pid, expected_code=1).stderr
    assert node.get_status()["services"] == [nodes.SERVICES[0]]

    write_config(config_path, **options, service=nodes.SERVICES)
    run_syntick("reload", node.process.pid)
    assert node.get_status()["services"] == list(nodes.SERVICES)


def test_reload_does_not_read_proven_sources(nodes, keyring_path, tmp_path):
    config_path, sources_path = tmp_path / "filter.toml", tmp_path / "sources.txt"
    sources_path.write_text("198.18.0.1\n")
    options = {"keyring": str(keyring_path), "admin_listen": "127.0.0.1:0", "tunnel_listen": "127.0.0.1:0",
               "proven_sources": str(sources_path)}
    write_config(config_path, **options, service=nodes.SERVICES[0])
    node = nodes.start_command(SYNTICK, "filter", "--config", config_path)

    sources_path.unlink()
    write_config(config_path, **options, service=nodes.SERVICES)
    run_syntick("reload", node.process.pid)
    assert node.get_status()["services"] == list(nodes.SERVICES)


@pytest.mark.parametrize("arguments", [[], ["0"], ["--", "-1"], ["name"]])
def test_reload_needs_a_process_id(arguments):
    run_syntick("reload", *arguments, expected_code=2)


@pytest.mark.root
def test_result_reaches_another_network_namespace(nodes):
    run_command("unshare", "--net", SYNTICK, "reload", nodes.start_filter().process.pid)

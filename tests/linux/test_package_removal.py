"""The Debian package cannot be removed while a BPF program needs `syntick ... detach`."""

import os

import pytest

from harness.host import REPOSITORY_ROOT
from support.frames import FILTER_INTERFACE, FilterLink
from support.kernel_host import INTERFACE, KernelHost
from support.processes import SYNTICK, run_command, run_syntick

pytestmark = pytest.mark.root


def run_prerm(action, root_directory, **options):
    # With DPKG_ROOT, the script leaves this machine's units alone.
    return run_command("sh", REPOSITORY_ROOT / "packaging/debian/syntick.prerm", action,
                       env={**os.environ, "DPKG_ROOT": str(root_directory),
                            "PATH": f"{os.path.dirname(SYNTICK)}:{os.environ['PATH']}"}, **options)


def check_removal_needs_detach(role, interface, root_directory):
    refusal = run_prerm("remove", root_directory, expected_code=1)
    assert f"syntick {role} detach --interface {interface}`" in refusal.stderr
    run_prerm("upgrade", root_directory)
    run_syntick(role, "detach", "--interface", interface, "--force")
    run_prerm("remove", root_directory)


def test_stopped_server_blocks_the_removal(nodes, keyring_path, tmp_path):
    with KernelHost(nodes, keyring_path) as host:
        host.create_listener()
        host.start_server().stop()
        check_removal_needs_detach("server", INTERFACE, tmp_path)


def test_stopped_filter_blocks_the_removal(nodes, keyring_path, tmp_path):
    with FilterLink(nodes, keyring_path) as link:
        link.start_filter().stop()
        check_removal_needs_detach("filter", FILTER_INTERFACE, tmp_path)


def test_removal_deletes_the_reset_guard(nodes, keyring_path, tmp_path):
    def count_guard_tables():
        return run_command("nft", "list", "tables").stdout.count("syntick_guard")

    config_path = tmp_path / "server.toml"
    config_path.write_text(f'interface = "{INTERFACE}"\nservice = ["192.0.2.1:80", "[2001:db8::1]:80"]\n')
    with KernelHost(nodes, keyring_path):
        run_syntick("server", "guard", "--config", config_path)
        run_prerm("upgrade", tmp_path)
        assert count_guard_tables() == 2
        run_prerm("remove", tmp_path)
        assert count_guard_tables() == 0

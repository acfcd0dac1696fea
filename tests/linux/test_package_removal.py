"""The Debian package cannot be removed while a BPF program needs `syntick ... detach`."""

import os

import pytest

from harness.host import REPOSITORY_ROOT
from support.frames import FILTER_INTERFACE, FilterLink
from support.kernel_host import INTERFACE, KernelHost
from support.processes import SYNTICK, run_command, run_syntick

pytestmark = pytest.mark.root


def check_removal_needs_detach(role, interface, root_directory):
    def run_prerm(action, **options):
        # With DPKG_ROOT, the script leaves this machine's units alone.
        return run_command("sh", REPOSITORY_ROOT / "packaging/debian/syntick.prerm", action,
                           env={**os.environ, "DPKG_ROOT": str(root_directory),
                                "PATH": f"{os.path.dirname(SYNTICK)}:{os.environ['PATH']}"}, **options)

    assert f"syntick {role} detach --interface {interface}`" in run_prerm("remove", expected_code=1).stderr
    run_prerm("upgrade")
    run_syntick(role, "detach", "--interface", interface, "--force")
    run_prerm("remove")


def test_stopped_server_blocks_the_removal(nodes, keyring_path, tmp_path):
    with KernelHost(nodes, keyring_path) as host:
        host.create_listener()
        host.start_server().stop()
        check_removal_needs_detach("server", INTERFACE, tmp_path)


def test_stopped_filter_blocks_the_removal(nodes, keyring_path, tmp_path):
    with FilterLink(nodes, keyring_path) as link:
        link.start_filter().stop()
        check_removal_needs_detach("filter", FILTER_INTERFACE, tmp_path)

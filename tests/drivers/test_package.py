"""The Debian 13 package, under that release's systemd and kernel. `make package-trixie` builds it."""

import json
import shutil

import pytest

from drivers.images import PACKAGE_SUITE, install_system
from drivers.machine import START_TIMEOUT_S
from drivers.testbed import SERVICES
from harness.host import REPOSITORY_ROOT
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.drivers]

NAT_RULESET = """
table inet host {
  chain input { type filter hook input priority filter; ct state invalid drop; }
  chain postrouting { type nat hook postrouting priority srcnat; ip saddr 198.18.9.0/24 masquerade; }
}
"""


class DebianSystem:
    """systemd in namespaces of its own, apart from the network, on a guest that has booted already."""

    def __init__(self, machine, root):
        self._machine = machine
        machine.run_command("chmod", "666", "/dev/net/tun")  # as udev does
        self.init = machine.start_process(
            "systemd", "unshare", "--pid", "--fork", "--mount", "sh", "-c",
            'mount --bind "$0" "$0" && mount --rbind /dev "$0/dev" && cd "$0" && pivot_root . mnt && '
            "container=other exec /usr/lib/systemd/systemd --unit=basic.target", root)
        self._process_id = wait_until(
            lambda: machine.run_command("pidof", "-s", "systemd", expected_code=None).strip(),
            "systemd to start", timeout_s=START_TIMEOUT_S)
        wait_until(lambda: self.run_command("systemctl", "is-active", "basic.target",
                                            expected_code=None) == "active\n",
                   "the system to boot", timeout_s=START_TIMEOUT_S)

    def run_command(self, *command, **options):
        return self._machine.run_command("nsenter", "--target", self._process_id, "--mount", "--pid",
                                         *command, **options)

    def install_file(self, path, text):
        self.run_command("install", "--group=syntick", "--mode=640", "/dev/stdin", path, standard_input=text)


def check_unit(testbed, system, role, keyring_path):
    configuration_path = f"/etc/syntick/{role}.toml"
    system.install_file(configuration_path, f'interface = "eth0"\nservice = {json.dumps(SERVICES)}\n')
    system.install_file("/run/syntick/keyring.toml", keyring_path.read_text())
    system.run_command("syntick", "check", "--host", configuration_path)
    system.run_command("systemctl", "enable", "--now", f"syntick-{role}")
    other_role = "filter" if role == "server" else "server"
    nodes = {role: system.init, other_role: testbed.start_node(other_role)}

    def count_connections():
        return nodes["server"].get_counters()["connections_accepted"]

    testbed.set_diversion(True)
    for command in ("start", "reload", "restart"):
        system.run_command("systemctl", command, f"syntick-{role}")
        nodes[role].wait_until_ready()
        testbed.wait_for_carrier(role)
        expected_count = count_connections() + testbed.check_connections()
        wait_until(lambda: count_connections() == expected_count, f"{expected_count} cookie connections")
    assert system.run_command("systemctl", "show", "-P", "NRestarts", f"syntick-{role}") == "0\n"


@pytest.mark.parametrize("role", ["server", "filter"])
def test_the_unit_handles_cookies_for_a_server_with_nat(boot_testbed, tmp_path, role):
    root = tmp_path / "root"
    package_path, = (REPOSITORY_ROOT / "dist" / PACKAGE_SUITE).glob("syntick_*.deb")
    install_system(root, package_path)
    testbed = boot_testbed("6.12", "virtio", role)
    testbed.machines["server"].run_command("nft", "--file", "-", standard_input=NAT_RULESET)
    system = DebianSystem(testbed.machines[role], root)
    try:
        assert "+deb13" in system.run_command("uname", "--kernel-release")
        check_unit(testbed, system, role, tmp_path / "keyring.toml")
    finally:
        print(system.run_command("journalctl", "--no-pager", "--unit", f"syntick-{role}"))
        shutil.rmtree(root)

"""The Debian 13 package, under that release's systemd and kernel. `make package-trixie` builds it."""

import json
import shutil

import pytest

from drivers.debian_system import DebianSystem, find_package
from drivers.images import install_system
from drivers.testbed import SERVICES
from drivers.vfio import bind_to_vfio, find_card_address, reserve_hugepages
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.drivers]

NAT_RULESET = """
table inet host {
  chain input { type filter hook input priority filter; ct state invalid drop; }
  chain postrouting { type nat hook postrouting priority srcnat; ip saddr 198.18.9.0/24 masquerade; }
}
"""


def check_outage(testbed, system):
    """The invalid configuration keeps every new process from starting."""
    def get_property(name):
        return int(system.run_command("systemctl", "show", "-P", name, "syntick-server"))

    assert get_property("NFileDescriptorStore") == 6  # a listener, a lookup program and two hooks per family
    system.run_command("systemctl", "kill", "--signal=KILL", "--kill-whom=main", "syntick-server")
    wait_until(lambda: get_property("NRestarts") >= 2, "a refused start")
    assert get_property("NFileDescriptorStore") == 6
    assert testbed.check_connections() > 0


def check_unit(testbed, system, role, keyring_path):
    configuration_path = f"/etc/syntick/{role}.toml"
    sources_path = "/etc/syntick/sources.txt"
    system.install_file(sources_path, "198.18.3.1\n")
    system.install_file(configuration_path, f'interface = "eth0"\nservice = {json.dumps(SERVICES)}\n'
                        + (f'proven_sources = "{sources_path}"\n' if role == "filter" else ""))
    system.install_file("/run/syntick/keyring.toml", keyring_path.read_text())
    system.run_command("syntick", "check", "--host", configuration_path)
    system.run_command("systemctl", "enable", "--now", f"syntick-{role}")
    other_role = "filter" if role == "server" else "server"
    nodes = {role: system.init, other_role: testbed.start_node(other_role)}

    def count_connections():
        return nodes["server"].get_counters()["connections_accepted"]

    testbed.set_diversion(True)
    for command in ("start", "reload", "restart"):
        if command == "reload":
            system.run_command("rm", sources_path)
        elif command == "restart":
            system.install_file(sources_path, "198.18.3.1\n")
        system.run_command("systemctl", command, f"syntick-{role}")
        nodes[role].wait_until_ready()
        testbed.wait_for_carrier(role)
        expected_count = count_connections() + testbed.check_connections()
        wait_until(lambda: count_connections() == expected_count, f"{expected_count} cookie connections")
    system.install_file(configuration_path, "invalid\n")
    system.run_command("systemctl", "reload", f"syntick-{role}", expected_code=1)
    assert nodes[role].get_counters()["reload_failed"] == 1
    assert system.run_command("systemctl", "show", "-P", "NRestarts", f"syntick-{role}") == "0\n"
    if role == "server":
        check_outage(testbed, system)


@pytest.mark.parametrize("role", ["server", "filter"])
def test_the_unit_handles_cookies_for_a_server_with_nat(boot_testbed, tmp_path, role):
    root = tmp_path / "root"
    install_system(root, [find_package()])
    testbed = boot_testbed("6.12", "virtio", role)
    testbed.machines["server"].run_command("nft", "--file", "-", standard_input=NAT_RULESET)
    system = DebianSystem(testbed.machines[role], root)
    try:
        assert "+deb13" in system.run_command("uname", "--kernel-release")
        check_unit(testbed, system, role, tmp_path / "keyring.toml")
    finally:
        print(system.run_command("journalctl", "--no-pager", "--unit", f"syntick-{role}"))
        shutil.rmtree(root)


def check_dpdk_unit(testbed, system, keyring_path):
    """With the examples' files and hugepages. The guest has no udev."""
    guest, examples = testbed.machines["filter"], "/usr/share/doc/syntick-dpdk/examples"
    address = find_card_address(guest)
    guest.run_ip("link delete eth0")
    system.run_command("sh", "-c", f"cp {examples}/syntick0.* /etc/systemd/network")
    system.run_command("systemctl", "start", "systemd-networkd")
    configuration = system.run_command(
        "sed", f"s/0000:01:00.0/{address}/; s/^workers = 4/workers = 2/; s/2-5/0-1/;"
        "/^admin\\|^standby\\|^peer/d",
        f"{examples}/filter.toml")
    system.install_file("/etc/syntick/filter.toml", configuration)
    system.install_file("/run/syntick/keyring.toml", keyring_path.read_text())
    wait_until(lambda: "198.18.2.1" in guest.run_command("ip", "address"), "networkd's TAP device")

    check_command = ("syntick-dpdk", "check", "--host", "/etc/syntick/filter.toml")
    problems = system.run_command(*check_command, expected_code=1)
    assert "not to vfio-pci" in problems
    reserve_hugepages(guest, problems)
    bind_to_vfio(guest, address)
    system.run_command("sh", "-c", "chgrp syntick /dev/vfio/[0-9]* && chmod 660 /dev/vfio/[0-9]* && "
                                   "chmod 666 /dev/vfio/vfio")
    system.run_command(*check_command)

    testbed.start_node("server")
    system.run_command("systemctl", "enable", "--now", "syntick-dpdk")
    testbed.set_diversion(True)
    for command in ("reload", "restart"):
        system.run_command("systemctl", command, "syntick-dpdk")
        system.init.wait_until_ready()
        assert testbed.check_connections(5) <= system.init.get_counters()["packets"]["syn_answered"]
    assert system.init.get_status()["dpdk"]["steering"] == "flow_rules"
    assert system.run_command("systemctl", "show", "-P", "NRestarts", "syntick-dpdk") == "0\n"


def test_the_dpdk_unit_runs_a_card_without_root(boot_testbed, tmp_path):
    root = tmp_path / "root"
    install_system(root, [find_package(), find_package("syntick-dpdk")])
    testbed = boot_testbed("6.12", "dpdk_igb", "filter")
    system = DebianSystem(testbed.machines["filter"], root)
    try:
        check_dpdk_unit(testbed, system, tmp_path / "keyring.toml")
    finally:
        print(system.run_command("journalctl", "--no-pager", "--unit", "syntick-dpdk"))
        shutil.rmtree(root)

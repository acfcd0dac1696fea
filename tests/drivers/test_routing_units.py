"""A server with the routing examples, under Debian 13's systemd, networkd, BIRD and FRR."""

import contextlib
import json
import pathlib
import shutil

import pytest

from drivers.debian_system import DebianSystem, find_package
from drivers.guest import Card
from drivers.images import install_system
from drivers.machine import START_TIMEOUT_S, start_guest_machine
from harness.launcher import Launcher
from harness.processes import run_command
from harness.subnets import get_subnet_prefixes
from linux.network import SERVER_LINK, SERVICE_ADDRESSES, SERVICE_PORT, SERVICES, Network
from linux.router import EXAMPLE_DIRECTORY, Router
from support.kernel_host import check_echo, open_connection
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.drivers]

ADDRESS_PREFIXES = get_subnet_prefixes(SERVER_LINK, 1)
EXAMPLE_PATHS = {"node-bird.conf": "etc/bird/bird.conf", "site-bird.conf": "etc/bird/site-bird.conf",
                 "host-bird.conf": "etc/bird/host-bird.conf", "node-frr.conf": "etc/frr/frr.conf",
                 "networkd.conf": "etc/systemd/networkd.conf.d/syntick.conf"}


def install_server(root):
    """The steps of docs/deployment.md, on a host whose eth0 has no address yet."""
    install_system(root, [find_package()], ["bird2", "dbus", "frr", "iproute2", "procps", "python3"])
    shutil.copytree(EXAMPLE_DIRECTORY / "systemd", root / "etc/systemd/system", dirs_exist_ok=True)
    shutil.copy(pathlib.Path(__file__).with_name("echo_server.py"), root / "usr/local/sbin")
    files = {path: (EXAMPLE_DIRECTORY / name).read_text() for name, path in EXAMPLE_PATHS.items()} | {
        "etc/frr/daemons": (root / "etc/frr/daemons").read_text().replace("bgpd=no", "bgpd=yes").replace(
            "bfdd=no", "bfdd=yes"),
        "etc/syntick/server.toml":
            f'service = {json.dumps(SERVICES)}\ninterface = "eth0"\nannounce_table = 100\n',
        "etc/systemd/network/eth0.network": "[Match]\nName=eth0\n[Network]\nGateway=198.18.1.254\n"
        "Gateway=2001:db8:1::fe\n" + "".join(f"Address={prefix}\n" for prefix in ADDRESS_PREFIXES),
        "etc/systemd/network/service.netdev": "[NetDev]\nName=service\nKind=dummy\n",
        "etc/systemd/network/service.network": "[Match]\nName=service\n" + "".join(
            f"[Address]\nAddress={address}/{length}\nAddPrefixRoute=no\n"
            for address, length in zip(SERVICE_ADDRESSES, (32, 128))),
        "etc/systemd/system/application.service":
            f"[Service]\nExecStart=python3 /usr/local/sbin/echo_server.py {SERVICE_PORT}\n"
            "[Install]\nWantedBy=multi-user.target\n"}
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    run_command("systemctl", "--root", root, "enable", "application", "configure-router")
    run_command("systemctl", "--root", root, "disable", "frr")
    shutil.copy(EXAMPLE_DIRECTORY / "router-rules", root / "etc/syntick")


def check_guard_at_boot(guest, system, keyring_path):
    """For a system that has booted with syntick-server enabled, and without a keyring."""
    def get_time_us(unit, name):
        return int(system.run_command("systemctl", "show", "-P", f"{name}TimestampMonotonic", unit))

    def count_guard_tables():
        return guest.run_command("nft", "list", "tables").count("syntick_guard")

    assert 0 < get_time_us("syntick-guard", "ExecMainExit") < get_time_us("systemd-networkd", "ExecMainStart")
    assert count_guard_tables() == 2
    system.install_file("/run/syntick/keyring.toml", keyring_path.read_text())
    wait_until(lambda: count_guard_tables() == 0, "the guard's removal", timeout_s=START_TIMEOUT_S)


def test_a_server_enters_the_path_with_bird_and_frr_and_stays_across_a_restart_of_networkd(
        tmp_path, tmp_path_factory, keyring_path):
    def wait_for_server_count(count):
        wait_until(lambda: router.count_servers() == [count] * 2, "the routes", timeout_s=START_TIMEOUT_S)

    def count_announcements():
        return system.run_command("journalctl", "--unit", "syntick-server").count("announced ")

    def restart_networkd():
        system.run_command("systemctl", "restart", "systemd-networkd")
        system.run_command("/usr/lib/systemd/systemd-networkd-wait-online", "--interface=eth0")

    install_server(root := tmp_path / "root")
    with Network(0) as network, Launcher(tmp_path) as launcher, contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, root)
        network.router.run_ip("tuntap add tap0 mode tap vnet_hdr", "link set tap0 master servers up")
        card = Card(tap="tap0", driver="virtio_net", device="virtio-net-pci")
        guest = stack.enter_context(start_guest_machine(tmp_path, "6.12", network.router, [card]))
        router = Router(network.router, launcher, tmp_path_factory.mktemp("r"))
        router.start_daemons()
        system = DebianSystem(guest, root, "multi-user.target")
        stack.callback(lambda: print(system.run_command("journalctl", "--no-pager", "--lines=100")))

        wait_until(lambda: "Cannot determine router ID" in system.run_command("journalctl", "--unit", "bird"),
                   "BIRD to start before the address is there", timeout_s=START_TIMEOUT_S)
        system.install_file("/run/syntick/keyring.toml", keyring_path.read_text())
        system.run_command("systemctl", "enable", "--now", "systemd-networkd", "syntick-server")
        wait_for_server_count(1)
        client = network.workstation.namespace
        sessions = [stack.enter_context(open_connection(client, (address, SERVICE_PORT)))
                    for address in SERVICE_ADDRESSES]

        restart_networkd()
        assert system.run_command("ip", "route", "show", "table", "all").count("blackhole") == 2
        assert count_announcements() == 2
        for family in ("-4", "-6"):  # the router's unit, which does no harm on a server
            assert "lookup 100" in system.run_command("ip", family, "rule")
        system.run_command("rm", "/etc/systemd/networkd.conf.d/syntick.conf")
        restart_networkd()
        wait_until(lambda: count_announcements() >= 4, "the routes' restoration", timeout_s=START_TIMEOUT_S)

        system.run_command("systemctl", "stop", "bird")
        wait_for_server_count(0)
        system.run_command("systemctl", "start", "frr")
        wait_for_server_count(1)
        wait_until(lambda: " Up " in router.run_birdc("show bfd sessions"), "BFD", timeout_s=START_TIMEOUT_S)
        for session in sessions:
            check_echo(session)
            session.close()
        system.run_command("syntick", "server", "drain")
        wait_for_server_count(0)

        system.run_command("syntick", "server", "detach", "--force", "--interface", "eth0")
        system.shut_down()
        system = DebianSystem(guest, root, "multi-user.target")
        check_guard_at_boot(guest, system, keyring_path)

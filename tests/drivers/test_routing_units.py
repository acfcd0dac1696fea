"""A server with the routing examples' units, under Debian 13's systemd, networkd and BIRD."""

import contextlib
import json
import pathlib
import shutil
import time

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
# Longer than the router waits after a withdrawal.
OBSERVATION_TIME_S = 10


def install_server(root):
    """The steps of docs/deployment.md, on a host whose eth0 has no address yet."""
    install_system(root, find_package(), ["bird2", "dbus", "iproute2", "nftables", "procps", "python3"])
    shutil.copytree(EXAMPLE_DIRECTORY / "systemd", root / "etc/systemd/system", dirs_exist_ok=True)
    for name in ("configure-server", "service-route"):
        shutil.copy(EXAMPLE_DIRECTORY / name, root / "usr/local/sbin")
    shutil.copy(pathlib.Path(__file__).with_name("echo_server.py"), root / "usr/local/sbin")
    files = {
        "etc/bird/bird.conf": (EXAMPLE_DIRECTORY / "node-bird.conf").read_text(),
        "etc/bird/router-address.conf": "define ROUTER = 198.18.1.254;\n",
        "etc/systemd/networkd.conf.d/syntick.conf": (EXAMPLE_DIRECTORY / "networkd.conf").read_text(),
        "etc/syntick/server.toml": f"service = {json.dumps(SERVICES)}\n",
        "etc/systemd/network/eth0.network": "[Match]\nName=eth0\n[Network]\nGateway=198.18.1.254\n"
        "Gateway=2001:db8:1::fe\n" + "".join(f"Address={prefix}\n" for prefix in ADDRESS_PREFIXES),
        "etc/systemd/system/application.service":
            f"[Service]\nExecStart=python3 /usr/local/sbin/echo_server.py {SERVICE_PORT}\n"
            "[Install]\nWantedBy=multi-user.target\n"}
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    run_command("systemctl", "--root", root, "enable", "application", "configure-server",
                "service-route-watch")


def test_a_server_enters_the_path_at_boot_and_stays_across_a_restart_of_networkd(tmp_path, tmp_path_factory):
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
        system.run_command("systemctl", "enable", "--now", "systemd-networkd", "service-route-watch")
        wait_until(lambda: router.get_group_sizes() == [1, 1], "both routes", timeout_s=START_TIMEOUT_S)
        assert "dropping the service's" in system.run_command("journalctl", "--unit", "service-route-boot")
        client = network.workstation.namespace
        sessions = [stack.enter_context(open_connection(client, (address, SERVICE_PORT)))
                    for address in SERVICE_ADDRESSES]

        def list_routes():
            return system.run_command("ip", "route", "show", "table", "all", "type", "blackhole").splitlines()

        # Without the watcher, which would restore them, the routes depend on networkd.conf alone.
        system.run_command("systemctl", "kill", "--signal=SIGSTOP", "service-route-watch")
        system.run_command("systemctl", "restart", "systemd-networkd")
        time.sleep(OBSERVATION_TIME_S)
        assert len(list_routes()) == len(SERVICE_ADDRESSES)
        system.run_command("systemctl", "kill", "--signal=SIGCONT", "service-route-watch")

        system.run_command("rm", "/etc/systemd/networkd.conf.d/syntick.conf")
        system.run_command("systemctl", "restart", "systemd-networkd")
        wait_until(lambda: system.run_command("journalctl", "-u", "service-route-watch").count("announced")
                   >= 2 and len(list_routes()) == len(SERVICE_ADDRESSES), "the watcher to restore the routes",
                   timeout_s=START_TIMEOUT_S)
        for session in sessions:
            check_echo(session)

"""Starts any of the daemons from a configuration file, behind one interface."""

import contextlib
import signal
import socket

import pytest

from harness.daemons import write_config
from support.dpdk import SYNTICK_DPDK, TAP_INTERFACE, format_veth_port
from support.frames import FILTER_INTERFACE, FilterLink, strip_padding
from support.kernel_host import INTERFACE, KernelHost
from support.processes import SYNTICK, SYNTICK_LAB
from support.tunnel import TunnelClient, parse_packet
from support.waiting import TIMEOUT_S, wait_until

FILTERS = ("tunnel_filter", "xdp_filter", "dpdk_filter")
SERVERS = ("simulated_server", "server")
UNPRIVILEGED_DAEMONS = ("tunnel_filter", "simulated_server")
PROGRAMS = {"simulated_server": SYNTICK_LAB, "dpdk_filter": SYNTICK_DPDK}


def select_daemons(names):
    marks = {"dpdk_filter": [pytest.mark.root, pytest.mark.dpdk]} | dict.fromkeys(UNPRIVILEGED_DAEMONS, ())
    parameters = [pytest.param(name, marks=marks.get(name, pytest.mark.root)) for name in names]
    return pytest.mark.parametrize("daemon", parameters, indirect=True)


def reload_node(node):
    """Send SIGHUP, and return why the node refused its file, or an empty string."""
    count = node.get_status()["reload"]["count"]
    node.process.send_signal(signal.SIGHUP)
    wait_until(lambda: node.get_status()["reload"]["count"] > count, "the reload")
    return node.get_status()["reload"]["error"]


class FilterFrames:
    """Gives a FilterLink the methods of a TunnelClient."""

    def __init__(self, link):
        self._link = link

    def send_packets(self, packet):
        self._link.send_frame(self._link.make_frame(packet))

    def receive_packet(self, timeout_s=TIMEOUT_S):
        frame = self._link.receive_frame(timeout_s)
        return frame and parse_packet(strip_padding(frame)[14:])


class Daemon(contextlib.ExitStack):
    """`link` sends and receives one IP packet at a time. A real server has listeners on `ports`."""

    def __init__(self, name, nodes, keyring_path, ports):
        super().__init__()
        self.name = name
        self.config_path = keyring_path.with_name("node.toml")
        self.node = self.link = None
        self._nodes = nodes
        self._command = [PROGRAMS.get(name, SYNTICK), name.split("_")[-1]]
        self._options = {"keyring": str(keyring_path), "admin_listen": "127.0.0.1:0"}
        if name in UNPRIVILEGED_DAEMONS:
            self._options["tunnel_listen"] = "127.0.0.1:0"
        elif name in FILTERS:
            self.link = FilterFrames(self.enter_context(FilterLink(nodes, keyring_path)))
            self._options["interface"] = FILTER_INTERFACE
            if name == "dpdk_filter":
                self._options |= {"interface": TAP_INTERFACE, "dpdk_port": format_veth_port(FILTER_INTERFACE)}
        else:
            host = self.enter_context(KernelHost(nodes, keyring_path))
            for port in ports:
                host.start_application(port=port)
            self.link = host.open_link()
            self.callback(nodes.stop_nodes)
            self._options |= {"interface": INTERFACE, "syn_cookies": "always"}

    def start_node(self, **options):
        write_config(self.config_path, **self._options, **options)
        self.node = self._nodes.start_command(*self._command, "--config", self.config_path)
        if self.link is None:
            self.link = TunnelClient(self.node.tunnel)
            self.enter_context(self.link.socket).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        return self.node

    def reload_options(self, **options):
        write_config(self.config_path, **self._options, **options)
        return reload_node(self.node)

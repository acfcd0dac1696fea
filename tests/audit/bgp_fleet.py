"""A router, a filter and three servers with the shipped routing files and inventory commands."""

import contextlib
import os
import shlex
import sys
import tomllib

from harness.admin import DEFAULT_ADMIN_PORT
from harness.clock import FakeClock, remove_libfaketime_files
from harness.host import BIN_DIRECTORY, REPOSITORY_ROOT
from harness.inventory import write_inventory
from harness.launcher import Launcher
from linux.fleet import Node, Server
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, SERVICES, Network
from linux.router import EXAMPLE_DIRECTORY, Router

from audit.deployments import FILTER, MAX_FLOOD_DURATION_S, SERVERS, make_audit_flood_plan, start_frame_flood
from audit.players import BANNED_ADDRESSES, ROUTER_ADDRESS
from audit.scheduling import CLIENT_NICENESS, raise_priority
from support.daemons import write_config
from support.packet_relay import PacketRelay
from support.processes import SYNTICK, run_command, run_syntick

# Linux never announces this scale here, so a client can tell a cookie from Linux's own handshake.
COOKIE_WINDOW_SCALE = 3
KEY_OPTIONS = ("--validity-s", 20, "--max-clock-skew-s", 2, "--window-scale", COOKIE_WINDOW_SCALE)
ROUND_TRIP_TIME_S = 0.02
# A veth's ring then holds 100 ms of the flood, so a delayed CPU seldom makes a run invalid.
SYN_RATE = 2500
CLIENT_ADDRESSES = ("198.19.0.1", "2001:db8:4000::1")
PULSE_PERIOD_S, PULSE_DURATION_S = 7, 4
PYTHON_MODULE = ("env", f"PYTHONPATH={REPOSITORY_ROOT / 'lab'}:{REPOSITORY_ROOT / 'tests'}",
                 "nice", "-n", CLIENT_NICENESS, sys.executable, "-m")
STATEFUL_FIREWALL = """table inet stateful { chain input {
                         type filter hook input priority filter; ct state invalid drop; }; }"""


class BgpFleet(contextlib.ExitStack):
    """With `filter_options` None, no host runs syntick. The operator's commands run on the router."""

    def __init__(self, directory, filter_options):
        super().__init__()
        self.directory = directory
        self.has_syntick = filter_options is not None
        self.filter_clock = FakeClock(directory / "filter.clock")
        self._filter_options = filter_options
        self._master_path = directory / "master-keyring.toml"
        self._inventory_path = directory / "inventory.toml"

    def start_hosts(self):
        self.network = self.enter_context(Network(len(SERVERS)))
        self.launcher = self.enter_context(Launcher(self.directory))
        self._delay_clients()
        self.router = Router(self.network.router, self.launcher, self.directory)
        self.router.start_daemons()
        self.filter = Node(FILTER, "filter", self.network.filter, self.launcher, self.directory)
        self.servers = [Server(name, "server", host, self.launcher, self.directory)
                        for name, host in zip(SERVERS, self.network.servers)]
        self.nodes = [self.filter, *self.servers] if self.has_syntick else []
        self.servers[0].host.namespace.run_command("nft", STATEFUL_FIREWALL)
        for server in self.servers:
            server.host.namespace.run_command(EXAMPLE_DIRECTORY / "configure-server")
            server.application = server.start_process("application", *PYTHON_MODULE, "audit.application",
                                                      server.name)
            server.start_route_watcher()
        if self.has_syntick:
            self._start_syntick()
        self.router.wait_for_group_size(len(self.servers))

    def start_flood(self, is_pulsed):
        plan = make_audit_flood_plan(SERVICES, SYN_RATE)
        if is_pulsed:
            plan["flood"][:1] = [plan["flood"][0] | {"interval_s": [start_s, start_s + PULSE_DURATION_S]}
                                 for start_s in range(0, MAX_FLOOD_DURATION_S // 2, PULSE_PERIOD_S)]
        return self.enter_context(start_frame_flood(self.network, plan))

    def write_config(self, node, **options):
        defaults = {"interface": NODE_INTERFACE, "keyring": str(node.directory / "keyring.toml"),
                    "admin_listen": node.admin_endpoint, "service": SERVICES}
        if node is self.filter:
            defaults |= self._filter_options
        write_config(node.directory / f"{node.role}.toml", **defaults | options)

    def start_daemon(self, node):
        prefix = self.filter_clock.make_command_prefix() if node is self.filter else []
        node.daemon = node.start_process("syntick", *prefix, SYNTICK, node.role,
                                         "--config", node.directory / f"{node.role}.toml")
        self.callback(remove_libfaketime_files, node.daemon.pid)

    def start_command(self, name, *arguments):
        return self.launcher.start_process(name, self.network.router, *self._make_command(*arguments))

    def run_command(self, *arguments, **options):
        return run_command(*self.network.router.wrap_command(*self._make_command(*arguments)), **options)

    @contextlib.contextmanager
    def cut_management(self, node):
        """The operator reaches neither the node's ssh nor its admin endpoint."""
        rule = ("priority", 10, "to", node.host.addresses[0], "dport", DEFAULT_ADMIN_PORT, "blackhole")
        self.network.router.run_command("ip", "rule", "add", *rule)
        (node.directory / "unreachable").touch()
        yield
        (node.directory / "unreachable").unlink()
        self.network.router.run_command("ip", "rule", "delete", *rule)

    def _delay_clients(self):
        """With a round trip, handshakes are in flight at every operation."""
        clients, router = self.network.clients.namespace, self.network.router
        with raise_priority():
            self.enter_context(PacketRelay(clients, router, "access", ROUND_TRIP_TIME_S))
        router.add_addresses("access", ROUTER_ADDRESS)
        clients.add_addresses("access", *CLIENT_ADDRESSES, *BANNED_ADDRESSES)
        clients.run_ip(*(f"route add {service} dev access src {client}"
                         for service, client in zip(SERVICE_ADDRESSES, CLIENT_ADDRESSES)))
        clients.run_ip(f"route add {ROUTER_ADDRESS} dev access src {CLIENT_ADDRESSES[0]}")
        router.run_ip(*(f"route add {address} dev access" for address in CLIENT_ADDRESSES + BANNED_ADDRESSES))

    def _make_command(self, *arguments):
        path = f"{self.directory}:{EXAMPLE_DIRECTORY}:{BIN_DIRECTORY}:{os.environ['PATH']}"
        inventory_flags = ("--keyring", self._master_path, "--inventory", self._inventory_path)
        return ["env", f"PATH={path}", SYNTICK, *arguments, *inventory_flags]

    def _start_syntick(self):
        commands = tomllib.loads((EXAMPLE_DIRECTORY / "inventory.toml").read_text())
        del commands["node"]
        write_inventory(self._inventory_path, [
            {"name": node.name, "role": node.role, "admin": node.admin_endpoint} for node in self.nodes],
            **commands)
        (self.directory / "ssh").write_text(f"""#!/bin/sh
            host=$3
            shift 3
            [ ! -e {self.directory}/$host/unreachable ] || exit 255
            case $1 in
              install-keyring) exec install-keyring {self.directory}/$host/keyring.toml ;;
              filter-route) shift && exec {shlex.join(map(str, self.router.filter_route))} "$@" ;;
              service-route) exec nsenter --net={self.filter.host.namespace.path} "$@" ;;
              *) exit 127 ;;
            esac\n""")
        (self.directory / "ssh").chmod(0o755)
        run_syntick("keys", "init", "--keyring", self._master_path, *KEY_OPTIONS)
        self.run_command("keys", "publish")
        for node in self.nodes:
            self.write_config(node)
            self.start_daemon(node)
        for node in self.nodes:
            node.wait_until_ready()

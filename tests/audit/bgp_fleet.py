"""A router, a filter and three servers with the shipped routing files and inventory commands."""

import contextlib
import json
import os
import pathlib
import shlex
import shutil
import sys
import tomllib
from typing import NamedTuple

from harness.admin import DEFAULT_ADMIN_PORT
from harness.clock import FakeClock, remove_libfaketime_files
from harness.host import BIN_DIRECTORY, REPOSITORY_ROOT
from harness.inventory import write_inventory
from harness.testbed import Testbed
from harness.waiting import wait_until
from linux.fleet import ANNOUNCEMENT_TABLE, Node, add_service_addresses
from linux.network import FLOOD_PREFIXES, NODE_INTERFACE, SERVICE_ADDRESSES, SERVICES, Network
from linux.router import EXAMPLE_DIRECTORY, Router, configure_router

from audit.application import PORTS
from audit.deployments import FILTER, MAX_FLOOD_DURATION_S, SERVERS, make_audit_flood_plan, start_frame_flood
from audit.players import BANNED_ADDRESSES, ROUTER_ADDRESS
from audit.scheduling import CLIENT_NICENESS, COMMAND_CPUS, TRAFFIC_CPUS, use_cpus
from support.daemons import write_config
from support.packet_relay import open_tun_devices
from support.processes import run_command

# Linux never announces this scale here, so a client can tell a cookie from Linux's own number.
COOKIE_WINDOW_SCALE = 3
VALIDITY_S = 20
KEY_OPTIONS = ("--validity-s", VALIDITY_S, "--max-clock-skew-s", 2, "--window-scale", COOKIE_WINDOW_SCALE)
ROUND_TRIP_TIME_S = 0.02
# A veth's ring then holds 100 ms of the flood, so a delayed CPU seldom makes a run invalid.
SYN_RATE = 2500
CLIENT_ADDRESSES = ("198.19.0.1", "2001:db8:4000::1")
PULSE_PERIOD_S, PULSE_DURATION_S = 7, 4
OPERATOR = "operator"
# The players also use this port, and only a service's sessions are forwarded when the router moves them.
ADDED_SERVICES = (f"{SERVICE_ADDRESSES[0]}:{PORTS[1]}", f"[{SERVICE_ADDRESSES[1]}]:{PORTS[1]}")
PYTHON_MODULE = ("env", f"PYTHONPATH={REPOSITORY_ROOT / 'lab'}:{REPOSITORY_ROOT / 'tests'}",
                 "nice", "-n", CLIENT_NICENESS, sys.executable, "-m")
STATEFUL_FIREWALL = """table inet stateful { chain input {
                         type filter hook input priority filter; ct state invalid drop; }; }"""
FORGED_SYN_COUNTER = f"""table inet audit {{ counter forged_syns {{}}; chain forward {{
  type filter hook forward priority filter
  oifname "servers" ip saddr {FLOOD_PREFIXES[0]} tcp flags & (syn | ack) == syn counter name forged_syns
  oifname "servers" ip6 saddr {FLOOD_PREFIXES[1]} tcp flags & (syn | ack) == syn counter name forged_syns
}}; }}"""


class Version(NamedTuple):
    bin_directory: pathlib.Path
    routing_directory: pathlib.Path


CURRENT_VERSION = Version(BIN_DIRECTORY, EXAMPLE_DIRECTORY)


class BgpFleet(Testbed):
    """With `filter_options` None, no host runs syntick. The operator's commands run on the workstation.

    Each host finds its binary through a symbolic link, which an upgrade replaces.
    """

    has_descriptor_stores = False  # True runs the servers as the packaged unit does

    def __init__(self, directory, filter_options, version=CURRENT_VERSION):
        super().__init__()
        self.directory = directory
        self.has_syntick = filter_options is not None
        self.filter_clock = FakeClock(directory / "filter.clock")
        self.master_path = directory / "master-keyring.toml"
        self.services = SERVICES
        self._filter_options = filter_options
        self._initial_version = version
        self._inventory_path = directory / "inventory.toml"
        self._script_directory = directory / "scripts"

    def create_hosts(self):
        """Start every BIRD and the applications."""
        self.enter_context(use_cpus(COMMAND_CPUS))
        self.network = self.enter_context(Network(len(SERVERS)))
        self._delay_clients()
        self.network.router.run_command("nft", FORGED_SYN_COUNTER)
        self.router = Router(self.network.router, self.launcher, self.directory)
        with use_cpus(TRAFFIC_CPUS):
            self.router.start_speaker()
            self.filter = Node(FILTER, "filter", self.network.filter, self.launcher, self.directory)
            self.servers = [Node(name, "server", host, self.launcher, self.directory)
                            for name, host in zip(SERVERS, self.network.servers)]
        announcement = {"announce_table": ANNOUNCEMENT_TABLE}
        self.options = {"filter": (self._filter_options or {}) | announcement, "server": announcement | {
            "peer": [server.host.addresses[0] for server in self.servers], "directory_size_mib": 2}}
        self.nodes = [self.filter, *self.servers] if self.has_syntick else []
        for node in (self.filter, *self.servers):
            self.install_package(node.name, self._initial_version)
        self.install_operator_files(self._initial_version)
        self._write_ssh()
        self.servers[0].host.namespace.run_command("nft", STATEFUL_FIREWALL)
        for server in self.servers:
            self.start_application(server)

    def start_services(self):
        configure_router(self.network.router)
        if self.has_syntick:
            self.start_syntick(self.nodes)
        else:
            for server in self.servers:
                server.host.namespace.run_ip(*(f"route add blackhole {address} table {ANNOUNCEMENT_TABLE}"
                                               for address in SERVICE_ADDRESSES))
        self.router.wait_for_server_count(len(self.servers))

    def start_syntick(self, nodes):
        """Start `nodes`, and then create and publish the keyring."""
        for node in nodes:
            self.write_config(node)
            self.start_daemon(node)
        wait_until(lambda: all(node.fetch_status() for node in nodes), "every daemon answers")
        run_command(*self.make_command(OPERATOR, "syntick", "keys", "init", "--keyring", self.master_path,
                                       *KEY_OPTIONS))
        self.run_command("keys", "publish")
        for node in nodes:
            node.wait_until_ready()

    def start_flood(self, is_pulsed):
        plan = make_audit_flood_plan(SERVICES, SYN_RATE)
        if is_pulsed:
            plan["flood"][:1] = [plan["flood"][0] | {"interval_s": [start_s, start_s + PULSE_DURATION_S]}
                                 for start_s in range(0, MAX_FLOOD_DURATION_S // 2, PULSE_PERIOD_S)]
        with use_cpus(TRAFFIC_CPUS):
            return self.enter_context(start_frame_flood(self.network, plan))

    def start_module(self, name, namespace, module, *arguments, **options):
        """Start a Python module that sends, relays or answers the players' traffic."""
        with use_cpus(TRAFFIC_CPUS):
            return self.launcher.start_process(name, namespace, *PYTHON_MODULE, module, *arguments, **options)

    def count_forged_syns_to_servers(self):
        output = self.network.router.run_command("nft", "--json", "list counter inet audit forged_syns")
        return json.loads(output)["nftables"][-1]["counter"]["packets"]

    def install_package(self, host_name, version):
        (new_link := self.directory / "new-link").symlink_to(version.bin_directory)
        new_link.replace(self._get_link(host_name))

    def install_operator_files(self, version):
        self.install_package(OPERATOR, version)
        self.install_inventory(version)

    def install_inventory(self, version):
        self._script_directory.unlink(missing_ok=True)
        self._script_directory.symlink_to(version.routing_directory)
        commands = tomllib.loads((version.routing_directory / "inventory.toml").read_text())
        # Without auto_insert, because each procedure decides when the filter is in the path.
        commands = {key: value for key, value in commands.items() if key.endswith("_command")}
        write_inventory(self._inventory_path, [
            {"name": node.name, "role": node.role, "admin": node.admin_endpoint} for node in self.nodes],
            **commands)

    def get_keyring_path(self, node):
        return node.directory / "keyring.toml"

    def write_config(self, node, **options):
        defaults = {"interface": NODE_INTERFACE, "keyring": str(self.get_keyring_path(node)),
                    "admin_listen": node.admin_endpoint, "service": self.services}
        write_config(node.config_path, **defaults | self.options[node.role] | options)

    def start_bird(self, node):
        with use_cpus(TRAFFIC_CPUS):
            node.start_bird()

    def start_application(self, server):
        server.host.namespace.run_ip("address flush dev lo scope global")
        add_service_addresses(server.host.namespace)
        server.application = self.start_module(f"{server.name}-application", server.host.namespace,
                                               "audit.application", server.name)

    def start_daemon(self, node):
        prefix = self.filter_clock.make_command_prefix() if node is self.filter else []
        if self.has_descriptor_stores and node is not self.filter:
            prefix = ["env", f"NOTIFY_SOCKET={self.launcher.get_descriptor_store(node.name).path}"]
        node.daemon = node.start_process("syntick", *prefix, self._get_link(node.name) / "syntick",
                                         node.role, "--config", node.config_path)
        self.callback(remove_libfaketime_files, node.daemon.pid)

    def make_command(self, host_name, *command):
        """Return a command line that finds `command` among the host's installed files."""
        directories = [self.directory, self._get_link(host_name)]
        return ["env", f"PATH={':'.join(map(str, directories))}:{os.environ['PATH']}", *command]

    def run_on_node(self, node, *command, **options):
        return run_command(*node.host.namespace.wrap_command(*self.make_command(node.name, *command)),
                           **options)

    def start_command(self, name, *arguments):
        return self.launcher.start_process(name, self.network.workstation.namespace,
                                           *self._make_fleet_command(*arguments))

    def run_command(self, *arguments, **options):
        command = self.network.workstation.namespace.wrap_command(*self._make_fleet_command(*arguments))
        return run_command(*command, timeout_s=3 * VALIDITY_S, **options)

    @contextlib.contextmanager
    def cut_ssh(self, node):
        (node.directory / "unreachable").touch()
        yield
        (node.directory / "unreachable").unlink()

    @contextlib.contextmanager
    def cut_management(self, node):
        """The operator reaches neither the node's ssh nor its admin endpoint."""
        rule = ("priority", 10, "to", node.host.addresses[0], "dport", DEFAULT_ADMIN_PORT, "blackhole")
        self.network.router.run_command("ip", "rule", "add", *rule)
        with self.cut_ssh(node):
            yield
        self.network.router.run_command("ip", "rule", "delete", *rule)

    def _delay_clients(self):
        """With a round trip, handshakes are in flight at every operation."""
        clients, router = self.network.clients.namespace, self.network.router
        with open_tun_devices(clients, router, "access") as descriptors:
            self.delay_line = self.start_module("delay-line", None, "audit.delay_line", ROUND_TRIP_TIME_S,
                                                *descriptors, uses_pipes=True, pass_fds=descriptors)
        assert self.delay_line.stdout.readline(), self.delay_line.read_log()
        router.add_addresses("access", ROUTER_ADDRESS)
        clients.add_addresses("access", *CLIENT_ADDRESSES, *BANNED_ADDRESSES)
        clients.run_ip(*(f"route add {service} dev access src {client}"
                         for service, client in zip(SERVICE_ADDRESSES, CLIENT_ADDRESSES)))
        clients.run_ip(f"route add {ROUTER_ADDRESS} dev access src {CLIENT_ADDRESSES[0]}")
        router.run_ip(*(f"route add {address} dev access" for address in CLIENT_ADDRESSES + BANNED_ADDRESSES))

    def _get_link(self, host_name):
        return self.directory / f"{host_name}.bin"

    def reload_bird(self, source_path, directory):
        shutil.copy(source_path, directory / "new.conf").replace(directory / source_path.name)
        wait_until(lambda: "Reconfigur" in run_command("birdc", "-s", directory / "bird.ctl", "configure",
                                                       expected_code=None).stdout, "BIRD has reloaded")

    def _make_fleet_command(self, *arguments):
        return self.make_command(OPERATOR, "syntick", *arguments, "--keyring", self.master_path,
                                 "--inventory", self._inventory_path)

    def _write_ssh(self):
        """Stands in for `ssh -o OPTION HOST COMMAND...`."""
        router_command = shlex.join(self.network.router.wrap_command(*self.router.route_command))
        released_command = shlex.join(self.network.router.wrap_command(
            "filter-route", "--socket", self.router.control_socket, "--config-directory", self.directory))
        enter_filter = f"nsenter --net={self.filter.host.namespace.path}"
        (self.directory / "ssh").write_text(f"""#!/bin/sh
            host={self.directory}/$3
            shift 3
            PATH={self._script_directory}:$host.bin:$PATH
            [ ! -e $host/unreachable ] || exit 255
            case $1:$2 in
              install-keyring:) exec install-keyring $host/keyring.toml ;;
              syntick:router) shift 2 && exec {router_command} "$@" ;;
              syntick:filter) exec {enter_filter} "$@" --config $host/filter.toml ;;
              filter-route:*) shift && exec {released_command} "$@" ;;
              service-route:*) exec {enter_filter} "$@" ;;
              *) exit 127 ;;
            esac\n""")
        (self.directory / "ssh").chmod(0o755)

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
from linux.fleet import Node
from linux.network import FLOOD_PREFIXES, NODE_INTERFACE, SERVICE_ADDRESSES, SERVICES, Network
from linux.router import EXAMPLE_DIRECTORY, Router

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
ROUTER, OPERATOR = "router", "operator"
PYTHON_MODULE = ("env", f"PYTHONPATH={REPOSITORY_ROOT / 'lab'}:{REPOSITORY_ROOT / 'tests'}",
                 "nice", "-n", CLIENT_NICENESS, sys.executable, "-m")
STATEFUL_FIREWALL = """table inet stateful { chain input {
                         type filter hook input priority filter; ct state invalid drop; }; }"""
FAMILIES = ("ip", "ip6")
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

    Each host finds its binary and its routing files through two symbolic links, which an upgrade replaces.
    """

    def __init__(self, directory, filter_options, version=CURRENT_VERSION):
        super().__init__()
        self.directory = directory
        self.has_syntick = filter_options is not None
        self.filter_clock = FakeClock(directory / "filter.clock")
        self.master_path = directory / "master-keyring.toml"
        self._filter_options = filter_options
        self._initial_version = version
        self._inventory_path = directory / "inventory.toml"

    def create_hosts(self):
        """Start every BIRD and the applications."""
        self.enter_context(use_cpus(COMMAND_CPUS))
        self.network = self.enter_context(Network(len(SERVERS)))
        self._delay_clients()
        self.network.router.run_command("nft", FORGED_SYN_COUNTER)
        self._replace_link(ROUTER, "routing", self._initial_version.routing_directory)
        self.router = Router(self.network.router, self.launcher, self.directory,
                             self._get_link(ROUTER, "routing"))
        with use_cpus(TRAFFIC_CPUS):
            self.router.start_bird()
            self.filter = Node(FILTER, "filter", self.network.filter, self.launcher, self.directory)
            self.servers = [Node(name, "server", host, self.launcher, self.directory)
                            for name, host in zip(SERVERS, self.network.servers)]
        self.nodes = [self.filter, *self.servers] if self.has_syntick else []
        for node in (self.filter, *self.servers):
            self.install_package(node.name, self._initial_version)
            self.install_node_routing(node, self._initial_version)
        self.install_operator_files(self._initial_version)
        self._write_ssh()
        self.servers[0].host.namespace.run_command("nft", STATEFUL_FIREWALL)
        for server in self.servers:
            self.start_application(server)

    def start_services(self):
        self.router.configure_host()
        self.router.start_group_synchronizer()
        if self.has_syntick:
            self.start_syntick(self.nodes)
        for server in self.servers:
            self.start_route_watcher(server)
        self.router.wait_for_group_size(len(self.servers))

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

    def record_flows(self, server):
        """Make the router note the players' flows that it sends to `server`."""
        for family, prefix, address in zip(FAMILIES, FLOOD_PREFIXES, server.host.addresses):
            self.network.router.run_command("nft", f"""table {family} audit {{
              set flows {{ type inet_service . inet_service; flags dynamic; size 65535; }}
              chain forward {{
                type filter hook forward priority filter
                {family} saddr != {prefix} rt nexthop {address} add @flows {{ tcp sport . tcp dport }}
              }}
            }}""")

    def take_flows(self):
        """Return the service address, the client's port and the service's port of each noted flow."""
        flows = []
        for family, address in zip(FAMILIES, SERVICE_ADDRESSES):
            output = self.network.router.run_command("nft", "--json", f"list set {family} audit flows")
            flows += [[address, *element["concat"]]
                      for element in json.loads(output)["nftables"][-1]["set"].get("elem", [])]
            self.network.router.run_command("nft", f"delete table {family} audit")
        return flows

    def install_package(self, host_name, version):
        self._replace_link(host_name, "bin", version.bin_directory)

    def install_router_files(self, version):
        self._replace_link(ROUTER, "routing", version.routing_directory)
        self._reload_bird(version.routing_directory / "router-bird.conf", self.directory)

    def install_node_routing(self, node, version):
        self._replace_link(node.name, "routing", version.routing_directory)
        self._reload_bird(version.routing_directory / "node-bird.conf", node.directory)

    def install_operator_files(self, version):
        self.install_package(OPERATOR, version)
        commands = tomllib.loads((version.routing_directory / "inventory.toml").read_text())
        del commands["node"]
        commands.pop("auto_insert", None)  # each procedure decides when the filter is in the path
        write_inventory(self._inventory_path, [
            {"name": node.name, "role": node.role, "admin": node.admin_endpoint} for node in self.nodes],
            **commands)

    def get_keyring_path(self, node):
        return node.directory / "keyring.toml"

    def write_config(self, node, **options):
        defaults = {"interface": NODE_INTERFACE, "keyring": str(self.get_keyring_path(node)),
                    "admin_listen": node.admin_endpoint, "service": SERVICES}
        if node is self.filter:
            defaults |= self._filter_options
        write_config(node.directory / f"{node.role}.toml", **defaults | options)

    def start_bird(self, node):
        with use_cpus(TRAFFIC_CPUS):
            node.start_bird()

    def start_application(self, server):
        self.run_on_node(server, "configure-server")
        server.application = self.start_module(f"{server.name}-application", server.host.namespace,
                                               "audit.application", server.name)

    def start_route_watcher(self, server):
        self.write_config(server)
        server.route_watcher = server.start_process("route", *self.make_command(
            server.name, "service-route", "watch", server.host.addresses[0], DEFAULT_ADMIN_PORT,
            "--config", server.directory / "server.toml",
            *([] if self.has_syntick else ["--keyring-timeout=0"])))

    def start_daemon(self, node):
        prefix = self.filter_clock.make_command_prefix() if node is self.filter else []
        node.daemon = node.start_process("syntick", *prefix, self._get_link(node.name, "bin") / "syntick",
                                         node.role, "--config", node.directory / f"{node.role}.toml")
        self.callback(remove_libfaketime_files, node.daemon.pid)

    def make_command(self, host_name, *command):
        """Return a command line that finds `command` among the host's installed files."""
        directories = [self.directory, *(self._get_link(host_name, kind) for kind in ("routing", "bin"))]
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

    def _get_link(self, host_name, kind):
        return self.directory / f"{host_name}.{kind}"

    def _replace_link(self, host_name, kind, target):
        (new_link := self.directory / "new-link").symlink_to(target)
        new_link.replace(self._get_link(host_name, kind))

    def _reload_bird(self, source_path, directory):
        shutil.copy(source_path, directory / "new.conf").replace(directory / source_path.name)
        wait_until(lambda: "Reconfigur" in run_command("birdc", "-s", directory / "bird.ctl", "configure",
                                                       expected_code=None).stdout, "BIRD has reloaded")

    def _make_fleet_command(self, *arguments):
        return self.make_command(OPERATOR, "syntick", *arguments, "--keyring", self.master_path,
                                 "--inventory", self._inventory_path)

    def _write_ssh(self):
        """Stands in for `ssh -o OPTION HOST COMMAND...`."""
        filter_route = shlex.join(self.network.router.wrap_command(*self.router.filter_route))
        (self.directory / "ssh").write_text(f"""#!/bin/sh
            host={self.directory}/$3
            shift 3
            PATH=$host.routing:$host.bin:$PATH
            [ ! -e $host/unreachable ] || exit 255
            case $1 in
              install-keyring) exec install-keyring $host/keyring.toml ;;
              filter-route) shift && exec {filter_route} "$@" ;;
              service-route) exec nsenter --net={self.filter.host.namespace.path} "$@" ;;
              *) exit 127 ;;
            esac\n""")
        (self.directory / "ssh").chmod(0o755)

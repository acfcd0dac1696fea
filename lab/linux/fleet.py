"""The filter, the servers and the operator's commands, as packaging/examples/routing configures them."""

import ctypes
import json
import os
import pathlib
import shlex
import shutil
import socket
import tomllib

from harness.admin import DEFAULT_ADMIN_PORT, Status, fetch_status
from harness.daemons import make_daemon_command
from harness.host import get_binary
from harness.inventory import write_inventory
from harness.launcher import Launcher, Process
from harness.waiting import wait_until
from linux.network import NODE_INTERFACE, SERVICES, Host, Network
from linux.router import EXAMPLE_DIRECTORY, Router, start_bird

SERVICE_ROUTE = EXAMPLE_DIRECTORY / "service-route"
NGINX_CONFIGURATION = pathlib.Path(__file__).resolve().with_name("nginx.conf")
BPF_TCX_INGRESS = 46
ROUTE_COMMANDS = ("insert", "remove", "eject", "restore", "route_status")
# A rotation waits for one validity window, which is 120 s by default.
KEY_OPTIONS = ("--validity-s", 10, "--max-clock-skew-s", 1)


class Node:
    """A filter or server host. Its BIRD starts at once, and syntick with `start_daemon`."""

    daemon: Process

    def __init__(self, name: str, role: str, host: Host, launcher: Launcher, fleet_directory: pathlib.Path,
                 arguments: tuple[object, ...] = ()) -> None:
        self.name, self.role, self.host = name, role, host
        self.arguments = arguments
        self.admin_endpoint = f"{host.addresses[0]}:{DEFAULT_ADMIN_PORT}"
        self.directory = fleet_directory / name
        self._launcher = launcher
        self.keyring_path = fleet_directory / "keyring.toml"
        self.directory.mkdir()
        (self.directory / "router-address.conf").write_text(f"define ROUTER = {host.gateways[0]};\n")
        shutil.copy(EXAMPLE_DIRECTORY / "node-bird.conf", self.directory)
        self.start_bird()

    def start_bird(self) -> None:
        self.bird = start_bird(self._launcher, self.name, self.host.namespace,
                               self.directory / "node-bird.conf")

    def start_daemon(self) -> None:
        variable = f"NOTIFY_SOCKET={self._launcher.get_descriptor_store(self.name).path}"
        self.daemon = self.start_process("syntick", "env", variable, *make_daemon_command(
            get_binary("syntick"), self.role, NODE_INTERFACE, self.keyring_path, SERVICES, *self.arguments,
            admin_endpoint=self.admin_endpoint))

    def start_process(self, name: str, *command: object) -> Process:
        return self._launcher.start_process(f"{self.name}-{name}", self.host.namespace, *command)

    def fetch_status(self) -> Status:
        """Return an empty status if the daemon does not answer."""
        with self.host.namespace.enter():
            return fetch_status(self.admin_endpoint)

    def wait_until_ready(self) -> None:
        self._launcher.wait_until_ready(self.host.namespace, self.admin_endpoint)


class Server(Node):
    route_watcher: Process

    def start_application(self) -> None:
        self.host.namespace.run_command(EXAMPLE_DIRECTORY / "configure-server")
        (self.directory / "name").write_text(self.name)
        self.start_process("nginx", "nginx", "-e", "stderr", "-p", self.directory, "-c", NGINX_CONFIGURATION)

    def get_program_id(self) -> int:
        """Of the first program at the interface's tcx ingress hook, which Debian 12's tools cannot list."""
        program_id, count = ctypes.c_uint32(), ctypes.c_uint32(1)
        with self.host.namespace.enter():
            ctypes.CDLL("libbpf.so.1").bpf_prog_query(
                socket.if_nametoindex(NODE_INTERFACE), BPF_TCX_INGRESS, 0, None,
                ctypes.byref(program_id), ctypes.byref(count))
        return program_id.value

    def start_route_watcher(self, *options: object) -> None:
        configuration = self.directory / "server.toml"
        configuration.write_text(f"service = {json.dumps(SERVICES)}\n")
        self.route_watcher = self.start_process("route", SERVICE_ROUTE, "watch", self.host.addresses[0],
                                                DEFAULT_ADMIN_PORT, "--config", configuration, *options)


class Fleet:
    """Starts every host without a keyring. The operator's commands run on the router."""

    def __init__(self, network: Network, launcher: Launcher, directory: pathlib.Path,
                 filter_arguments: tuple[object, ...] = ()) -> None:
        self._launcher = launcher
        self._has_xdp_router = network.has_xdp_router
        self.router = Router(network.router, launcher, directory)
        self.router.start_daemons()
        self.filter = Node("filter1", "filter", network.filter, launcher, directory, filter_arguments)
        self.filter.start_daemon()
        self.servers = [Server(f"server{index + 1}", "server", host, launcher, directory)
                        for index, host in enumerate(network.servers)]
        for server in self.servers:
            server.start_application()
            server.start_daemon()
            server.start_route_watcher("--keyring-timeout", 1)
        self.nodes = [self.filter, *self.servers]
        self.keyring_path = directory / "keyring.toml"
        self.inventory_path = directory / "inventory.toml"
        self.ssh_path = directory / "bin/ssh"
        self._write_inventory()
        self._write_ssh()

    def create_keyring(self) -> None:
        self.router.namespace.run_command(get_binary("syntick"), "keys", "init", "--keyring",
                                          self.keyring_path, *KEY_OPTIONS)

    def get_syntick_command(self, *arguments: object) -> list[object]:
        return ["env", f"PATH={self.ssh_path.parent}:{EXAMPLE_DIRECTORY}:{os.environ['PATH']}",
                get_binary("syntick"), *arguments, "--keyring", self.keyring_path,
                "--inventory", self.inventory_path]

    def run_syntick(self, *arguments: object) -> str:
        namespace = self.router.namespace
        return namespace.run_command(*namespace.wrap_command(*self.get_syntick_command(*arguments)))

    def start_watch(self) -> None:
        self._launcher.start_process("watch", self.router.namespace,
                                     *self.get_syntick_command("watch", "--json"))

    def count_ejections(self) -> int:
        return self._launcher.get_log_path("watch").read_text().count('"event":"ejected"')

    def insert_filter(self) -> None:
        wait_until(lambda: self.router.has_bgp_session(self.filter.host.addresses[0]), "BGP is up")
        wait_until(lambda: len(self.router.get_group_sizes()) == len(SERVICES), "the routes for probes")
        self.run_syntick("insert")
        self.router.wait_for_filter_route(is_expected=True)

    def remove_filter(self) -> None:
        self.run_syntick("remove")
        self.router.wait_for_filter_route(is_expected=False)

    def _write_inventory(self) -> None:
        """With the example's route commands. The nodes read the master copy, so nothing is published."""
        example = tomllib.loads((EXAMPLE_DIRECTORY / "inventory.toml").read_text())
        commands = {f"{name}_command": example[f"{name}_command"] for name in ROUTE_COMMANDS}
        tables = [{"name": node.name, "role": node.role, "admin": node.admin_endpoint} for node in self.nodes]
        # The XDP router has one hash for players and filters, but probes from the router itself get Linux's.
        options = {"stable_flow_hash": True} if self._has_xdp_router else {}
        write_inventory(self.inventory_path, tables, **commands, **options)

    def _write_ssh(self) -> None:
        """Stands in for `ssh -o OPTION HOST COMMAND...`."""
        self.ssh_path.parent.mkdir()
        self.ssh_path.write_text(f"""#!/bin/sh
            host=$3
            shift 3
            case $host:$1 in
              router:filter-route) shift && exec {shlex.join(map(str, self.router.filter_route))} "$@" ;;
              {self.filter.name}:*) exec nsenter --net={self.filter.host.namespace.path} "$@" ;;
              *) echo "ssh: no host $host" >&2 && exit 255 ;;
            esac\n""")
        self.ssh_path.chmod(0o755)

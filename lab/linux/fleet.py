"""The filter, the servers and the operator's commands, as packaging/examples/routing configures them."""

import ctypes
import os
import pathlib
import shlex
import shutil
import socket
import tomllib

from harness.admin import DEFAULT_ADMIN_PORT, Status, fetch_status
from harness.daemons import make_daemon_command, write_config
from harness.host import get_binary
from harness.inventory import write_inventory
from harness.launcher import Launcher, Process
from harness.namespace import Namespace
from harness.waiting import wait_until
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, SERVICES, Host, Network
from linux.router import EXAMPLE_DIRECTORY, Router, load_sysctls, start_bird

NGINX_CONFIGURATION = pathlib.Path(__file__).resolve().with_name("nginx.conf")
BPF_TCX_INGRESS = 46
ROUTE_COMMANDS = ("insert", "remove", "eject", "restore", "route_status")
# A rotation waits for one validity window, which is 120 s by default.
KEY_OPTIONS = ("--validity-s", 10, "--max-clock-skew-s", 1)
ANNOUNCEMENT_TABLE = 100
# The default size suits the full rate, which a fleet of at most this many servers does not get.
MAX_SMALL_FLEET_SIZE = 8
SMALL_FLEET_KEYS = {"directory_size_mib": 16}


def add_service_addresses(server: Namespace) -> None:
    server.add_addresses("lo", f"{SERVICE_ADDRESSES[0]}/32", f"{SERVICE_ADDRESSES[1]}/128")


def write_bird_files(directory: pathlib.Path, router_address: str, ipv6_address: str) -> None:
    (directory / "host-bird.conf").write_text(
        f"define ROUTER = {router_address};\ndefine NEXT_HOP6 = {ipv6_address};\n")
    for name in ("site-bird.conf", "node-bird.conf"):
        shutil.copy(EXAMPLE_DIRECTORY / name, directory)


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
        self.config_path = self.directory / f"{role}.toml"
        self.write_config()
        load_sysctls(host.namespace, "node-sysctl.conf")
        write_bird_files(self.directory, host.gateways[0], host.addresses[1])
        self.start_bird()

    def write_config(self, **keys: object) -> None:
        write_config(self.config_path, **{"service": SERVICES, "announce_table": ANNOUNCEMENT_TABLE} | keys)

    def start_bird(self) -> None:
        self.bird = start_bird(self._launcher, self.name, self.host.namespace,
                               self.directory / "node-bird.conf")

    def start_daemon(self) -> None:
        variable = f"NOTIFY_SOCKET={self._launcher.get_descriptor_store(self.name).path}"
        self.daemon = self.start_process("syntick", "env", variable, *make_daemon_command(
            get_binary("syntick"), self.role, NODE_INTERFACE, self.keyring_path, SERVICES, *self.arguments,
            "--config", self.config_path, admin_endpoint=self.admin_endpoint))

    def run_filter_command(self, action: str) -> None:
        """`action` is "announce" or "withdraw"."""
        self.host.namespace.run_command(get_binary("syntick"), "filter", action, "--config", self.config_path)

    def start_process(self, name: str, *command: object) -> Process:
        return self._launcher.start_process(f"{self.name}-{name}", self.host.namespace, *command)

    def fetch_status(self) -> Status:
        """Return an empty status if the daemon does not answer."""
        with self.host.namespace.enter():
            return fetch_status(self.admin_endpoint)

    def wait_until_ready(self) -> None:
        self._launcher.wait_until_ready(self.host.namespace, self.admin_endpoint)


class Server(Node):
    def start_application(self) -> None:
        add_service_addresses(self.host.namespace)
        (self.directory / "name").write_text(self.name)
        self.application = self.start_process("nginx", "nginx", "-e", "stderr", "-p", self.directory,
                                              "-c", NGINX_CONFIGURATION)

    def get_program_id(self) -> int:
        """Of the first program at the interface's tcx ingress hook, which Debian 12's tools cannot list."""
        program_id, count = ctypes.c_uint32(), ctypes.c_uint32(1)
        with self.host.namespace.enter():
            ctypes.CDLL("libbpf.so.1").bpf_prog_query(
                socket.if_nametoindex(NODE_INTERFACE), BPF_TCX_INGRESS, 0, None,
                ctypes.byref(program_id), ctypes.byref(count))
        return program_id.value

    def set_peers(self, hosts: list[Host]) -> None:
        """For the daemon's next start or reload."""
        self.write_config(peer=[host.addresses[0] for host in hosts],
                          **SMALL_FLEET_KEYS if len(hosts) <= MAX_SMALL_FLEET_SIZE else {})


class Fleet:
    """Starts the nodes' BIRDs and the applications. The operator's commands run on the router."""

    def __init__(self, network: Network, launcher: Launcher, directory: pathlib.Path,
                 router: Router | None = None, filter_arguments: tuple[object, ...] = (),
                 has_peers: bool = True) -> None:
        self._launcher = launcher
        self._has_xdp_router = network.has_xdp_router
        self.router = router or Router(network.router, launcher, directory)
        self.filter = Node("filter1", "filter", network.filter, launcher, directory, filter_arguments)
        self.servers = [Server(f"server{index + 1}", "server", host, launcher, directory)
                        for index, host in enumerate(network.servers)]
        for server in self.servers:
            server.start_application()
            if has_peers:
                server.set_peers(network.servers)
        self.nodes = [self.filter, *self.servers]
        self.keyring_path = directory / "keyring.toml"
        self.inventory_path = directory / "inventory.toml"
        self.ssh_path = directory / "bin/ssh"
        self._write_inventory()
        self._write_ssh()

    def start_daemons(self) -> None:
        """The router's and syntick's, without a keyring."""
        self.router.start_daemons()
        for node in self.nodes:
            node.start_daemon()

    def create_keyring(self) -> None:
        self.router.namespace.run_command(get_binary("syntick"), "keys", "init", "--keyring",
                                          self.keyring_path, *KEY_OPTIONS)

    def get_syntick_command(self, *arguments: object) -> list[object]:
        return ["env", f"PATH={self.ssh_path.parent}:{os.environ['PATH']}",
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
        wait_until(lambda: all(self.router.count_servers()), "the routes for probes")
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
        """Stands in for `ssh -o OPTION HOST syntick SUBCOMMAND ARGUMENT...`."""
        filter_cases = "".join(f"""
              {node.name}:filter) exec nsenter --net={node.host.namespace.path} {get_binary("syntick")} \\
                filter "$@" --config {node.config_path} ;;""" for node in self.nodes if node.role == "filter")
        self.ssh_path.parent.mkdir(exist_ok=True)
        self.ssh_path.write_text(f"""#!/bin/sh
            host=$3 subcommand=$5
            shift 5
            case $host:$subcommand in {filter_cases}
              router:router) exec {shlex.join(map(str, self.router.route_command))} "$@" ;;
              *) echo "ssh: no host $host" >&2 && exit 255 ;;
            esac\n""")
        self.ssh_path.chmod(0o755)

"""The software of the router, the filter and the servers, configured by packaging/examples/routing."""

import http.client
import json
import pathlib
import shlex
import shutil
import socket
from typing import Any

from linux.namespace import Namespace
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, SERVICES, Host, Network
from linux.processes import Launcher, Process, wait_until
from runner.process import REPOSITORY_ROOT, get_binary

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "packaging/examples/routing"
SERVICE_ROUTE = EXAMPLE_DIRECTORY / "service-route"
NGINX_CONFIGURATION = pathlib.Path(__file__).resolve().with_name("nginx.conf")
ADMIN_PORT = 9765
FILTER_TABLE = 100
# A rotation waits for one validity window, which is 120 s by default.
KEY_OPTIONS = ("--validity-s", 10, "--max-clock-skew-s", 1)

Status = dict[str, Any]


def start_bird(launcher: Launcher, name: str, namespace: Namespace, configuration: pathlib.Path,
               control_socket: pathlib.Path) -> Process:
    # The priority keeps BFD on time while the packet workers use every core.
    return launcher.start_process(f"{name}-bird", namespace, "nice", "-n", -20,
                                  "bird", "-f", "-c", configuration, "-s", control_socket)


class Node:
    """A filter or server host. Its BIRD starts at once, and syntick with `start_daemon`."""

    daemon: Process

    def __init__(self, name: str, role: str, host: Host, launcher: Launcher, fleet_directory: pathlib.Path,
                 arguments: tuple[object, ...] = ()) -> None:
        self.name, self.role, self.host = name, role, host
        self.arguments = arguments
        self.admin_endpoint = f"{host.addresses[0]}:{ADMIN_PORT}"
        self.directory = fleet_directory / name
        self._launcher = launcher
        self._keyring_path = fleet_directory / "keyring.toml"
        self.directory.mkdir()
        (self.directory / "router-address.conf").write_text(f"define ROUTER = {host.gateways[0]};\n")
        configuration = pathlib.Path(shutil.copy(EXAMPLE_DIRECTORY / "node-bird.conf", self.directory))
        start_bird(launcher, name, host.namespace, configuration, self.directory / "bird.ctl")

    def start_daemon(self) -> None:
        self.daemon = self.start_process(
            "syntick", get_binary("syntick"), self.role, "--interface", NODE_INTERFACE,
            "--keyring", self._keyring_path, "--admin-listen", self.admin_endpoint,
            *(f"--service={service}" for service in SERVICES), *self.arguments)

    def start_process(self, name: str, *command: object) -> Process:
        return self._launcher.start_process(f"{self.name}-{name}", self.host.namespace, *command)

    def fetch_status(self) -> Status:
        """Return an empty status if the daemon does not answer."""
        connection = http.client.HTTPConnection(self.admin_endpoint, timeout=5)
        try:
            with self.host.namespace.enter():
                connection.request("GET", "/status")
            status: Status = json.load(connection.getresponse())
            return status
        except (OSError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            self._launcher.check_processes()
            return bool(self.fetch_status().get("ready"))

        wait_until(is_ready, f"{self.name} is ready")


class Server(Node):
    route_watcher: Process

    def start_application(self) -> None:
        self.host.namespace.run_command(EXAMPLE_DIRECTORY / "configure-server")
        (self.directory / "name").write_text(self.name)
        self.start_process("nginx", "nginx", "-e", "stderr", "-p", self.directory, "-c", NGINX_CONFIGURATION)

    def start_route_watcher(self) -> None:
        self.route_watcher = self.start_process("route", SERVICE_ROUTE, "watch", self.host.addresses[0],
                                                ADMIN_PORT)

    def stop_route_watcher(self) -> None:
        self._launcher.kill_process(self.route_watcher)


class Fleet:
    """Starts every host without a keyring. The operator's commands run on the router."""

    def __init__(self, network: Network, launcher: Launcher, directory: pathlib.Path,
                 filter_arguments: tuple[object, ...]) -> None:
        self._router = network.router
        self._launcher = launcher
        self._directory = directory
        self._router.run_command(EXAMPLE_DIRECTORY / "configure-router")
        self.start_router_daemons()
        self.filter = Node("filter1", "filter", network.filter, launcher, directory, filter_arguments)
        self.filter.start_daemon()
        self.servers = [Server(f"server{index + 1}", "server", host, launcher, directory)
                        for index, host in enumerate(network.servers)]
        for server in self.servers:
            server.start_application()
            server.start_daemon()
            server.start_route_watcher()
        self.nodes = [self.filter, *self.servers]
        self.keyring_path = directory / "keyring.toml"
        self._write_inventory()

    def start_router_daemons(self) -> None:
        control_socket = self._directory / "bird.ctl"
        self.router_bird = start_bird(self._launcher, "router", self._router,
                                      EXAMPLE_DIRECTORY / "router-bird.conf", control_socket)

        def is_listening() -> bool:
            self._launcher.check_processes()
            with socket.socket(socket.AF_UNIX) as connection:
                return connection.connect_ex(str(control_socket)) == 0

        wait_until(is_listening, "the router's BIRD has started")
        self.group_synchronizer = self._launcher.start_process(
            "router-groups", self._router, EXAMPLE_DIRECTORY / "sync-server-groups", control_socket)

    def create_keyring(self) -> None:
        self._router.run_command(get_binary("syntick"), "keys", "init", "--keyring", self.keyring_path,
                                 *KEY_OPTIONS)

    def run_syntick(self, *arguments: object) -> str:
        return self._router.run_command(get_binary("syntick"), *arguments, "--keyring", self.keyring_path,
                                        "--inventory", self._directory / "inventory.toml")

    def insert_filter(self) -> None:
        self.run_syntick("insert")
        self.wait_for_filter_route(is_expected=True)

    def remove_filter(self) -> None:
        self.run_syntick("remove")
        self.wait_for_filter_route(is_expected=False)

    def wait_for_filter_route(self, is_expected: bool) -> None:
        def has_route(family: str) -> bool:
            output = self._router.run_command("ip", "-json", family, "route", "show", "table", "all")
            return any(route.get("table") == str(FILTER_TABLE) for route in json.loads(output))

        wait_until(lambda: has_route("-4") == has_route("-6") == is_expected,
                   f"the router has {'a' if is_expected else 'no'} route to the filter")

    def get_group_sizes(self) -> list[int]:
        """Return the number of servers in each resilient nexthop group."""
        groups = json.loads(self._router.run_command("ip", "-json", "nexthop", "show", "groups"))
        return [len(group["group"]) for group in groups if group["type"] == "resilient"]

    def wait_for_group_size(self, server_count: int) -> None:
        wait_until(lambda: self.get_group_sizes() == [server_count] * len(SERVICE_ADDRESSES),
                   f"the router's groups have {server_count} servers")

    def count_bgp_sessions(self) -> int:
        output = self._router.run_command("birdc", "-s", self._directory / "bird.ctl", "show", "protocols")
        return output.count("Established")

    def count_bfd_failures(self) -> int:
        return self._launcher.get_log_path("router-bird").read_text().count("from Up to Down")

    def _write_inventory(self) -> None:
        """As the example's, with nsenter for ssh."""
        lines = []
        for key, action in (("insert_command", "announce"), ("remove_command", "withdraw")):
            command = shlex.join(self.filter.host.namespace.wrap_command(SERVICE_ROUTE, action))
            lines.append(f"{key} = {json.dumps(command)}")
        for node in self.nodes:
            lines += ["[[node]]", f'name = "{node.name}"', f'role = "{node.role}"',
                      f'admin = "{node.admin_endpoint}"']
        (self._directory / "inventory.toml").write_text("\n".join(lines) + "\n")

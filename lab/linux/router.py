"""The router's software, as packaging/examples/routing configures it."""

import json
import pathlib
import shutil
import socket

from harness.host import REPOSITORY_ROOT
from harness.launcher import Launcher, Process
from harness.namespace import Namespace
from harness.waiting import wait_until
from linux.network import SERVICE_ADDRESSES

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "packaging/examples/routing"
SYNC_SERVER_GROUPS = EXAMPLE_DIRECTORY / "sync-server-groups"
FILTER_TABLE = 100


def start_bird(launcher: Launcher, name: str, namespace: Namespace, configuration: pathlib.Path) -> Process:
    """As with bird.service.d/syntick.conf. The control socket is bird.ctl beside `configuration`."""
    return launcher.start_process(f"{name}-bird", namespace, "nice", "-n", -20, "prlimit", "--nofile=4096",
                                  "bird", "-f", "-c", configuration, "-s", configuration.parent / "bird.ctl")


class Router:
    """Nothing is configured or started until `start_daemons`, or its three steps."""

    def __init__(self, namespace: Namespace, launcher: Launcher, directory: pathlib.Path,
                 script_directory: pathlib.Path = EXAMPLE_DIRECTORY) -> None:
        self.namespace = namespace
        self.configuration = pathlib.Path(shutil.copy(script_directory / "router-bird.conf", directory))
        self.control_socket = directory / "bird.ctl"
        self.filter_route = (script_directory / "filter-route", "--socket", self.control_socket,
                             "--config-directory", directory)
        self._launcher = launcher
        self._script_directory = script_directory

    def start_daemons(self) -> None:
        self.configure_host()
        self.start_bird()
        self.start_group_synchronizer()

    def configure_host(self) -> None:
        self.namespace.run_command(self._script_directory / "configure-router")

    def start_bird(self) -> None:
        self.bird = start_bird(self._launcher, "router", self.namespace, self.configuration)

        def is_listening() -> bool:
            self._launcher.check_processes()
            with socket.socket(socket.AF_UNIX) as connection:
                return (connection.connect_ex(str(self.control_socket)) == 0
                        and bool(self.namespace.run_command("ss", "-Htln", "sport = :179")))

        wait_until(is_listening, "the router's BIRD has started")

    def start_group_synchronizer(self) -> None:
        self.group_synchronizer = self._launcher.start_process(
            "router-groups", self.namespace, self._script_directory / SYNC_SERVER_GROUPS.name,
            self.control_socket, "--state", self.configuration.with_name("buckets.json"))

    def count_filter_routes(self) -> int:
        routes = json.loads(self.namespace.run_command("ip", "-json", "route", "show", "table", "all"))
        return sum(route.get("table") == str(FILTER_TABLE) for route in routes)

    def wait_for_filter_route(self, is_expected: bool) -> None:
        wait_until(lambda: self.count_filter_routes() == len(SERVICE_ADDRESSES) * is_expected,
                   f"the router has {'a' if is_expected else 'no'} route to the filter")

    def get_group_sizes(self) -> list[int]:
        """Return the number of servers in the nexthop group of each service address that has a route."""
        routes = json.loads(self.namespace.run_command("ip", "-json", "route", "show", "table", "all"))
        nexthops = {nexthop["id"]: nexthop
                    for nexthop in json.loads(self.namespace.run_command("ip", "-json", "nexthop", "show"))}
        return [len({nexthops[member["id"]]["gateway"] for member in nexthops[route["nhid"]]["group"]})
                for route in routes if route.get("nhid") in nexthops]

    def wait_for_group_size(self, server_count: int) -> None:
        wait_until(lambda: self.get_group_sizes() == [server_count] * len(SERVICE_ADDRESSES),
                   f"the router's groups have {server_count} servers")

    def count_bgp_sessions(self) -> int:
        output = self.namespace.run_command("birdc", "-s", self.control_socket, "show", "protocols")
        return output.count("Established")

    def has_bgp_session(self, address: str) -> bool:
        return bool(self.namespace.run_command("ss", "-Htn", "state", "established",
                                               f"dst {address} and ( sport = :179 or dport = :179 )"))

    def count_bfd_failures(self) -> int:
        return self._launcher.get_log_path("router-bird").read_text().count("from Up to Down")

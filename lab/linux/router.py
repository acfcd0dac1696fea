"""The router's software, as packaging/examples/routing configures it."""

import json
import pathlib
import shutil
import socket

from harness.host import REPOSITORY_ROOT, get_binary
from harness.launcher import Launcher, Process
from harness.namespace import Namespace
from harness.waiting import wait_until
from linux.network import SERVICE_ADDRESSES

EXAMPLE_DIRECTORY = REPOSITORY_ROOT / "packaging/examples/routing"
FILTER_TABLE = 100


def start_bird(launcher: Launcher, name: str, namespace: Namespace, configuration: pathlib.Path) -> Process:
    """As with bird.service.d/syntick.conf. The control socket is bird.ctl beside `configuration`."""
    return launcher.start_process(f"{name}-bird", namespace, "nice", "-n", -20, "prlimit", "--nofile=4096",
                                  "bird", "-f", "-c", configuration, "-s", configuration.parent / "bird.ctl")


def load_sysctls(namespace: Namespace, file_name: str) -> None:
    """The limits on neighbours are left out, because they are the machine's."""
    for line in (EXAMPLE_DIRECTORY / file_name).read_text().splitlines():
        if line.startswith("net.") and "gc_thresh" not in line:
            namespace.set_sysctl(*line.split(" = "))


def configure_router(namespace: Namespace) -> None:
    load_sysctls(namespace, "router-sysctl.conf")
    namespace.run_command("nft", "--file", EXAMPLE_DIRECTORY / "router.nft")
    for family in ("-4", "-6"):  # as configure-router.service does
        namespace.run_command("sh", "-c", f'ip {family} -force -batch "$0" || true',
                              EXAMPLE_DIRECTORY / "router-rules")


class Router:
    """With BIRD. Nothing is configured or started until `start_daemons`, or its two steps."""

    SPEAKER = "bird"

    def __init__(self, namespace: Namespace, launcher: Launcher, directory: pathlib.Path) -> None:
        self.namespace = namespace
        self.configuration = pathlib.Path(shutil.copy(EXAMPLE_DIRECTORY / f"router-{self.SPEAKER}.conf",
                                                      directory))
        shutil.copy(EXAMPLE_DIRECTORY / "site-bird.conf", directory)
        self.control_socket = directory / "bird.ctl"
        self.route_command = (get_binary("syntick"), "router", "--speaker", self.SPEAKER,
                              "--socket-directory", directory, "--config-directory", directory)
        self._launcher = launcher

    def start_daemons(self) -> None:
        configure_router(self.namespace)
        self.start_speaker()

    def start_speaker(self) -> None:
        self.bird = start_bird(self._launcher, "router", self.namespace, self.configuration)

        def is_listening() -> bool:
            self._launcher.check_processes()
            with socket.socket(socket.AF_UNIX) as connection:
                return (connection.connect_ex(str(self.control_socket)) == 0
                        and bool(self.namespace.run_command("ss", "-Htln", "sport = :179")))

        wait_until(is_listening, "the router's BIRD has started")

    def run_birdc(self, command: str) -> str:
        return self.namespace.run_command("birdc", "-s", self.control_socket, command)

    def reload_speaker(self) -> None:
        self.run_birdc("configure")

    def run_route_command(self, action: str, *addresses: str) -> str:
        return self.namespace.run_command(*self.route_command, action, *addresses)

    def count_filter_routes(self) -> int:
        routes = json.loads(self.namespace.run_command("ip", "-json", "route", "show", "table", "all"))
        return sum(route.get("table") == str(FILTER_TABLE) for route in routes)

    def wait_for_filter_route(self, is_expected: bool) -> None:
        wait_until(lambda: self.count_filter_routes() == len(SERVICE_ADDRESSES) * is_expected,
                   f"the router has {'a' if is_expected else 'no'} route to the filter")

    def count_servers(self) -> list[int]:
        """Return the number of next hops of each service address."""
        return [self.namespace.run_command("ip", family, "route", "show", address).count(" via ")
                for family, address in zip(("-4", "-6"), SERVICE_ADDRESSES)]

    def wait_for_server_count(self, server_count: int) -> None:
        wait_until(lambda: self.count_servers() == [server_count] * len(SERVICE_ADDRESSES),
                   f"the router's routes have {server_count} servers")

    def count_bgp_sessions(self) -> int:
        return self.run_birdc("show protocols").count("Established")

    def wait_for_sessions(self, node_count: int) -> None:
        """After a restart of the router's sessions, a node's old BFD session ends BGP once more."""
        wait_until(lambda: self.run_birdc("show bfd sessions").count(" Up ") == node_count
                   == self.count_bgp_sessions(), "every BFD and BGP session is up")

    def has_bgp_session(self, address: str) -> bool:
        return bool(self.namespace.run_command("ss", "-Htn", "state", "established",
                                               f"dst {address} and ( sport = :179 or dport = :179 )"))

    def count_bfd_failures(self) -> int:
        return self._launcher.get_log_path("router-bird").read_text().count("from Up to Down")

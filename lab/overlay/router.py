"""The router machine's share: the router, the clients and the operator's commands."""

import json
import shlex
import threading
import time

from harness.admin import DEFAULT_ADMIN_PORT
from harness.errors import LabError
from harness.host import get_binary
from harness.inventory import write_inventory
from harness.launcher import Launcher, Process
from harness.processes import Message
from harness.waiting import sleep_until, wait_until
from linux.attempts import SocketClients
from linux.fleet import ROUTE_COMMANDS
from linux.network import FILTER_LINK, SERVER_LINK, get_addresses
from linux.router import Router
from linux.sessions import Sessions
from overlay.exchange import serve_exchange
from overlay.judge import Observations
from overlay.network import RouterNetwork
from overlay.settings import Share

# Makes a slot 15 s long, so that stepped clocks cross slot boundaries. The skew is the default, 5 s.
VALIDITY_S = 10
TIMED_SESSION_COUNT = 32
SESSION_LEAD_TIME_S = 2
LAST_SAMPLE_DELAY_S = 2


class Operator:
    """Runs syntick's fleet commands in the router's namespace."""

    def __init__(self, share: Share, router: Router, launcher: Launcher) -> None:
        self._share, self._router, self._launcher = share, router, launcher
        self.keyring_path = share.directory / "keyring.toml"
        self._inventory_path = share.directory / "inventory.toml"
        router.namespace.run_command(get_binary("syntick"), "keys", "init", "--keyring", self.keyring_path,
                                     "--validity-s", VALIDITY_S)
        nodes = [{"name": f"{role}{number}", "role": role,
                  "admin": f"{get_addresses(link, number)[0]}:{DEFAULT_ADMIN_PORT}"}
                 for role, link, count in (("filter", FILTER_LINK, share.inventory.count_nodes("filter")),
                                           ("server", SERVER_LINK, share.inventory.count_nodes("server")))
                 for number in range(1, count + 1)]
        filter_route = shlex.join(map(str, router.filter_route))
        write_inventory(self._inventory_path, nodes, **{
            f"{name}_command": f"{filter_route} {name.removeprefix('route_')} $SYNTICK_FILTER_ADDRESSES"
            for name in ROUTE_COMMANDS})

    def start_command(self, events: list[Message], *arguments: str) -> Process:
        """Append each line of the command's output to `events`, with its `run_time_s`."""
        process = self._launcher.start_process(
            arguments[0], self._router.namespace, get_binary("syntick"), *arguments, "--json",
            "--keyring", self.keyring_path, "--inventory", self._inventory_path, uses_pipes=True)

        def read_events() -> None:
            assert process.stdout
            for line in process.stdout:
                events.append(json.loads(line) | {"run_time_s": time.monotonic() - self._share.start_time})

        threading.Thread(target=read_events, daemon=True).start()
        return process


def _is_fleet_ready(status: Message) -> bool:
    return all(node["ready"] and (node["role"] == "server" or node["route"] == "in_path")
               for node in status["nodes"])


def run_router(share: Share, launcher: Launcher) -> Observations:
    observations = Observations()
    with RouterNetwork(share.inventory) as network:
        router = Router(network.router, launcher, share.directory)
        router.start_daemons()
        operator = Operator(share, router, launcher)
        with serve_exchange(network.router, operator.keyring_path) as observations.flood_samples:
            statuses = observations.statuses
            operator.start_command(statuses, "status", "--watch")
            router.wait_for_group_size(share.inventory.count_nodes("server"))
            wait_until(lambda: statuses and _is_fleet_ready(statuses[-1]), "every filter is in the path")
            operator.start_command(observations.watch_events, "watch")
            sleep_until(share.start_time - SESSION_LEAD_TIME_S)
            sessions = Sessions(network.workstation.namespace, share.inventory.count_nodes("server"),
                                TIMED_SESSION_COUNT)
            if (delay_s := time.monotonic() - share.start_time) > 0:
                raise LabError(f"the fleet was ready {delay_s:.1f} s after --start-time; choose a later one")

            sleep_until(share.start_time)
            clients = SocketClients(launcher, network.clients.namespace, share.directory,
                                    share.scenario.connection_rate)
            rotations = []
            for phase, _, end_s in share.scenario.list_intervals():
                print(f"Phase: {phase.name}", flush=True)
                if phase.starts_rotation:
                    rotations.append(operator.start_command(observations.rotation_events, "keys", "rotate"))
                old_failure_count = router.count_bfd_failures()
                sleep_until(share.start_time + end_s)
                observations.bfd_failure_counts.append(router.count_bfd_failures() - old_failure_count)
            observations.rotation_exit_codes = [process.poll() for process in rotations]
            observations.attempts = clients.finish_attempts()
            observations.sessions = sessions.finish_sessions()
            observations.requests = [(start_time - share.start_time, delay_s)
                                     for start_time, delay_s in sessions.timed_requests]
            sleep_until(share.get_end_time() + LAST_SAMPLE_DELAY_S)
    return observations

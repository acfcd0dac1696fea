"""The shares of the filter machines and the server machines."""

import time

from harness.launcher import Launcher
from harness.processes import run_command
from harness.waiting import sleep_until, wait_until
from linux.fleet import SERVICE_ROUTE, Node, Server
from linux.testbed import create_flood
from overlay.exchange import run_exchange
from overlay.network import FilterNetwork, ServerNetwork
from overlay.settings import Share

# Outlasts the clients' timeout of 8 s, so that the last attempts and transfers can end.
DRAIN_TIME_S = 12


def run_servers(share: Share, launcher: Launcher) -> None:
    with ServerNetwork(share.inventory, share.machine) as network:
        servers = [Server(f"server{number}", "server", host, launcher, share.directory)
                   for number, host in network.servers.items()]
        with run_exchange(servers[0].host, share.machine.name, servers[0].keyring_path):
            for server in servers:
                server.start_application()
                server.start_daemon()
                server.start_route_watcher()
            sleep_until(share.get_end_time() + DRAIN_TIME_S)
            launcher.check_processes()


def run_filter(share: Share, launcher: Launcher) -> None:
    assert share.machine.flood_rate
    with (FilterNetwork(share.inventory, share.machine) as network,
          launcher.get_log_path("frame-flood").open("ab") as flood_log):
        node = Node(f"filter{network.number}", "filter", network.filter, launcher, share.directory)
        with run_exchange(node.host, share.machine.name, node.keyring_path) as samples:
            node.start_daemon()
            node.wait_until_ready()
            announce_command = node.host.namespace.wrap_command(SERVICE_ROUTE, "announce")
            wait_until(lambda: run_command(*announce_command, expected_code=None).returncode == 0,
                       f"{node.name} has a BGP session")
            with create_flood(network, share.machine.flood_rate, node.keyring_path, flood_log) as flood:
                sleep_until(share.start_time)
                flood.start_flood()
                for time_s in range(share.scenario.get_duration_s() + 1):
                    sleep_until(share.start_time + time_s)
                    report = flood.request_report()
                    samples.append(report | {"run_time_s": time.monotonic() - share.start_time})
            sleep_until(share.get_end_time() + DRAIN_TIME_S)
            launcher.check_processes()

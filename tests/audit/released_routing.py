"""The routing scripts of the previous release, on the hosts of a BgpFleet."""

import json

from harness.admin import DEFAULT_ADMIN_PORT
from harness.waiting import wait_until
from linux.network import SERVICE_ADDRESSES

from support.release import get_released_sources


class ReleasedRouting:
    def __init__(self, fleet):
        self.directory = get_released_sources() / "packaging/examples/routing"
        self._fleet = fleet
        self._watchers = []

    def install_node_files(self):
        for node in self._fleet.nodes:
            (node.directory / "router-address.conf").write_text(f"define ROUTER = {node.host.gateways[0]};\n")
            self._fleet.reload_bird(self.directory / "node-bird.conf", node.directory)

    def start_router(self):
        fleet, router = self._fleet, self._fleet.router
        for name in ("main4", "main6"):  # which leaves their routes in the kernel
            router.run_birdc(f"disable {name}")
        fleet.reload_bird(self.directory / "router-bird.conf", fleet.directory)
        router.namespace.run_command(self.directory / "configure-router")
        self._synchronizer = fleet.launcher.start_process(
            "router-groups", router.namespace, self.directory / "sync-server-groups", router.control_socket,
            "--state", fleet.directory / "buckets.json")

    def stop_router(self):
        self._fleet.launcher.kill_process(self._synchronizer)

    def wait_for_groups(self):
        def list_members():
            buckets = json.loads(fleet.router.namespace.run_command("ip", "-json", "nexthop", "bucket"))
            return {entry["bucket"]["nhid"] for entry in buckets}

        def count_routes():
            return fleet.router.namespace.run_ip("route show table all").count("nhid")

        fleet = self._fleet
        wait_until(lambda: len(list_members()) >= 2 * len(fleet.servers)
                   and count_routes() == len(SERVICE_ADDRESSES), "the server groups")
        fleet.router.wait_for_sessions(len(fleet.nodes))

    def start_watchers(self):
        self._watchers = [
            server.start_process("route", self.directory / "service-route", "watch", server.host.addresses[0],
                                 DEFAULT_ADMIN_PORT, "--config", server.config_path)
            for server in self._fleet.servers]

    def stop_watchers(self):
        for process in self._watchers:
            self._fleet.launcher.kill_process(process)

"""The procedures of docs/deployment.md and docs/runbook.md, step by step, under a flood."""

import contextlib
import signal
import time
import tomllib

from harness.waiting import wait_until
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES
from linux.router import EXAMPLE_DIRECTORY, configure_router

from audit.bgp_fleet import ADDED_SERVICES, CURRENT_VERSION, OPERATOR, VALIDITY_S
from audit.fleet_operator import FAULT_DURATION_S, Operator
from audit.released_routing import ReleasedRouting
from audit.socket_clients import MESSAGE_INTERVAL_S
from support.fleet import STEPS
from support.kernel_host import DROP_REPLAY_MEMORY
from support.peer_fleet import PEER_PORT

DETACH_TIME_S = 3
# Longer than `watch` needs to eject a faulty filter, and shorter than the filter's key lease.
FILTER_OUTAGE_S = VALIDITY_S / 4


class Procedures(Operator):
    def __init__(self, fleet, record):
        super().__init__(fleet, record)
        fleet.services += ADDED_SERVICES

    def run_rollout(self):
        fleet = self._fleet
        for index, (family, address) in enumerate(zip(("ipv4", "ipv6"), SERVICE_ADDRESSES)):
            for name, value in [("conf.all.forwarding", 1), ("fib_multipath_hash_fields", 0x13),
                                ("fib_multipath_hash_policy", 3)]:
                fleet.network.router.set_sysctl(f"net.{family}.{name}", value)
            nexthops = " ".join(f"nexthop via {server.host.addresses[index]}" for server in fleet.servers)
            fleet.network.router.run_ip(f"route add {address} metric 1 {nexthops}")
        for server in fleet.servers:
            wait_until(lambda: server.host.namespace.run_command("ss", "-Hltn", "sport = :81"), "a listener")
        with self._apply_load("steady"):
            self._apply_operation(fleet.start_syntick, fleet.servers)
            self._apply_operation(self.switch_router)
            fleet.write_config(fleet.filter)
            self._apply_operation(self.start_daemon, fleet.filter)
            for operation in (self.start_watch, self.read_status, self.insert_filter, self.read_status,
                              self.remove_filter):
                self._apply_operation(operation)

    def run_upgrade_and_rollback(self, released_version):
        fleet = self._fleet
        self._released_routing = routing = ReleasedRouting(fleet)
        current_options, fleet.options = fleet.options, {"filter": {}, "server": {}}
        routing.install_node_files()
        routing.start_router()
        fleet.start_syntick(fleet.nodes)
        routing.start_watchers()
        routing.wait_for_groups()
        with self._apply_load("steady"):
            self.start_watch()
            self._apply_operation(self.insert_filter)
            for server in fleet.servers:
                self._apply_operation(self.upgrade_node, server)
            self._apply_operation(self.upgrade_node, fleet.filter)
            self._apply_operation(time.sleep, FILTER_OUTAGE_S)
            self._apply_operation(self.read_status)
            self._apply_operation(self.upgrade_operator)
            self._apply_operation(time.sleep, FILTER_OUTAGE_S)
            self._apply_operation(self.read_status)

            routing.stop_watchers()
            fleet.options = current_options
            for node in fleet.nodes:
                fleet.write_config(node)
                self._apply_operation(self.restart_daemon, node)
            for operation in (self.remove_filter, self.upgrade_routing, self.insert_filter, self.read_status,
                              self.remove_filter, self.roll_back_routing, self.remove_peers,
                              self.detach_nodes):
                self._apply_operation(operation)
            fleet.install_operator_files(released_version)
            for node in (*fleet.servers, fleet.filter):
                fleet.install_package(node.name, released_version)
                self._apply_operation(self.start_daemon, node)
            for operation in (self.start_watch, self.insert_filter, self.read_status):
                self._apply_operation(operation)

    def run_server_reboots(self):
        server = self._fleet.servers[2]
        with self._start_protected_fleet():
            for keeps_keyring in (False, True):
                self._apply_operation(self.drain_server, server)
                self._apply_operation(self.shut_down_server, server, keeps_keyring)
                if keeps_keyring:
                    self._apply_operation(self.rotate_without_node, server)
                self._apply_operation(self.boot_server, server)
            self._apply_operation(self.read_status)

    def run_filter_restarts(self):
        node = self._fleet.filter
        with self._start_protected_fleet():
            self._apply_operation(self.restart_daemon, node)
            for operation in (self.pause_daemon, self.kill_daemon):
                self._apply_operation(operation, node, FILTER_OUTAGE_S)
            for step in STEPS:
                self._apply_operation(self.take_step_with_dead_filter, node, step)
            self._apply_operation(self.reboot_filter, node)
            self._apply_operation(self.insert_filter)

    def run_emergency_rotations(self):
        with self._start_protected_fleet():
            for step_count in range(len(STEPS)):
                self._apply_operation(self.take_steps, STEPS[:step_count])
                self._apply_operation(self.replace_keys_with_dead_filter, self._fleet.filter)

    @contextlib.contextmanager
    def _start_protected_fleet(self):
        self._fleet.start_services()
        with self._apply_load("steady"):
            self.start_watch()
            self._apply_operation(self.insert_filter)
            yield

    def _wait_for_feeds(self):
        wait_until(lambda: all(server.fetch_status()["directory"]["is_complete"]
                               for server in self._fleet.servers), "every directory is complete")

    def _count_forwarded_packets(self):
        return sum(server.fetch_status()["counters"]["forwarding"]["forwarded"]
                   for server in self._fleet.servers)

    def _is_announcing(self, node):
        return "blackhole" in node.host.namespace.run_command("ip", "route", "show", "table", "all")

    def _read_master(self):
        return tomllib.loads(self._fleet.master_path.read_text())

    def read_status(self):
        return {"output": self._fleet.run_command("status").stdout}

    def switch_router(self):
        """From a static route with another hash."""
        router = self._fleet.router
        self._wait_for_feeds()
        router.wait_for_server_count(2 * len(self._fleet.servers))  # of both routes
        configure_router(router.namespace)
        router.namespace.run_ip(*(f"route delete {address} metric 1" for address in SERVICE_ADDRESSES))
        wait_until(self._count_forwarded_packets, "a moved flow")

    def upgrade_routing(self):
        fleet, router = self._fleet, self._fleet.router
        self._wait_for_feeds()
        self._released_routing.stop_router()
        for node in fleet.nodes:
            fleet.reload_bird(EXAMPLE_DIRECTORY / "node-bird.conf", node.directory)
        configure_router(router.namespace)
        fleet.reload_bird(EXAMPLE_DIRECTORY / "router-bird.conf", fleet.directory)
        router.wait_for_sessions(len(fleet.nodes))
        router.wait_for_server_count(len(fleet.servers))
        self._players.send_signal(signal.SIGUSR2)
        router.namespace.run_ip("nexthop flush dev servers")
        wait_until(self._count_forwarded_packets, "a moved flow")
        fleet.install_inventory(CURRENT_VERSION)
        self.restart_watch()

    def roll_back_routing(self):
        """The saved buckets return the older sessions to their servers. The newer ones end by themselves."""
        routing = self._released_routing
        routing.start_router()
        routing.wait_for_groups()
        routing.install_node_files()
        routing.wait_for_groups()
        time.sleep(FAULT_DURATION_S)
        self._players.send_signal(signal.SIGUSR2)

    def remove_peers(self):
        def is_missing(server, observer):
            peers = observer.fetch_status()["directory"]["peers"]
            return peers[f"{server.host.addresses[0]}:{PEER_PORT}"]["state"] != "current"

        def has_forwarding_ended():
            old_count = self._count_forwarded_packets()
            time.sleep(2 * MESSAGE_INTERVAL_S + FAULT_DURATION_S)  # longer than any session stays idle
            return self._count_forwarded_packets() == old_count

        fleet = self._fleet
        wait_until(has_forwarding_ended, "the end of the moved sessions")
        fleet.options = {"filter": {}, "server": {}}
        for node in fleet.nodes:
            fleet.write_config(node)
        for index, server in enumerate(fleet.servers):
            self.restart_daemon(server)
            wait_until(lambda: all(is_missing(server, other) for other in fleet.servers[index + 1:]),
                       "its absence")
            time.sleep(FAULT_DURATION_S)  # for the completions that have asked it
        self._released_routing.start_watchers()

    def upgrade_node(self, node):
        self._fleet.install_package(node.name, CURRENT_VERSION)
        self.restart_daemon(node)

    def upgrade_operator(self):
        self._fleet.install_package(OPERATOR, CURRENT_VERSION)
        self.restart_watch()

    def restart_watch(self):
        self._fleet.launcher.stop_process(self._watch)
        self.start_watch()

    def detach_nodes(self):
        fleet = self._fleet
        fleet.launcher.stop_process(self._watch)
        fleet.launcher.stop_process(fleet.filter.daemon)
        fleet.run_on_node(fleet.filter, "syntick", "filter", "detach", "--interface", NODE_INTERFACE)
        commands = [server.start_process("detach", *fleet.make_command(
            server.name, "syntick", "server", "detach", "--interface", NODE_INTERFACE,
            "--drain-time-s", DETACH_TIME_S)) for server in fleet.servers]
        for process in (*commands, *(server.daemon for server in fleet.servers)):
            fleet.launcher.wait_for_exit(process)
        # A router whose configuration is restored from a backup has no block for the filter.
        for path in fleet.directory.glob("blocked-filter-*"):
            path.unlink()

    def shut_down_server(self, server, keeps_keyring):
        """A keyring under /run does not outlast a reboot."""
        fleet = self._fleet
        for process in (server.application, server.daemon):
            fleet.launcher.kill_process(process)
        fleet.launcher.stop_process(server.bird)
        fleet.run_on_node(server, "syntick", "server", "detach", "--force", "--interface", NODE_INTERFACE)
        fleet.run_on_node(server, *DROP_REPLAY_MEMORY)
        fleet.run_on_node(server, "nft", "flush ruleset")
        if not keeps_keyring:
            fleet.get_keyring_path(server).unlink()

    def rotate_without_node(self, node):
        for step in STEPS[:2]:
            self._fleet.run_command("keys", step, "--exclude", node.name)

    def boot_server(self, server):
        """Its application listens before its daemon runs, and its sshd starts last."""
        fleet = self._fleet
        with fleet.cut_ssh(server):
            fleet.start_bird(server)
            fleet.start_application(server)
            time.sleep(2 * FAULT_DURATION_S)
            fleet.start_daemon(server)
            wait_until(server.fetch_status, "the daemon answers")
            time.sleep(FAULT_DURATION_S)
        # `watch` may retire the old key during the wait, and that step reaches all nodes together.
        expected_generation = self._read_master()["generation"]
        wait_until(lambda: self._is_announcing(server), "the announcement")
        generation = server.fetch_status()["keyring"]["generation"]
        fleet.router.wait_for_server_count(len(fleet.servers))
        return {"has_current_keyring": generation >= expected_generation}

    def reboot_filter(self, node):
        """`watch` delivers its keyring."""
        fleet = self._fleet
        fleet.run_on_node(node, "syntick", "filter", "withdraw", "--config", node.config_path)
        self._is_inserted = False
        fleet.router.wait_for_filter_route(is_expected=False)
        for process in (node.daemon, node.bird):
            fleet.launcher.stop_process(process)
        fleet.run_on_node(node, "syntick", "filter", "detach", "--interface", NODE_INTERFACE)
        fleet.get_keyring_path(node).unlink()
        fleet.start_bird(node)
        self.start_daemon(node)
        wait_until(lambda: fleet.router.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")

    def take_steps(self, steps):
        for step in steps:
            self._fleet.run_command("keys", step)

    def take_step_with_dead_filter(self, node, step):
        """The process dies after the check that precedes the step, and before the step reaches it."""
        fleet = self._fleet
        deliveries = "".join(f"; ssh -o Option {other.name} install-keyring < $SYNTICK_KEYRING"
                             for other in fleet.nodes)
        result = fleet.run_command("keys", step, "--timeout", 2, "--publish-command",
                                   f"kill -KILL {node.daemon.pid}{deliveries}", expected_code=1)
        fleet.launcher.wait_for_exit(node.daemon, -signal.SIGKILL)
        refusal = fleet.run_command("keys", "rotate", "--exclude", node.name, expected_code=1).stderr
        restart_unix_time_s = time.time()
        self.start_daemon(node)
        fleet.run_command("keys", step)
        return {"step": step, "output": result.stdout, "refusal": refusal,
                "restart_unix_time_s": restart_unix_time_s,
                "expiry_unix_time_ms": self._read_master()["key"][0].get("expiry_unix_time_ms")}

    def replace_keys_with_dead_filter(self, node):
        fleet = self._fleet
        fleet.launcher.kill_process(node.daemon)
        old_generation = self._read_master()["generation"]
        with self._record.add_entry("key_mismatch", node=node.name):
            rotation = fleet.start_command("rotation", "keys", "rotate", "--emergency", "--timeout", 2)
            wait_until(lambda: all(server.fetch_status()["keyring"]["generation"] > old_generation
                                   for server in fleet.servers), "the servers have the new key")
            fleet.router.wait_for_filter_route(is_expected=False)
        fleet.launcher.wait_for_exit(rotation, expected_status=1)
        route_count = fleet.router.count_filter_routes()
        self.start_daemon(node)
        fleet.router.wait_for_filter_route(is_expected=True)
        return {"route_count_after_command": route_count}

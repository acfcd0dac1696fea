"""The procedures of docs/deployment.md and docs/runbook.md, step by step, under a flood.

An entry "rehash" covers a step that, as the manual says, moves flows to other servers.
"""

import collections
import contextlib
import json
import runpy
import signal
import time
import tomllib

from harness.waiting import wait_until
from linux.fleet import SERVICE_ROUTE
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES

from audit.bgp_fleet import CLIENT_ADDRESSES, CURRENT_VERSION, ROUTER, VALIDITY_S
from audit.fleet_operator import FAULT_DURATION_S, Operator
from support.fleet import STEPS
from support.kernel_host import DROP_REPLAY_MEMORY

DETACH_TIME_S = 3
# Longer than `watch` needs to eject a faulty filter, and shorter than the filter's key lease.
FILTER_OUTAGE_S = VALIDITY_S / 4


class Procedures(Operator):
    def run_rollout(self):
        fleet = self._fleet
        for index, (family, address) in enumerate(zip(("ipv4", "ipv6"), SERVICE_ADDRESSES)):
            for name, value in [("conf.all.forwarding", 1), ("fib_multipath_hash_fields", 0x13),
                                ("fib_multipath_hash_policy", 3)]:
                fleet.network.router.set_sysctl(f"net.{family}.{name}", value)
            nexthops = " ".join(f"nexthop via {server.host.addresses[index]}" for server in fleet.servers)
            fleet.network.router.run_ip(f"route add {address} {nexthops}")
        for server in fleet.servers:
            wait_until(lambda: server.host.namespace.run_command("ss", "-Hltn", "sport = :81"), "a listener")
        with self._apply_load("steady"):
            self._apply_operation(fleet.start_syntick, fleet.servers)
            for server in fleet.servers:
                self._apply_operation(fleet.start_route_watcher, server)
            self._apply_operation(self.switch_router)
            fleet.write_config(fleet.filter)
            self._apply_operation(self.start_daemon, fleet.filter)
            for operation in (self.start_watch, self.read_status, self.insert_filter, self.read_status,
                              self.remove_filter):
                self._apply_operation(operation)

    def run_upgrade_and_rollback(self, released_version):
        fleet = self._fleet
        with self._start_protected_fleet():
            self._replace_nodes_routing(CURRENT_VERSION)
            self._apply_operation(self.remove_filter)
            self._apply_operation(self.replace_router_files, CURRENT_VERSION)
            self._apply_operation(self.insert_filter)
            for server in fleet.servers:
                self._apply_operation(self.upgrade_node, server)
            self._apply_operation(self.upgrade_node, fleet.filter)
            self._apply_operation(time.sleep, FILTER_OUTAGE_S)
            self._apply_operation(self.read_status)
            self._apply_operation(self.upgrade_operator)
            self._apply_operation(time.sleep, FILTER_OUTAGE_S)
            self._apply_operation(self.read_status)

            self._apply_operation(self.remove_filter)
            self._apply_operation(self.detach_nodes)
            self._apply_operation(self.replace_router_files, released_version)
            self._replace_nodes_routing(released_version)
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
            self._apply_operation(self.rebalance_servers)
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

    def _replace_nodes_routing(self, version):
        for node in self._fleet.nodes:
            self._apply_operation(self.replace_node_routing, node, version)

    def _count_buckets(self):
        entries = json.loads(self._fleet.network.router.run_command("ip", "-json", "nexthop", "bucket"))
        return list(collections.Counter(entry["bucket"]["nhid"] for entry in entries).values())

    def _is_announcing(self, node):
        return "blackhole" in node.host.namespace.run_command("ip", "route", "show", "table", "all")

    def _read_master(self):
        return tomllib.loads(self._fleet.master_path.read_text())

    def read_status(self):
        return {"output": self._fleet.run_command("status").stdout}

    def switch_router(self):
        fleet, router = self._fleet, self._fleet.router
        wait_until(lambda: router.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")
        with self._record.add_entry("rehash") as entry:
            router.configure_host()
            router.start_group_synchronizer()
            router.wait_for_group_size(len(fleet.servers))
        entry.bucket_counts = self._count_buckets()

    def replace_router_files(self, version):
        fleet = self._fleet
        fleet.install_router_files(version)
        fleet.launcher.kill_process(fleet.router.group_synchronizer)
        fleet.router.start_group_synchronizer()
        wait_until(lambda: fleet.router.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")

    def replace_node_routing(self, node, version):
        fleet = self._fleet
        fleet.install_node_routing(node, version)
        if node is not fleet.filter:
            fleet.launcher.kill_process(node.route_watcher)
            fleet.start_route_watcher(node)

    def upgrade_node(self, node):
        self._fleet.install_package(node.name, CURRENT_VERSION)
        self.restart_daemon(node)

    def upgrade_operator(self):
        self._fleet.install_operator_files(CURRENT_VERSION)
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
        for process in (server.route_watcher, server.application, server.daemon):
            fleet.launcher.kill_process(process)
        fleet.launcher.stop_process(server.bird)
        fleet.run_on_node(server, "syntick", "server", "detach", "--force", "--interface", NODE_INTERFACE)
        fleet.run_on_node(server, *DROP_REPLAY_MEMORY)
        fleet.run_on_node(server, "nft", "flush ruleset")
        with server.host.namespace.enter():  # a reboot clears /run
            runpy.run_path(SERVICE_ROUTE)["set_flag"]("draining", False)
        if not keeps_keyring:
            fleet.get_keyring_path(server).unlink()

    def rotate_without_node(self, node):
        for step in STEPS[:2]:
            self._fleet.run_command("keys", step, "--exclude", node.name)

    def boot_server(self, server):
        """Its application listens before its daemon runs, and its sshd starts last."""
        fleet = self._fleet
        # A lookup marks its bucket as busy, as a full-size load does all of them.
        fleet.network.router.run_ip(*(
            f"route get {SERVICE_ADDRESSES[0]} from {CLIENT_ADDRESSES[0]} iif filters "
            f"ipproto tcp sport {port}" for port in range(1, 25_000)))
        with fleet.cut_ssh(server):
            fleet.start_bird(server)
            fleet.start_application(server)
            fleet.start_route_watcher(server)
            time.sleep(2 * FAULT_DURATION_S)
            fleet.start_daemon(server)
            wait_until(server.fetch_status, "the daemon answers")
            time.sleep(FAULT_DURATION_S)
        # `watch` may retire the old key during the wait, and that step reaches all nodes together.
        expected_generation = self._read_master()["generation"]
        wait_until(lambda: self._is_announcing(server), "the announcement")
        generation = server.fetch_status()["keyring"]["generation"]
        fleet.router.wait_for_group_size(len(fleet.servers))
        return {"has_current_keyring": generation >= expected_generation}

    def rebalance_servers(self):
        fleet = self._fleet
        old_status = self.read_status()
        with self._record.add_entry("rehash") as entry:
            fleet.network.router.run_command(*fleet.make_command(
                ROUTER, "sync-server-groups", fleet.router.control_socket, "--rebalance"))
        entry.bucket_counts = self._count_buckets()
        return old_status

    def reboot_filter(self, node):
        """`watch` delivers its keyring."""
        fleet = self._fleet
        fleet.run_on_node(node, "service-route", "withdraw")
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

"""Faults of every process and link of a BgpFleet, and the runbook's responses."""

import contextlib
import random
import signal
import time

from linux.network import SERVICES

from audit.application import PORTS
from audit.bgp_fleet import ADDED_SERVICES, VALIDITY_S
from audit.fleet_operator import FAULT_DURATION_S, SETTLE_TIME_S, Operator
from audit.players import BANNED_ADDRESSES

CRASH_COUNT = 6
MAX_CRASH_INTERVAL_S = 0.8
# At a server's share of the attempts, this fills the listener's backlog twice.
STALL_DURATION_S = 4
BAN_DURATION_S = 4
CLOCK_ERROR_S = 60
EMERGENCY_TIMEOUT_S = 2


class Operations(Operator):
    def run_audit(self, flood_shape):
        fleet = self._fleet
        fleet.start_services()
        with self._apply_load(flood_shape):
            if fleet.has_syntick:
                self.start_watch()
                self._apply_host_operations()
                self._apply_syntick_operations()
            self._apply_host_operations()
            if fleet.has_syntick:
                self._apply_operation(self.protect_both_ports)
                self._apply_operation(self.drain_server, fleet.servers[2])
                self._apply_operation(self.remove_filter)

    def _apply_syntick_operations(self):
        """Leaves the filter inserted."""
        fleet = self._fleet
        self._apply_process_faults(fleet.servers[0])
        self._apply_operation(self.end_lease, fleet.servers[1])
        self._apply_operation(self.insert_filter)
        rotation = fleet.start_command("rotation", "keys", "rotate")
        self._apply_process_faults(fleet.servers[1])
        self._apply_process_faults(fleet.filter)
        self._apply_operation(self.cut_filter_link, self._set_filter_link_down)
        self._apply_operation(self.cut_filter_link, fleet.network.set_filter_link_loss)
        self._apply_operation(self.reload_services)
        self._apply_operation(self.finish_rotation, rotation)
        self._apply_operation(self.skew_filter_clock)
        self._apply_operation(self.rotate_in_emergency)
        self._apply_operation(self.rotate_in_emergency, fleet.filter)
        self._apply_operation(self.rotate_in_emergency, fleet.servers[0])

    def _apply_process_faults(self, node):
        for apply_fault in (self.pause_daemon, self.kill_daemon, self.crash_daemon_repeatedly,
                            self.restart_daemon):
            self._apply_operation(apply_fault, node)

    def _apply_host_operations(self):
        self._apply_operation(self.cut_server_link, self._fleet.servers[1])
        self._apply_operation(self.stall_application, self._fleet.servers[0])
        self._apply_operation(self.ban_new_connections)
        self._apply_operation(self.ban_syns)

    def _set_filter_link_down(self, is_down):
        host = self._fleet.filter.host
        self._fleet.network.set_filter_carrier(not is_down)
        if not is_down:  # Linux has deleted the link's routes
            host.namespace.run_ip(*(f"route replace default via {gateway}" for gateway in host.gateways))

    def _list_ready_nodes(self):
        return [node.name for node in self._fleet.nodes if node.fetch_status().get("ready")]

    def _reload_services(self, nodes, services, expected_code=0):
        for node in nodes:
            self._fleet.write_config(node, service=services)
            self._fleet.run_on_node(node, "syntick", "reload", node.daemon.pid, expected_code=expected_code)
        time.sleep(SETTLE_TIME_S)

    @contextlib.contextmanager
    def _add_ban(self, condition):
        rules = "".join(f"{family} saddr {address} {condition} drop;"
                        for family, address in zip(("ip", "ip6"), BANNED_ADDRESSES))
        for server in self._fleet.servers:
            server.host.namespace.run_command(
                "nft", f"table inet ban {{ chain input {{ type filter hook input priority 1; {rules} }}; }}")
        with self._record.add_entry("ban", condition=condition):
            time.sleep(BAN_DURATION_S)
            yield
        for server in self._fleet.servers:
            server.host.namespace.run_command("nft", "delete table inet ban")

    def crash_daemon_repeatedly(self, node):
        """The kills hit different steps of the start."""
        for _ in range(CRASH_COUNT):
            self._fleet.launcher.check_processes()
            self._fleet.launcher.kill_process(node.daemon)
            self._fleet.start_daemon(node)
            time.sleep(random.uniform(0, MAX_CRASH_INTERVAL_S))
        node.wait_until_ready()

    def end_lease(self, server):
        """The lease lasts VALIDITY_S. The next rotation resumes from the staged key."""
        self._fleet.launcher.wait_for_exit(self._fleet.start_command("stage", "keys", "stage"))
        self._fleet.launcher.kill_process(server.daemon)
        time.sleep(VALIDITY_S + 0.5)
        with self._record.add_entry("expired_lease", node=server.name):
            time.sleep(FAULT_DURATION_S)
        self.start_daemon(server)

    def finish_rotation(self, rotation):
        self._fleet.launcher.wait_for_exit(rotation)

    def cut_filter_link(self, set_cut):
        set_cut(True)
        time.sleep(FAULT_DURATION_S)
        set_cut(False)
        self._fleet.router.wait_for_filter_route(is_expected=True)

    def cut_server_link(self, server):
        port = f"port{server.name[-1]}"
        self._fleet.network.router.run_command("tc", "qdisc", "add", "dev", port, "root", "pfifo", "limit", 0)
        time.sleep(FAULT_DURATION_S)
        self._fleet.network.router.run_command("tc", "qdisc", "delete", "dev", port, "root")

    def reload_services(self):
        """Add a port and remove it, in the documented order, and then reload an invalid file."""
        fleet = self._fleet
        self._reload_services(fleet.servers, SERVICES + ADDED_SERVICES)
        fleet.run_command("status", "--service", ADDED_SERVICES[0])
        self._reload_services([fleet.filter], SERVICES + ADDED_SERVICES)
        self._reload_services([fleet.filter], SERVICES)
        self._reload_services(fleet.servers, SERVICES)
        self._reload_services(fleet.nodes, ["invalid"], expected_code=1)
        for node in fleet.nodes:
            fleet.write_config(node)

    def protect_both_ports(self):
        self._reload_services(self._fleet.servers, SERVICES + ADDED_SERVICES)

    def skew_filter_clock(self):
        """`watch` ejects the filter and is killed. Its successor restores the filter."""
        fleet = self._fleet
        with self._record.add_entry("harmful_filter"):
            fleet.filter_clock.set_offset(CLOCK_ERROR_S)
            fleet.router.wait_for_filter_route(is_expected=False)
        time.sleep(SETTLE_TIME_S)
        fleet.launcher.kill_process(self._watch)
        fleet.filter_clock.set_offset(0)
        time.sleep(FAULT_DURATION_S)
        route_count = fleet.router.count_filter_routes()
        self.start_watch()
        fleet.router.wait_for_filter_route(is_expected=True)
        return {"route_count_without_watch": route_count}

    def rotate_in_emergency(self, cut_node=None):
        fleet = self._fleet
        with self._record.add_entry("key_mismatch", node=cut_node and cut_node.name):
            with fleet.cut_management(cut_node) if cut_node else contextlib.nullcontext():
                result = fleet.run_command("keys", "rotate", "--emergency", "--timeout", EMERGENCY_TIMEOUT_S,
                                           expected_code=None)
                route_count = fleet.router.count_filter_routes()
            if cut_node:
                fleet.run_command("keys", "rotate")
        fleet.router.wait_for_filter_route(is_expected=True)
        return {"exit_code": result.returncode, "output": result.stdout + result.stderr,
                "route_count_after_command": route_count}

    def stall_application(self, server):
        with self._record.add_entry("stall", node=server.name) as entry:
            server.application.send_signal(signal.SIGSTOP)
            time.sleep(STALL_DURATION_S)
            listeners = server.host.namespace.run_command("ss", "-Hltn", f"sport = :{PORTS[0]}")
            entry.accept_queue_length = int(listeners.split()[1])
            server.application.send_signal(signal.SIGCONT)
        time.sleep(FAULT_DURATION_S)

    def ban_new_connections(self):
        with self._add_ban("ct state new"):
            return {"ready_nodes": self._list_ready_nodes()}

    def ban_syns(self):
        with self._add_ban("tcp flags & (syn | ack) == syn"):
            return {"ready_nodes": self._list_ready_nodes()}

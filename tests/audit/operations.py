"""Applies faults and the runbook's procedures to a BgpFleet, one at a time, while players fill a Record."""

import contextlib
import json
import random
import signal
import time

from linux.fleet import SERVICE_ROUTE
from linux.network import SERVICE_ADDRESSES, SERVICES

from audit.application import PORTS
from audit.bgp_fleet import PYTHON_MODULE
from audit.players import BANNED_ADDRESSES

FAULT_DURATION_S = 1.5
SETTLE_TIME_S = 1
CRASH_COUNT = 6
MAX_CRASH_INTERVAL_S = 0.8
# At a server's share of the attempts, this fills the listener's backlog twice.
STALL_DURATION_S = 4
BAN_DURATION_S = 4
KEY_LEASE_S = 3
CLOCK_ERROR_S = 60
EMERGENCY_TIMEOUT_S = 2
ADDED_SERVICES = (f"{SERVICE_ADDRESSES[0]}:{PORTS[1]}", f"[{SERVICE_ADDRESSES[1]}]:{PORTS[1]}")


class Operations:
    """Each entry "operation" has the name of its method, and the fields that this returns."""

    def __init__(self, fleet, record):
        self._fleet = fleet
        self._record = record
        self._is_inserted = False

    def run_audit(self, flood_shape):
        """`flood_shape` is "steady", "pulsed" or None."""
        fleet, record = self._fleet, self._record
        players_path = fleet.directory / "players.jsonl"
        with record.add_entry("generators", flood_share=1) as generators:
            flood = flood_shape and fleet.start_flood(flood_shape == "pulsed")
            self._players = fleet.launcher.start_process("players", fleet.network.clients.namespace,
                                                         *PYTHON_MODULE, "audit.players", players_path,
                                                         record.start_time)
            self._apply_operation(time.sleep, 2)
            if fleet.has_syntick:
                self._apply_syntick_operations()
            self._apply_host_operations()
            self._apply_operation(self.ban_syns)
            self._apply_operation(self.drain_server, fleet.servers[2])
            self._apply_operation(time.sleep, 2)
            if flood:
                report = flood.request_report()
                generators.flood_share = report["packets_sent"] / report["packets_scheduled"]
            fleet.launcher.stop_process(self._players)
        record.read_file(players_path)
        with record.add_entry("deliveries", request_ids=[]) as entry:
            for server in fleet.servers:
                log_path = fleet.launcher.get_log_path(f"{server.name}-application")
                entry.request_ids += log_path.read_text().split()
        fleet.launcher.check_processes()

    def _apply_syntick_operations(self):
        fleet = self._fleet
        self._apply_process_faults(fleet.servers[0])
        self._apply_operation(self.end_lease, fleet.servers[1])
        self._apply_operation(self.insert_filter)
        rotation = fleet.start_command("rotation", "keys", "rotate")
        self._apply_process_faults(fleet.servers[1])
        self._apply_process_faults(fleet.filter)
        self._apply_operation(self.cut_filter_link,
                              lambda is_cut: fleet.network.set_filter_carrier(not is_cut))
        self._apply_operation(self.cut_filter_link, fleet.network.set_filter_link_loss)
        self._watch = fleet.start_command("watch", "watch", "--json")
        self._apply_operation(self.reload_services)
        self._apply_host_operations()
        self._apply_operation(self.finish_rotation, rotation)
        self._apply_operation(self.skew_filter_clock)
        self._apply_operation(self.rotate_in_emergency)
        self._apply_operation(self.rotate_in_emergency, fleet.filter)
        self._apply_operation(self.rotate_in_emergency, fleet.servers[0])
        self._apply_operation(self.remove_filter)

    def _apply_process_faults(self, node):
        for apply_fault in (self.pause_daemon, self.kill_daemon, self.crash_daemon_repeatedly,
                            self.restart_daemon):
            self._apply_operation(apply_fault, node)

    def _apply_host_operations(self):
        self._apply_operation(self.cut_server_link, self._fleet.servers[1])
        self._apply_operation(self.stall_application, self._fleet.servers[0])
        self._apply_operation(self.ban_new_connections)

    def _apply_operation(self, operation, *arguments):
        fleet = self._fleet
        node = getattr(arguments[0], "name", None) if arguments else None
        drop_count, bfd_failure_count = self._count_link_drops(), fleet.router.count_bfd_failures()
        with self._record.add_entry("operation", name=operation.__name__, node=node,
                                    is_inserted=self._is_inserted) as entry:
            vars(entry).update(operation(*arguments) or {})
            time.sleep(SETTLE_TIME_S)
            entry.drop_count = self._count_link_drops() - drop_count
            entry.bfd_failure_count = fleet.router.count_bfd_failures() - bfd_failure_count
            entry.has_filter_route = fleet.router.count_filter_routes() > 0
            entry.ejections = self._take_ejections()

    def _count_link_drops(self):
        """Return the frames that found a veth's ring full, in either direction."""
        links = json.loads(self._fleet.network.router.run_command("ip", "-json", "-statistics", "link"))
        return sum(link["stats64"][direction]["dropped"] for link in links for direction in ("rx", "tx")
                   if link["ifname"] != "flood")

    def _take_ejections(self):
        """Return the reasons of those that `watch` has logged since the last call."""
        log_path = self._fleet.launcher.get_log_path("watch")
        lines = log_path.read_text().split("\n")[:-1] if log_path.exists() else []
        events = [json.loads(line) for line in lines if line.startswith("{")]
        old_count = sum(len(entry.ejections) for entry in self._record.select_entries("operation"))
        return [event["reason"] for event in events if event["event"] == "ejected"][old_count:]

    def _list_ready_nodes(self):
        return [node.name for node in self._fleet.nodes if node.fetch_status().get("ready")]

    def _start_daemon(self, node):
        self._fleet.start_daemon(node)
        node.wait_until_ready()

    def _reload_services(self, nodes, services):
        for node in nodes:
            self._fleet.write_config(node, service=services)
            node.daemon.send_signal(signal.SIGHUP)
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

    def pause_daemon(self, node):
        node.daemon.send_signal(signal.SIGSTOP)
        time.sleep(FAULT_DURATION_S)
        node.daemon.send_signal(signal.SIGCONT)

    def kill_daemon(self, node):
        self._fleet.launcher.kill_process(node.daemon)
        time.sleep(FAULT_DURATION_S)
        self._start_daemon(node)

    def crash_daemon_repeatedly(self, node):
        """The kills hit different steps of the start."""
        for _ in range(CRASH_COUNT):
            self._fleet.launcher.check_processes()
            self._fleet.launcher.kill_process(node.daemon)
            self._fleet.start_daemon(node)
            time.sleep(random.uniform(0, MAX_CRASH_INTERVAL_S))
        node.wait_until_ready()

    def restart_daemon(self, node):
        self._fleet.launcher.stop_process(node.daemon)
        self._start_daemon(node)

    def end_lease(self, server):
        self._fleet.write_config(server, key_lease_s=KEY_LEASE_S)
        self.restart_daemon(server)
        self._fleet.write_config(server)
        self._fleet.launcher.kill_process(server.daemon)
        time.sleep(KEY_LEASE_S + 0.5)
        with self._record.add_entry("expired_lease", node=server.name):
            time.sleep(FAULT_DURATION_S)
        self._start_daemon(server)

    def insert_filter(self):
        self._fleet.run_command("insert")
        self._is_inserted = True

    def remove_filter(self):
        """`watch` is running, and must not restore the filter."""
        self._fleet.run_command("remove")
        self._is_inserted = False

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
        self._reload_services(fleet.nodes, ["invalid"])
        for node in fleet.nodes:
            fleet.write_config(node)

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
        self._watch = fleet.start_command("watch", "watch", "--json")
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
        """A cookie would bypass this rule."""
        with self._add_ban("tcp flags & (syn | ack) == syn"):
            fields = {"ready_nodes": self._list_ready_nodes()}
            if self._fleet.has_syntick:
                fields["insert_exit_code"] = self._fleet.run_command("insert", expected_code=None).returncode
        for node in self._fleet.nodes:
            node.wait_until_ready()
        return fields

    def drain_server(self, server):
        fleet = self._fleet
        # A drain also waits for the flood's half-open sockets, which last for 63 s by default.
        server.host.namespace.set_sysctl("net.ipv4.tcp_synack_retries", 1)
        drain = server.start_process("drain", SERVICE_ROUTE, "drain")
        time.sleep(2 * FAULT_DURATION_S)
        group_sizes = fleet.router.get_group_sizes()
        self._players.send_signal(signal.SIGUSR1)
        fleet.launcher.wait_for_exit(drain)
        fleet.router.wait_for_group_size(len(fleet.servers) - 1)
        return {"group_sizes_with_sessions": group_sizes}

"""Applies operations to a BgpFleet, one at a time, while players fill a Record."""

import contextlib
import json
import signal
import time

from harness.waiting import TIMEOUT_S

FAULT_DURATION_S = 1.5
SETTLE_TIME_S = 1
# A drain also waits for the flood's half-open sockets, which last for 63 s.
DRAIN_TIMEOUT_S = 63 + TIMEOUT_S


class Operator:
    """Each entry "operation" has the name of its method, and the fields that this returns."""

    def __init__(self, fleet, record):
        self._fleet = fleet
        self._record = record
        self._is_inserted = False

    @contextlib.contextmanager
    def _apply_load(self, flood_shape):
        """`flood_shape` is "steady", "pulsed" or None."""
        fleet, record = self._fleet, self._record
        players_path = fleet.directory / "players.jsonl"
        with record.add_entry("generators", flood_share=1) as generators:
            flood = flood_shape and fleet.start_flood(flood_shape == "pulsed")
            self._players = fleet.start_module("players", fleet.network.clients.namespace, "audit.players",
                                               players_path, record.start_time)
            self._apply_operation(time.sleep, 2)
            yield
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

    def _apply_operation(self, operation, *arguments):
        node = getattr(arguments[0], "name", None) if arguments else None
        old_counts = self._read_counts()
        with self._record.add_entry("operation", name=operation.__name__, node=node,
                                    is_inserted=self._is_inserted) as entry:
            vars(entry).update(operation(*arguments) or {})
            time.sleep(SETTLE_TIME_S)
            for name, count in self._read_counts().items():
                setattr(entry, name, count - old_counts[name])
            entry.has_expected_route = (self._fleet.router.count_filter_routes() > 0) == self._is_inserted
            entry.ejections = self._take_ejections()

    def _read_counts(self):
        fleet = self._fleet
        links = json.loads(fleet.network.router.run_command("ip", "-json", "-statistics", "link"))
        return {
            # The frames that found a veth's ring full, in either direction.
            "drop_count": sum(link["stats64"][direction]["dropped"] for link in links
                              for direction in ("rx", "tx") if link["ifname"] != "flood"),
            "bfd_failure_count": fleet.router.count_bfd_failures(),
            "unfiltered_syn_count": fleet.count_forged_syns_to_servers(),
        }

    def _take_ejections(self):
        """Return the reasons of those that `watch` has logged since the last call."""
        log_path = self._fleet.launcher.get_log_path("watch")
        lines = log_path.read_text().split("\n")[:-1] if log_path.exists() else []
        events = [json.loads(line) for line in lines if line.startswith("{")]
        old_count = sum(len(entry.ejections) for entry in self._record.select_entries("operation"))
        return [event["reason"] for event in events if event["event"] == "ejected"][old_count:]

    def start_watch(self):
        self._watch = self._fleet.start_command("watch", "watch", "--json")

    def start_daemon(self, node):
        self._fleet.start_daemon(node)
        node.wait_until_ready()

    def pause_daemon(self, node, duration_s=FAULT_DURATION_S):
        node.daemon.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        node.daemon.send_signal(signal.SIGCONT)

    def kill_daemon(self, node, duration_s=FAULT_DURATION_S):
        self._fleet.launcher.kill_process(node.daemon)
        time.sleep(duration_s)
        self.start_daemon(node)

    def restart_daemon(self, node):
        self._fleet.launcher.stop_process(node.daemon)
        self.start_daemon(node)

    def insert_filter(self):
        result = self._fleet.run_command("insert", expected_code=None)
        assert result.returncode == 0, " ".join((result.stdout + result.stderr).splitlines())
        self._is_inserted = True
        return {"output": result.stdout}

    def remove_filter(self):
        """`watch` is running, and must not restore the filter."""
        self._fleet.run_command("remove")
        self._is_inserted = False

    def drain_server(self, server):
        fleet = self._fleet
        drain = server.start_process("drain", *fleet.make_command(server.name, "syntick", "server", "drain"))
        time.sleep(2 * FAULT_DURATION_S)
        status = fleet.run_command("status", expected_code=None).stdout
        server_counts = fleet.router.count_servers()
        self._players.send_signal(signal.SIGUSR1)
        fleet.launcher.wait_for_exit(drain, timeout_s=DRAIN_TIMEOUT_S)
        return {"server_counts_with_sessions": server_counts, "status": status}

"""A Fleet behind the lab's router, with players, and with route commands that keep their states in files."""

import contextlib
import json
import time

from support.background import repeat_in_background
from support.lab_programs import LabProgram, Router
from support.processes import SYNTICK, NodeLauncher
from support.watch import WatchProcess

SESSION_COUNT = 200


class RoutedFleet(contextlib.ExitStack):
    """Each route command appends a line to a file, from which a thread drives the router."""

    def __init__(self, fleet, directory, has_router_state=False):
        super().__init__()
        self._fleet = fleet
        self._directory = directory
        self._command_path = directory / "route-commands"
        self._command_path.touch()
        self._router = self.enter_context(Router())
        for role in ("filter", "server"):
            self._router.run_command(f"set_{role}s", endpoints=[
                node.tunnel for name, node in fleet.nodes.items() if name.startswith(role)])

        def make_command(action, state, condition="true"):
            return (f'(cd {directory}; for name in $SYNTICK_FILTERS; do {condition} || continue; '
                    f'echo {action} $name >> {self._command_path}; '
                    f'echo {state} > $name.$$; mv $name.$$ $name.route; done)')

        for name in fleet.nodes:
            (directory / f"{name}.route").write_text("absent" if name.startswith("filter") else "in_path")
        fleet.commands = {"insert_command": make_command("insert", "in_path"),
                          "remove_command": make_command("remove", "removed")}
        if has_router_state:
            fleet.commands |= {
                "eject_command": make_command("remove", "ejected", "grep -q in_path $name.route"),
                "restore_command": make_command("insert", "in_path", "grep -q ejected $name.route"),
                "route_status_command":
                    f"for name in $SYNTICK_FILTERS; do echo $name $(cat {directory}/$name.route); done"}
        fleet.write_inventory()
        self._applied_count = 0
        self.enter_context(repeat_in_background(self._apply_commands, 0.01))

    def get_commands(self):
        return self._command_path.read_text().splitlines()

    def start_watch(self, name="watch"):
        command = [SYNTICK, "watch", *self._fleet.get_flags()]
        return self.enter_context(WatchProcess(command, self._directory, name))

    def start_players(self):
        plan_path = self._directory / "players.json"
        plan_path.write_text(json.dumps({
            "duration_s": 600, "fleet": {"service_endpoints": NodeLauncher.SERVICES},
            "clients": {"arrival_rate": [[0, 200]], "rtt_ms": [[0, 1], [1, 20]]},
            "sessions": {"count": SESSION_COUNT, "request_rate": 400}}))
        self._clients = self.enter_context(
            LabProgram("clients", "--plan", plan_path, "--output", self._directory))
        self._router.run_command("set_clients", endpoints=self._clients.listening["workers"])
        self._clients.send_command("open_sessions", routers=[self._router.edge])
        self._clients.wait_for_event("ready")
        self._start_ns = time.monotonic_ns()
        self._clients.send_command("start", monotonic_ns=self._start_ns)

    def check_players(self):
        """Wait for a second in which attempts succeed and none fails, and check that no session has ended."""
        elapsed_s = (time.monotonic_ns() - self._start_ns) / 1e9
        while ((earlier := self._clients.wait_for_event("progress"))["time_s"] or 0) < elapsed_s:
            pass
        for _ in range(30):
            later = self._clients.wait_for_event("progress")
            assert (later["sessions_open"], later["sessions_failed"]) == (SESSION_COUNT, 0)
            if (later["attempts_succeeded"] > earlier["attempts_succeeded"]
                    and later["attempts_failed"] == earlier["attempts_failed"]):
                return
            earlier = later
        raise AssertionError(f"attempts still fail: {later}")

    def _apply_commands(self):
        filter_names = [name for name in self._fleet.nodes if name.startswith("filter")]
        for line in self.get_commands()[self._applied_count:]:
            action, *names = line.split()
            self._router.run_command(action, indexes=[filter_names.index(name) for name in names])
            self._applied_count += 1

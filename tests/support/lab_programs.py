"""Runs the lab's router and flood generator, which take JSON commands on stdin and print JSON events."""

import contextlib
import json
import queue
import subprocess
import threading
import time

from support.processes import SYNTICK_LAB, NodeLauncher
from support.waiting import TIMEOUT_S


class LabProgram(contextlib.AbstractContextManager):
    def __init__(self, *arguments):
        self.process = subprocess.Popen([SYNTICK_LAB, *map(str, arguments)], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, text=True)
        self.events = []  # all that read_event has passed
        self._lines = queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read_lines)
        self._reader.start()
        self.listening = self.read_event("listening")

    def __exit__(self, *exception):
        self.process.stdin.close()
        try:
            assert self.process.wait(TIMEOUT_S) == 0
        finally:
            self.process.kill()
            self._reader.join()
            self.process.stdout.close()

    def _read_lines(self):
        for line in self.process.stdout:
            self._lines.put(line)
        self._lines.put("")

    def send_command(self, name, **fields):
        print(json.dumps({"command": name, **fields}), file=self.process.stdin, flush=True)

    def read_event(self, *names):
        """The next event with one of `names`."""
        while True:
            line = self._lines.get(timeout=TIMEOUT_S)
            assert line, f"{self.process.args} exited before any of the events {names}"
            self.events.append(json.loads(line))
            if self.events[-1]["event"] in names:
                return self.events[-1]


class Router(LabProgram):
    def __init__(self, *arguments):
        super().__init__("router", *(f"--service={service}" for service in NodeLauncher.SERVICES), *arguments)
        self.edge = self.listening["edges"][0]

    def run_command(self, name, **fields):
        self.send_command(name, **fields)
        event = self.read_event("done", "error")
        assert event["event"] == "done", event

    def get_counters(self):
        self.send_command("stats")
        counters = self.read_event("stats")["counters"]
        self.read_event("done")
        return counters


class SynFlood(LabProgram):
    """Starts at once, and lasts `duration_s` or until the `with` statement ends."""

    def __init__(self, directory, tunnel, rate_pps, duration_s, *arguments):
        plan_path = directory / "flood-plan.json"
        plan_path.write_text(json.dumps({
            "duration_s": duration_s,
            "fleet": {"service_endpoints": NodeLauncher.SERVICES},
            "clients": {"ipv6_fraction": 0.1},
            "flood": [{"kind": "syn", "interval_s": [0, duration_s], "rate_pps": rate_pps}]}))
        super().__init__("flood", "--plan", plan_path, "--router", tunnel, *arguments)
        self.send_command("start", monotonic_ns=time.monotonic_ns())

"""Runs `syntick watch`, and reads its events."""

import signal

from harness.processes import Process
from support.fleet import parse_events
from support.waiting import TIMEOUT_S, wait_until


class WatchProcess:
    def __init__(self, command, directory, name="watch"):
        self._event_path, self._log_path = directory / f"{name}.jsonl", directory / f"{name}.log"
        self._log_path.write_text("")
        with self._event_path.open("w") as events:
            self.process = Process([*command, "--json"], self._log_path, stdout=events)
        self.wait_for_event("watching")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        assert self.process.stop(timeout_s=TIMEOUT_S) in (0, -signal.SIGKILL), self.read_log()

    def get_events(self, *names):
        complete_lines = self._event_path.read_text().rpartition("\n")[0]
        return [event for event in parse_events(complete_lines) if event["event"] in names]

    def wait_for_event(self, name, count=1):
        """Return the event number `count` of that name."""
        wait_until(lambda: len(self.get_events(name)) >= count, f"{name} event {count} in {self._log_path}")
        return self.get_events(name)[count - 1]

    def read_log(self):
        return self.process.read_log()

"""One-shot commands, and programs that take JSON commands on stdin and print JSON events."""

import json
import queue
import shlex
import subprocess
import threading
from collections.abc import Iterable
from pathlib import Path
from typing import IO, Any, Self

from harness.errors import LabError
from harness.waiting import TIMEOUT_S

Message = dict[str, Any]


def run_command(*command: object, expected_code: int | None = 0, timeout_s: float | None = TIMEOUT_S,
                **options: Any) -> subprocess.CompletedProcess[str]:
    """Raise LabError unless the exit code is `expected_code`, or that is None. `options` are for Popen."""
    words = [str(word) for word in command]
    result = subprocess.run(words, capture_output=True, text=True, timeout=timeout_s, **options)
    if expected_code not in (None, result.returncode):
        raise LabError(f"{shlex.join(words)} exited with {result.returncode}, expected {expected_code}: "
                       f"{result.stderr.strip()} {result.stdout[-1000:]}".strip())
    return result


def tie_to_parent(command: Iterable[object]) -> list[str]:
    """Return a command line whose process is killed when the thread that started it ends."""
    return ["setpriv", "--pdeathsig", "KILL", *map(str, command)]


def describe_exit(name: str, exit_code: int | None, log_path: Path) -> str:
    last_lines = log_path.read_text(errors="replace").strip().splitlines()[-2:]
    return f"{name} exited with status {exit_code} ({log_path}): {' '.join(last_lines)}"


def format_command(name: str, **fields: object) -> str:
    return json.dumps({"command": name, **fields}) + "\n"


class EventProcess:
    """A program that has printed its event `listening`. The end of a `with` block closes its stdin."""

    def __init__(self, command: Iterable[object], log: IO[bytes] | None = None,
                 timeout_s: float = TIMEOUT_S) -> None:
        self.process = subprocess.Popen([str(word) for word in command], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, stderr=log, text=True)
        self.events: list[Message] = []  # all that wait_for_event has read
        self._timeout_s = timeout_s
        self._lines = queue.SimpleQueue[str]()
        threading.Thread(target=self._read_lines, daemon=True).start()
        self.listening = self.wait_for_event("listening")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        assert self.process.stdin
        try:
            self.process.stdin.close()
            if self.process.wait(self._timeout_s) != 0 and exception_type is None:
                raise LabError(f"{self.process.args!r} exited with {self.process.returncode}")
        finally:
            self.process.kill()

    def send_command(self, name: str, **fields: object) -> None:
        print(format_command(name, **fields), end="", file=self.process.stdin, flush=True)

    def wait_for_event(self, *names: str) -> Message:
        """Return the next event with one of `names`."""
        while True:
            try:
                line = self._lines.get(timeout=self._timeout_s)
            except queue.Empty:
                self.process.kill()
                raise LabError(f"{self.process.args!r} printed no event for {self._timeout_s} s") from None
            if not line:
                raise LabError(f"{self.process.args!r} exited with code {self.process.wait()} "
                               f"before its {' or '.join(names)} event")
            self.events.append(json.loads(line))
            if self.events[-1]["event"] in names:
                return self.events[-1]

    def _read_lines(self) -> None:
        assert self.process.stdout
        with self.process.stdout:
            for line in self.process.stdout:
                self._lines.put(line)
        self._lines.put("")

"""One-shot commands, child processes, and programs that take JSON commands and print JSON events."""

import contextlib
import json
import queue
import shlex
import signal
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


class Process(subprocess.Popen[bytes]):
    """A child process. If the main thread starts it, it cannot outlive this one, even if this one is killed.

    Its output is appended to `log_path`. `options` are for Popen, and override that.
    """

    def __init__(self, command: Iterable[object], log_path: Path | None = None, **options: Any) -> None:
        self.log_path = log_path
        words = [str(word) for word in command]
        self.name = log_path.stem if log_path else shlex.join(words)
        # Linux sends the parent-death signal as soon as the starting thread ends.
        if threading.current_thread() is threading.main_thread():
            words[:0] = ["setpriv", "--pdeathsig", "KILL"]
        with contextlib.ExitStack() as stack:
            log = stack.enter_context(log_path.open("ab")) if log_path else None
            # A process group of its own keeps a terminal's SIGINT away from the child. A session of its own
            # would also be a scheduler autogroup, whose threads share one weight, whatever their niceness.
            options = dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0) | options
            super().__init__(words, **options)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path else ""

    def describe_exit(self) -> str:
        last_lines = self.read_log().strip().splitlines()[-2:]
        return (f"{self.name} exited with status {self.returncode}"
                + (f" ({self.log_path}): {' '.join(last_lines)}" if self.log_path else ""))

    def stop(self, signal_number: int = signal.SIGTERM, timeout_s: float = TIMEOUT_S) -> int:
        """Signal the process, even if it is paused, and return its exit status, which is -N for signal N."""
        if signal_number != signal.SIGKILL:
            # First, because SIGCONT would cancel the SIGSTOP with which LeakSanitizer attaches at the exit.
            self.send_signal(signal.SIGCONT)
        self.send_signal(signal_number)
        try:
            return self.wait(timeout_s)
        finally:
            self.kill()
            self.wait()


def format_command(name: str, **fields: object) -> str:
    return json.dumps({"command": name, **fields}) + "\n"


class EventProcess:
    """A program that has printed its event `listening`. The end of a `with` block closes its stdin."""

    def __init__(self, command: Iterable[object], log: IO[bytes] | None = None,
                 timeout_s: float = TIMEOUT_S) -> None:
        self.process = Process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self.events: list[Message] = []  # all that wait_for_event has read
        self._timeout_s = timeout_s
        self._lines = queue.SimpleQueue[bytes]()
        threading.Thread(target=self._read_lines, daemon=True).start()
        self.listening = self.wait_for_event("listening")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *exception: object) -> None:
        assert self.process.stdin
        try:
            self.process.stdin.close()
            if self.process.wait(self._timeout_s) != 0 and exception_type is None:
                raise LabError(self.process.describe_exit())
        finally:
            self.process.kill()

    def send_command(self, name: str, **fields: object) -> None:
        assert self.process.stdin
        self.process.stdin.write(format_command(name, **fields).encode())
        self.process.stdin.flush()

    def wait_for_event(self, *names: str) -> Message:
        """Return the next event with one of `names`."""
        while True:
            try:
                line = self._lines.get(timeout=self._timeout_s)
            except queue.Empty:
                self.process.kill()
                raise LabError(f"{self.process.name} printed no event for {self._timeout_s} s") from None
            if not line:
                raise LabError(f"{self.process.name} exited with code {self.process.wait()} "
                               f"before its {' or '.join(names)} event")
            self.events.append(json.loads(line))
            if self.events[-1]["event"] in names:
                return self.events[-1]

    def _read_lines(self) -> None:
        assert self.process.stdout
        with self.process.stdout:
            for line in self.process.stdout:
                self._lines.put(line)
        self._lines.put(b"")

"""A Launcher's processes for an asyncio program, which exchanges JSON lines with hundreds of them."""
import asyncio
import collections
import contextlib
import json
import os
import signal
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from harness import processes
from harness.errors import LabError
from harness.launcher import Launcher
from harness.processes import Message, format_command

START_TIMEOUT_S = 60
EXIT_TIMEOUT_S = 60
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def format_options(options: Mapping[str, object]) -> list[str]:
    """Command-line arguments. A list repeats its flag, and None omits it."""
    return [
        f"--{name}={item}"
        for name, value in options.items()
        for item in (value if isinstance(value, list) else [value])
        if item is not None
    ]


def read_cpu_clock(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # as clock_getcpuclockid(3)


class Process:
    """`role` groups processes in the report. Create them with Supervisor.start_process."""

    def __init__(self, role: str, child: processes.Process, reader: asyncio.StreamReader,
                 writer: asyncio.WriteTransport) -> None:
        self.name = child.name
        self.role = role
        self.pid = child.pid
        self.is_exit_expected = False
        self.is_paused = False
        self.handle_event: Callable[[Message], None] = lambda event: None
        self._child = child
        self._writer = writer
        self._cpu_seconds = 0.0
        self._events: dict[str, asyncio.Queue[Message]] = collections.defaultdict(asyncio.Queue)
        self.exit_task = asyncio.create_task(self._read_events(reader))

    def is_running(self) -> bool:
        return self._child.poll() is None

    def send_command(self, command: str, **fields: object) -> None:
        self._writer.write(format_command(command, **fields).encode())

    async def wait_for_event(self, name: str, timeout_s: float = START_TIMEOUT_S) -> Message:
        """Returns the oldest event called `name` that has not been returned yet."""
        getter = asyncio.create_task(self._events[name].get())
        try:
            await asyncio.wait(
                [getter, self.exit_task], timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
            )
            if getter.done():
                return getter.result()
        finally:
            getter.cancel()
        if self.is_running():
            raise LabError(f"{self.name} printed no {name!r} event within {timeout_s:.0f} s")
        raise LabError(self.describe_exit())

    async def wait_for_exit(self) -> None:
        """For a process that ends by itself. Raises LabError unless its exit status is 0."""
        await asyncio.wait([self.exit_task], timeout=EXIT_TIMEOUT_S)
        if not self.exit_task.done():
            raise LabError(f"{self.name} did not exit within {EXIT_TIMEOUT_S} s")
        if self.exit_task.result() != 0:
            raise LabError(self.describe_exit())

    def describe_exit(self) -> str:
        return self._child.describe_exit()

    def send_signal(self, number: signal.Signals) -> None:
        if self.is_running():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def pause(self) -> None:
        self.is_paused = True
        self.send_signal(signal.SIGSTOP)

    def send_kill(self) -> None:
        self.is_exit_expected = True
        self.read_cpu_seconds()
        self.send_signal(signal.SIGKILL)

    async def kill(self) -> None:
        self.send_kill()
        await asyncio.wait([self.exit_task])
        self._child.wait()  # in case the task has failed

    def read_cpu_seconds(self) -> float:
        """User and kernel time of all threads; after the exit, the last value read."""
        if self.is_running():
            with contextlib.suppress(OSError):
                self._cpu_seconds = read_cpu_clock(self.pid)
        return self._cpu_seconds

    def read_resident_bytes(self) -> int:
        if self.is_running():
            with contextlib.suppress(OSError):
                return int(Path(f"/proc/{self.pid}/statm").read_text().split()[1]) * PAGE_BYTES
        return 0

    async def _read_events(self, reader: asyncio.StreamReader) -> int:
        async for line in reader:
            if line.startswith(b"{"):
                event = json.loads(line)
                self.handle_event(event)
                self._events[event.get("event")].put_nowait(event)
        return await asyncio.to_thread(self._child.wait)


class Supervisor:
    """Starts processes, and calls `handle_crash` for each that exits unexpectedly."""

    def __init__(self, log_directory: Path, handle_crash: Callable[[Process], None]) -> None:
        self.processes: list[Process] = []
        self._launcher = Launcher(log_directory)
        self._handle_crash = handle_crash

    async def start_process(self, name: str, role: str, command: Sequence[str]) -> Process:
        child = self._launcher.start_process(name, None, *command, uses_pipes=True)
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), child.stdout)
        writer, _ = await loop.connect_write_pipe(asyncio.Protocol, child.stdin)
        process = Process(role, child, reader, writer)
        process.exit_task.add_done_callback(lambda task: self._check_exit(process))
        self.processes.append(process)
        return process

    async def kill_all(self) -> None:
        await asyncio.gather(*(process.kill() for process in self.processes))

    def _check_exit(self, process: Process) -> None:
        if not process.is_exit_expected:
            self._handle_crash(process)

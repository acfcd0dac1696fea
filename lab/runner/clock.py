"""The run's time base, and the wall clocks that libfaketime shows to nodes."""
import asyncio
import functools
import os
import time
from pathlib import Path

from runner.process import LabError


class RunClock:
    """t = 0 is a whole second of the real clock, which is when libfaketime rereads its offset."""

    def __init__(self, start_time: int, start_unix_time_s: float | None) -> None:
        self._start_unix_time_s = start_unix_time_s
        self.set_start_time(start_time)

    def set_start_time(self, start_time: int) -> None:
        self.start_time = start_time
        self.start_monotonic_ns = time.monotonic_ns() + start_time * 10**9 - time.time_ns()

    def get_start_unix_time_s(self) -> float:
        """The scenario's true clock at t = 0."""
        return self.start_time if self._start_unix_time_s is None else self._start_unix_time_s

    def convert_monotonic_ns(self, monotonic_ns: int) -> float:
        return (monotonic_ns - self.start_monotonic_ns) / 1e9

    def get_time_s(self) -> float:
        return self.convert_monotonic_ns(time.monotonic_ns())

    async def sleep_until(self, time_s: float) -> None:
        await asyncio.sleep(time_s - self.get_time_s())


def write_atomically(path: Path, content: bytes) -> None:
    temporary_path = path.with_suffix(".new")
    with open(temporary_path, "wb", opener=functools.partial(os.open, mode=0o600)) as file:
        file.write(content)
    temporary_path.replace(path)


@functools.cache
def find_libfaketime() -> Path:
    for pattern in ("*/faketime/libfaketimeMT.so.1", "faketime/libfaketimeMT.so.1"):
        for path in Path("/usr/lib").glob(pattern):
            return path
    raise LabError("libfaketimeMT.so.1 is not under /usr/lib; install the package libfaketime")


class NodeClock:
    """A node's wall clock. A new offset applies from the next whole second, or at once if not `is_cached`."""

    def __init__(self, path: Path, run_clock: RunClock, offset_ms: float, is_cached: bool) -> None:
        self.is_cached = is_cached
        self._path = path
        self._run_clock = run_clock
        self.set_offset(offset_ms)

    def set_offset(self, offset_ms: float) -> None:
        self.offset_ms = offset_ms
        offset_s = self._run_clock.get_start_unix_time_s() - self._run_clock.start_time + offset_ms / 1000
        write_atomically(self._path, f"{offset_s:+.6f}\n".encode())

    def make_command_prefix(self) -> list[str]:
        return [
            "env",
            f"LD_PRELOAD={find_libfaketime()}",
            f"FAKETIME_TIMESTAMP_FILE={self._path}",
            # A clock read costs 0.7 us cached and 6 us uncached.
            "FAKETIME_CACHE_DURATION=0" if self.is_cached else "FAKETIME_NO_CACHE=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
            "NO_FAKE_STAT=1",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
        ]


def remove_libfaketime_files(pid: int) -> None:
    """libfaketime creates these at start-up, needs them only for children, and leaves them if killed."""
    for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
        Path("/dev/shm", name).unlink(missing_ok=True)

"""The run's time base, and the wall clocks that libfaketime shows to nodes."""
import asyncio
import time
from pathlib import Path

from harness.clock import FakeClock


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


class NodeClock:
    """A node's wall clock, `offset_ms` from the scenario's true clock."""

    def __init__(self, path: Path, run_clock: RunClock, offset_ms: float, is_cached: bool) -> None:
        self.fake_clock = FakeClock(path, is_cached=is_cached)
        self._run_clock = run_clock
        self.set_offset(offset_ms)

    def set_offset(self, offset_ms: float) -> None:
        self.offset_ms = offset_ms
        true_offset_s = self._run_clock.get_start_unix_time_s() - self._run_clock.start_time
        self.fake_clock.set_offset(true_offset_s + offset_ms / 1000)

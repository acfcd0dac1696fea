"""Reads how this machine's processes spent their time."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from runner.records import CpuTimes

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_times(pids: Iterable[int]) -> CpuTimes:
    """Leaves out a process that has exited."""
    times = CpuTimes()
    for pid in pids:
        with contextlib.suppress(OSError):
            user_ticks, kernel_ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
            times.run_queue_s += sum(int(path.read_bytes().split()[1]) for path in paths) / 1e9
            times.user_s += int(user_ticks) / TICKS_PER_SECOND
            times.kernel_s += int(kernel_ticks) / TICKS_PER_SECOND
    return times

"""Limits the CPU use of processes without privileges, by stopping and continuing them."""
import signal
import threading
import time
from dataclasses import dataclass

from runner.process import Process

PERIOD_S = 0.002
# Unused allowance is kept this long, like the period of a cgroup quota.
BURST_S = 0.02


@dataclass
class Allowance:
    cores: float
    cpu_seconds_limit: float
    is_stopped: bool = False


class CpuLimiter:
    """Also pauses and resumes processes, because both uses share SIGSTOP."""

    def __init__(self) -> None:
        self._allowances: dict[Process, Allowance] = {}
        self._lock = threading.Lock()
        self._has_work = threading.Event()
        threading.Thread(target=self._enforce_limits, daemon=True).start()

    def set_limit(self, process: Process, cores: float) -> None:
        """`cores` = 0 removes the limit."""
        with self._lock:
            self._allowances.pop(process, None)
            if cores:
                self._allowances[process] = Allowance(cores, process.read_cpu_seconds())
                self._has_work.set()
            self._update_state(process)

    def set_paused(self, process: Process, is_paused: bool) -> None:
        with self._lock:
            process.is_paused = is_paused
            self._update_state(process)

    def _update_state(self, process: Process) -> None:
        allowance = self._allowances.get(process)
        should_stop = process.is_paused or (allowance is not None and allowance.is_stopped)
        process.send_signal(signal.SIGSTOP if should_stop else signal.SIGCONT)

    def _enforce_limits(self) -> None:
        while self._has_work.wait():
            start_s = time.monotonic()
            time.sleep(PERIOD_S)
            with self._lock:
                elapsed_s = time.monotonic() - start_s
                self._allowances = {
                    process: allowance
                    for process, allowance in self._allowances.items()
                    if process.is_running()
                }
                for process, allowance in self._allowances.items():
                    self._charge_process(process, allowance, elapsed_s)
                if not self._allowances:
                    self._has_work.clear()

    def _charge_process(self, process: Process, allowance: Allowance, elapsed_s: float) -> None:
        used_s = process.read_cpu_seconds()
        allowance.cpu_seconds_limit = min(
            allowance.cpu_seconds_limit + allowance.cores * elapsed_s, used_s + allowance.cores * BURST_S
        )
        if allowance.is_stopped != (used_s > allowance.cpu_seconds_limit):
            allowance.is_stopped = not allowance.is_stopped
            self._update_state(process)

"""Limits the CPU use of processes without privileges, by running them for a part of each period."""

import signal
import sys
import threading
import time
from dataclasses import dataclass

from harness.supervisor import Process

PERIOD_S = 0.01
# Stopping and continuing costs the process about 0.1 ms, so shorter slices are saved up.
MIN_SLICE_S = 0.001
# Unused CPU time is kept this long, like the period of a cgroup quota.
MAX_CREDIT_S = 0.1
# Excess CPU time is repaid for at most this long, so that a limited filter never looks paused to the router.
MAX_DEBT_S = 0.04
# How long the event loop may keep the interpreter lock from the limiter.
SWITCH_INTERVAL_S = 0.0003


@dataclass
class Allowance:
    cores: float
    used_cpu_s: float
    credit_s: float = 0
    is_stopped: bool = False

    def update_credit(self, used_cpu_s: float, elapsed_s: float) -> None:
        credit_s = self.credit_s + self.cores * elapsed_s - (used_cpu_s - self.used_cpu_s)
        self.credit_s = min(max(credit_s, -self.cores * MAX_DEBT_S), self.cores * MAX_CREDIT_S)
        self.used_cpu_s = used_cpu_s


class CpuLimiter:
    """Also pauses and resumes processes, because both uses share SIGSTOP."""

    def __init__(self) -> None:
        self._allowances: dict[Process, Allowance] = {}
        self._lock = threading.Lock()
        self._has_limits = threading.Event()
        threading.Thread(target=self._enforce_limits, daemon=True).start()

    def set_limit(self, process: Process, cores: float) -> None:
        """`cores` = 0 removes the limit."""
        with self._lock:
            self._allowances.pop(process, None)
            if cores:
                self._allowances[process] = Allowance(cores, process.read_cpu_seconds())
                sys.setswitchinterval(SWITCH_INTERVAL_S)
                self._has_limits.set()
            self._send_state(process)

    def set_paused(self, process: Process, is_paused: bool) -> None:
        with self._lock:
            process.is_paused = is_paused
            self._send_state(process)

    def _send_state(self, process: Process) -> None:
        allowance = self._allowances.get(process)
        should_stop = process.is_paused or (allowance is not None and allowance.is_stopped)
        process.send_signal(signal.SIGSTOP if should_stop else signal.SIGCONT)

    def _set_stopped(self, process: Process, is_stopped: bool) -> None:
        with self._lock:
            allowance = self._allowances.get(process)
            if allowance and allowance.is_stopped != is_stopped:
                allowance.is_stopped = is_stopped
                self._send_state(process)

    def _enforce_limits(self) -> None:
        elapsed_s = PERIOD_S
        while self._has_limits.wait():
            start_s = time.monotonic()
            for stop_time_s, process in sorted(self._start_period(elapsed_s), key=lambda item: item[0]):
                time.sleep(max(0, stop_time_s - time.monotonic()))
                self._set_stopped(process, True)
            time.sleep(max(0, start_s + PERIOD_S - time.monotonic()))
            elapsed_s = time.monotonic() - start_s

    def _start_period(self, elapsed_s: float) -> list[tuple[float, Process]]:
        """Lets each process run for as long as its credit. Returns those that must stop within the period."""
        with self._lock:
            allowances = [item for item in self._allowances.items() if item[0].is_running()]
            if not allowances:
                self._has_limits.clear()
        stop_times = []
        for process, allowance in allowances:
            allowance.update_credit(process.read_cpu_seconds(), elapsed_s)
            has_slice = allowance.credit_s >= min(MIN_SLICE_S, allowance.cores * MAX_DEBT_S)
            self._set_stopped(process, not has_slice)
            if has_slice and allowance.credit_s < PERIOD_S:
                stop_times.append((time.monotonic() + allowance.credit_s, process))
        return stop_times

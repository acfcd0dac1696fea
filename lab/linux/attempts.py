"""Runs `syntick-lab socket-clients`, and summarizes its records."""

import dataclasses
import errno
import json
import pathlib
import secrets

import numpy as np
import numpy.typing as npt

from harness.host import get_binary
from harness.launcher import Launcher
from harness.namespace import Namespace
from linux.network import CLIENT_PREFIXES, GENERATOR_INTERFACE, SERVICES

# AttemptRecord and AttemptOutcome in lab/src/socket_clients/attempts.hpp.
RECORD_TYPE = np.dtype([("scheduled_ns", "<i8"), ("start_delay_s", "<f4"), ("connect_delay_s", "<f4"),
                        ("end_delay_s", "<f4"), ("outcome", "<u2"), ("error_number", "u1"),
                        ("has_retransmitted", "?")])
OUTCOMES = ("answered", "not_started", "connect_timeout", "response_timeout", "reset", "wrong_response")

DEADLINE_S = 3
MAX_START_DELAY_S = 0.1
MIN_GENERATED_SHARE = 0.98
# Linux retransmits after 200 ms at the earliest, so an attempt that lost a packet takes longer than this.
SLOW_DELAY_S = 0.19
MAX_DURATION_S = 900
IPV6_FRACTION = 0.1

Records = npt.NDArray[np.void]


@dataclasses.dataclass(frozen=True)
class AttemptSummary:
    attempt_count: int
    rate: float
    started_share: float  # within MAX_START_DELAY_S of their scheduled time
    success_share: float  # answered within DEADLINE_S of their scheduled time
    slow_share: float  # took longer than SLOW_DELAY_S
    retransmitted_count: int  # by the client's kernel
    failures: dict[str, int]  # never answered, by outcome
    p99_ms: float
    p999_ms: float

    def is_on_schedule(self) -> bool:
        return self.started_share >= MIN_GENERATED_SHARE

    def __str__(self) -> str:
        failures = ", ".join(f"{count} {outcome}" for outcome, count in self.failures.items())
        return (f"{self.success_share:.4%} of {self.attempt_count:,} ({self.rate:,.0f}/s) answered within "
                f"{DEADLINE_S} s; failed: {failures or 0}; {self.retransmitted_count:,} retransmitted; "
                f"{self.slow_share:.3%} slow; p99 {self.p99_ms:.1f} ms, p99.9 {self.p999_ms:.1f} ms")


def _is_slow(records: Records) -> npt.NDArray[np.bool_]:
    return np.asarray(records["end_delay_s"] - records["start_delay_s"] > SLOW_DELAY_S)


def _count_failures(records: Records) -> dict[str, int]:
    failures, counts = np.unique(records[records["outcome"] != 0][["outcome", "error_number"]],
                                 return_counts=True)
    return {OUTCOMES[outcome] + (f" ({errno.errorcode[number]})" if number else ""): int(count)
            for (outcome, number), count in zip(failures, counts)}


def summarize_attempts(records: Records) -> AttemptSummary:
    p99_s, p999_s = np.quantile(records["end_delay_s"], [0.99, 0.999])
    return AttemptSummary(
        attempt_count=len(records),
        rate=len(records) * 1e9 / max(1, int(np.ptp(records["scheduled_ns"]))),
        started_share=float(np.mean(records["start_delay_s"] <= MAX_START_DELAY_S)),
        success_share=float(np.mean((records["outcome"] == 0) & (records["end_delay_s"] <= DEADLINE_S))),
        slow_share=float(np.mean(_is_slow(records))),
        retransmitted_count=int(np.sum(records["has_retransmitted"])),
        failures=_count_failures(records),
        p99_ms=float(p99_s) * 1e3, p999_ms=float(p999_s) * 1e3)


def measure_outage_ms(records: Records, start_ns: int, end_ns: int) -> float:
    """Return the longest interval between `start_ns` and `end_ns` in which most attempts lost a packet."""
    times_ns = records["scheduled_ns"] + (records["start_delay_s"] * 1e9).astype(np.int64)
    indexes = np.flatnonzero((start_ns <= times_ns) & (times_ns < end_ns))
    indexes = indexes[np.argsort(times_ns[indexes])]
    # The maximum subarray of +1 for a loss and -1 for none, which isolated losses do not extend.
    sums = np.concatenate(([0], np.cumsum(np.where(_is_slow(records[indexes]), 1, -1))))
    end_index = int(np.argmax(sums - np.minimum.accumulate(sums)))
    if end_index == 0:
        return 0
    start_index = int(np.argmin(sums[:end_index]))
    return float(times_ns[indexes[end_index - 1]] - times_ns[indexes[start_index]]) / 1e6


class SocketClients:
    """Opens `rate` connections per second until `finish_attempts`, with a process per CPU of `namespace`."""

    def __init__(self, launcher: Launcher, namespace: Namespace, directory: pathlib.Path, rate: float,
                 *arguments: object) -> None:
        self._launcher = launcher
        process_count = len(namespace.cpus)
        self._record_paths = [directory / f"attempts-{index}.bin" for index in range(process_count)]
        self._processes = []
        for record_path in self._record_paths:
            plan_path = record_path.with_suffix(".json")
            plan_path.write_text(json.dumps({
                "seed": secrets.randbits(63), "duration_s": MAX_DURATION_S,
                "fleet": {"service_endpoints": SERVICES},
                "clients": {"arrival_rate": [[0, rate / process_count]], "source_prefixes": CLIENT_PREFIXES,
                            "source_count": 10_000, "source_zipf": 0.8, "ipv6_fraction": IPV6_FRACTION}}))
            self._processes.append(launcher.start_process(
                "socket-clients", namespace, get_binary("syntick-lab"), "socket-clients",
                "--plan", plan_path, "--interface", GENERATOR_INTERFACE, "--output", record_path,
                *arguments, uses_pipes=True))
        for process in self._processes:
            assert process.stdout
            with process.stdout:
                if not process.stdout.readline():
                    launcher.wait_for_exit(process)

    def finish_attempts(self) -> Records:
        for process in self._processes:
            assert process.stdin
            process.stdin.close()
        for process in self._processes:
            self._launcher.wait_for_exit(process)
        return np.concatenate([np.fromfile(path, RECORD_TYPE) for path in self._record_paths])

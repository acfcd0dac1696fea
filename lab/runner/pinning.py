"""Gives each packet worker its own core, so that waking servers neither delay nor migrate it."""
import os
from collections.abc import Iterable
from pathlib import Path

from runner.process import Process

MIN_SHARED_CORE_COUNT = 4


def _is_packet_worker(process: Process, thread: Path) -> bool:
    if process.role == "filter":
        return (thread / "comm").read_text().startswith("filter-")
    return process.role != "server" and int(thread.name) != process.pid


def pin_workers(processes: Iterable[Process]) -> None:
    """Does nothing if too few cores would remain for the servers. A restarted node is not pinned."""
    workers: list[int] = []
    others: list[int] = []
    for process in filter(Process.is_running, processes):
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            (workers if _is_packet_worker(process, thread) else others).append(int(thread.name))
    cores = sorted(os.sched_getaffinity(0))
    if len(workers) + MIN_SHARED_CORE_COUNT > len(cores):
        return
    for thread_id in workers:
        os.sched_setaffinity(thread_id, [cores.pop(0)])
    for thread_id in others:
        os.sched_setaffinity(thread_id, cores)

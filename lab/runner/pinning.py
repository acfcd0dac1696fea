"""Gives each packet worker its own core, so that waking servers neither delay nor migrate it."""

import os
from collections.abc import Sequence
from pathlib import Path

from runner.placement import Machine, get_usable_core_count
from runner.process import Process

# Routers gain most from their own cores (journal/whole-system-speed.md).
ROLES_BY_PRIORITY = ("router", "filter", "flood", "clients")
# A pinned worker cannot leave a core that another program uses, and leaves its own partly idle. So by default
# only a heavy load on a large machine is pinned, and the servers keep as many cores as that load needs.
MIN_ROUTER_WORKERS = 3
MIN_CORE_COUNT = 24
SHARED_CORE_COUNT = 11
# A scenario that asks for pinning gets it for every worker if this many cores remain.
MIN_SHARED_CORE_COUNT = 4


def _list_threads(process: Process) -> list[int]:
    return [int(path.name) for path in Path(f"/proc/{process.pid}/task").iterdir()]


def _is_packet_worker(process: Process, thread_id: int) -> bool:
    if process.role == "filter":
        return Path(f"/proc/{process.pid}/task/{thread_id}/comm").read_text().startswith("filter-")
    return thread_id != process.pid


def pin_workers(processes: Sequence[Process], machine: Machine, is_enabled: bool | None) -> None:
    """Pins the roles that fit, and confines all else to the other cores. None decides from the load."""
    is_heavy = machine.router_workers >= MIN_ROUTER_WORKERS and get_usable_core_count() >= MIN_CORE_COUNT
    if not (is_heavy if is_enabled is None else is_enabled):
        return
    threads = [
        (process, item)
        for process in filter(Process.is_running, processes)
        for item in _list_threads(process)
    ]
    workers_by_role = [
        [item for process, item in threads if process.role == role and _is_packet_worker(process, item)]
        for role in ROLES_BY_PRIORITY
    ]
    cores = sorted(os.sched_getaffinity(0))
    pins_all = is_enabled and sum(map(len, workers_by_role)) + MIN_SHARED_CORE_COUNT <= len(cores)
    own_cores: dict[int, list[int]] = {}
    for workers in workers_by_role:
        if pins_all or len(workers) + SHARED_CORE_COUNT <= len(cores):
            own_cores |= {thread_id: [cores.pop()] for thread_id in workers}
    for _, thread_id in threads:
        os.sched_setaffinity(thread_id, own_cores.get(thread_id, cores))
    os.sched_setaffinity(0, cores)  # for restarted nodes

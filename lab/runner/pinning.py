"""Gives each packet worker its own core, so that waking servers neither delay nor migrate it."""

import contextlib
import itertools
import os
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from harness.host import get_usable_core_count
from harness.supervisor import Process
from runner.linux_node import LinuxNode
from runner.placement import Machine
from runner.scenario import Scenario
from runner.sizing import MIN_PINNED_FILTER_CORES, estimate_peak_cores

# A pinned worker cannot leave a core that another program uses, so by default a light load is not pinned.
MIN_ROUTER_WORKERS = 3
MIN_SHARED_CORE_COUNT = 4
FORWARDING_CORE_COUNT = 2
MIN_PINNED_MEMIF_RATE = 1_000_000
# Makes the scheduler move other programs' threads off a queue's CPU.
QUEUE_NICENESS = -10
# Of `syntick server`: requests, searches and listings. A starved feed would suspend the filters' screening.
BATCH_THREAD_NAMES = ("syntick", "admission", "connections")


@dataclass
class DpdkCpus:
    """One for each worker, or none if they are not pinned. All filters share theirs."""

    filter: list[int] = field(default_factory=list)
    gateway: list[int] = field(default_factory=list)


def reserve_dpdk_cpus(machine: Machine, scenario: Scenario) -> DpdkCpus:
    """Confines the runner, and so whatever it starts, to the CPUs that the polling workers leave."""
    setting, count = scenario.lab.pin_workers, machine.filter_workers + machine.memif_workers
    is_enabled = scenario.get_peak_flood_rate() >= MIN_PINNED_MEMIF_RATE if setting is None else setting
    if not machine.memif_workers or not is_enabled or count >= get_usable_core_count():
        return DpdkCpus()
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:-count])
    return DpdkCpus(cpus[-machine.filter_workers:], cpus[-count:-machine.filter_workers])


def _list_threads(process: Process) -> list[int]:
    """Empty once it has exited."""
    return sorted(int(path.name) for path in Path(f"/proc/{process.pid}/task").glob("*"))


def _list_packet_workers(process: Process) -> list[int]:
    if process.role == "filter":
        names = {item: Path(f"/proc/{item}/comm").read_text() for item in _list_threads(process)}
        return [thread_id for thread_id, name in names.items() if name.startswith("filter-")]
    if process.role in ("router", "flood", "clients", "gateway"):
        return [thread_id for thread_id in _list_threads(process) if thread_id != process.pid]
    return []


def pin_queues(node: LinuxNode, processes: list[Process]) -> None:
    """Gives each queue one CPU for its gateway worker and its receive thread, and `processes` the rest."""
    queue_count, cpus = len(node.receive_thread_ids), sorted(os.sched_getaffinity(0))
    if queue_count >= len(cpus):
        return
    for thread_id in [0, *(item for process in processes for item in _list_threads(process))]:
        os.sched_setaffinity(thread_id, cpus[:-queue_count])
    # XDP returns a frame on the queue whose index is the CPU's number modulo the number of queues.
    queue_cpus = sorted(cpus[-queue_count:], key=lambda cpu: cpu % queue_count)
    node.assign_transmit_queues(queue_cpus)
    for thread_ids in (_list_packet_workers(node.gateway), node.receive_thread_ids):
        for thread_id, cpu in zip(thread_ids, queue_cpus):
            os.sched_setaffinity(thread_id, [cpu])
            os.setpriority(os.PRIO_PROCESS, thread_id, QUEUE_NICENESS)


def pin_filter_threads(nodes: list[LinuxNode]) -> None:
    """Keeps each queue on one CPU, as its interrupt would: a filter detects overload for each CPU."""
    thread_ids = (item for node in nodes if node.role == "filter" for item in node.receive_thread_ids)
    for thread_id, cpu in zip(thread_ids, itertools.cycle(sorted(os.sched_getaffinity(0), reverse=True))):
        os.sched_setaffinity(thread_id, [cpu])


def move_spare_filter(process: Process, cpus: DpdkCpus, is_in_path: bool) -> None:
    """A spare gets the workers' CPUs only in the path, because its idle polling would interrupt them."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # it has exited
        for thread_id, cpu in zip(_list_packet_workers(process), cpus.filter):
            os.sched_setaffinity(thread_id, [cpu] if is_in_path else os.sched_getaffinity(0))


def demote_server_daemons(processes: list[Process]) -> None:
    """A real server's daemon finds an idle core. Here all wake together, and every packet would wait."""
    for process in (item for item in processes if item.role == "server"):
        for thread_id in _list_threads(process):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if Path(f"/proc/{thread_id}/comm").read_text().strip() in BATCH_THREAD_NAMES:
                    os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))


def separate_hosts(nodes: list[LinuxNode], processes: list[Process], cpus: DpdkCpus) -> None:
    """Keeps the hosts off the CPUs of the threads that every packet of the players crosses.

    A flush wakes all hosts at once, and those threads would wait behind them.
    """
    shared_cpus = sorted(os.sched_getaffinity(0))
    if not cpus.filter or len(shared_cpus) < MIN_SHARED_CORE_COUNT + FORWARDING_CORE_COUNT:
        return
    host_cpus, forwarding_cpus = shared_cpus[:-FORWARDING_CORE_COUNT], shared_cpus[-FORWARDING_CORE_COUNT:]
    os.sched_setaffinity(0, host_cpus)
    if nodes:  # needs root
        os.setpriority(os.PRIO_PROCESS, 0, QUEUE_NICENESS)  # it relays the path to the memif gateway
    for process in processes:
        is_forwarding = process.role in ("router", "clients", "memif-gateway")
        for thread_id in _list_threads(process):
            with contextlib.suppress(ProcessLookupError):
                if len(os.sched_getaffinity(thread_id)) > 1:
                    os.sched_setaffinity(thread_id, forwarding_cpus if is_forwarding else host_cpus)
    for thread_id in (item for node in nodes for item in node.receive_thread_ids):
        os.sched_setaffinity(thread_id, host_cpus)


class CorePinner:
    def __init__(self, machine: Machine, scenario: Scenario) -> None:
        setting = scenario.lab.pin_workers
        self._is_enabled = machine.router_workers >= MIN_ROUTER_WORKERS if setting is None else setting
        self._is_enabled &= not machine.memif_workers  # reserve_dpdk_cpus() has done it
        self._pins_filters = estimate_peak_cores(scenario).filter >= MIN_PINNED_FILTER_CORES
        self._cores_by_name: dict[str, list[int]] = {}

    def assign_cores(self, processes: list[Process]) -> None:
        """Pins the workers if they fit, and confines all other threads, the runner too, to the rest."""
        if not self._is_enabled:
            return
        processes = list(filter(Process.is_running, processes))
        worker_counts = {
            process.name: len(_list_packet_workers(process))
            for process in processes
            if process.role != "filter" or self._pins_filters
        }
        if sum(worker_counts.values()) + MIN_SHARED_CORE_COUNT > get_usable_core_count():
            return
        cores = sorted(os.sched_getaffinity(0))
        self._cores_by_name = {
            name: [cores.pop() for _ in range(count)] for name, count in worker_counts.items()
        }
        for thread_id in [0, *(item for process in processes for item in _list_threads(process))]:
            os.sched_setaffinity(thread_id, cores)
        self.pin_workers(processes)

    def pin_workers(self, processes: Iterable[Process]) -> None:
        """A restarted process gets the cores of its predecessor."""
        for process in (process for process in processes if process.name in self._cores_by_name):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # it has exited
                for thread_id, core in zip(_list_packet_workers(process), self._cores_by_name[process.name]):
                    os.sched_setaffinity(thread_id, [core])

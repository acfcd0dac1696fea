"""Runs one machine's share of a scenario, and records what happened."""
import asyncio
import contextlib
import math
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from harness.errors import LabError
from harness.host import raise_file_limit
from harness.supervisor import Process, Supervisor
from runner.clock import RunClock
from runner.fleet import LocalFleet
from runner.keyrings import MasterKeyring, make_shared_keyrings
from runner.pinning import (
    CorePinner,
    demote_server_daemons,
    move_spare_filter,
    pin_filter_threads,
    pin_queues,
    reserve_dpdk_cpus,
    separate_hosts,
)
from runner.placement import Machine
from runner.progress import Monitor
from runner.records import RECORD_FILE_NAME, MachineRecord, RunSettings, read_hardware, write_machine_record
from runner.timeline import Timeline
from runner.traffic import DRAIN_TIMEOUT_S, Traffic

# Time for the events at t = 0.
START_MARGIN_S = 0.5


def list_errors(group: BaseExceptionGroup[BaseException]) -> Iterator[BaseException]:
    for error in group.exceptions:
        yield from list_errors(error) if isinstance(error, BaseExceptionGroup) else [error]


class MachineRun:
    """With `start_time` and `shared_keyrings`, this is one of several machines, which do not communicate."""

    def __init__(
        self,
        settings: RunSettings,
        machine: Machine,
        directory: Path,
        start_time: int | None = None,
        shared_keyrings: Path | None = None,
    ) -> None:
        self._record = MachineRecord(machine.name, settings, read_hardware())
        self._scenario = settings.scenario
        self._machine = machine
        self._directory = directory.resolve()
        self._start_time = start_time
        self._shared_keyrings = shared_keyrings
        self._supervisor = Supervisor(self._directory, self._record_crash)
        self._clock = RunClock(start_time or math.ceil(time.time()), self._scenario.start_unix_time_s)
        self._stage_start_s, self._stage_times = time.monotonic(), list[str]()

    def run(self) -> MachineRecord:
        raise_file_limit()
        for pattern in (RECORD_FILE_NAME, "*.log", "connections-*.bin", "requests-*.bin"):
            for path in self._directory.glob(pattern):
                path.unlink()
        state_directory = self._directory / "state"
        state_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        cores = os.sched_getaffinity(0)
        try:
            if not self._shared_keyrings:
                make_shared_keyrings(state_directory)
            master = MasterKeyring(state_directory, self._shared_keyrings or state_directory, self._clock)
            asyncio.run(self._supervise(master))
        finally:
            os.sched_setaffinity(0, cores)  # pinning narrows it
            shutil.rmtree(state_directory)
        self._record.start_time = self._clock.start_time
        write_machine_record(self._record, self._directory)
        return self._record

    async def _supervise(self, master: MasterKeyring) -> None:
        resources = contextlib.ExitStack()
        try:
            await self._run_scenario(master, resources)
        except* LabError as group:
            self._record.lab_errors += map(str, list_errors(group))
        finally:
            await self._supervisor.kill_all()
            resources.close()
            self._end_stage("cleanup")
            print(f"Seconds: {', '.join(self._stage_times)}", flush=True)

    def _end_stage(self, name: str) -> None:
        self._stage_times.append(f"{name} {time.monotonic() - self._stage_start_s:.1f}")
        self._stage_start_s = time.monotonic()

    async def _run_scenario(self, master: MasterKeyring, resources: contextlib.ExitStack) -> None:
        record, supervisor, clock = self._record, self._supervisor, self._clock
        cpus = os.sched_getaffinity(0)
        dpdk_cpus = reserve_dpdk_cpus(self._machine, self._scenario)
        fleet = LocalFleet(record, self._machine, supervisor, clock, master, dpdk_cpus)
        traffic = Traffic(record, self._machine, supervisor, clock, self._directory)
        monitor = Monitor(record, supervisor, clock, fleet, traffic, cpus)
        await fleet.start(resources)
        is_dedicated = len(fleet.linux_nodes) == 1 and not self._machine.client_workers
        if is_dedicated and self._scenario.lab.pin_workers is not False:
            pin_queues(fleet.linux_nodes[0], supervisor.processes)
        elif any(flood.capacity_multiple for flood in self._scenario.flood):
            pin_filter_threads(fleet.linux_nodes)
        await traffic.start(fleet)
        pinner = CorePinner(self._machine, self._scenario)
        timeline = Timeline(record, supervisor, clock, master, fleet, traffic, pinner)
        await timeline.apply_initial_membership()
        self._end_stage("start-up")
        await traffic.open_sessions()
        self._end_stage("opening the sessions")
        pinner.assign_cores(supervisor.processes)
        separate_hosts(fleet.linux_nodes, supervisor.processes, dpdk_cpus)
        if dpdk_cpus.filter and fleet.linux_nodes:
            demote_server_daemons(supervisor.processes)
        spares = {node.index: node for node in fleet.list_spare_filters()}

        def move_spare(filter_index: int, is_in_path: bool) -> None:
            if filter_index in spares:
                move_spare_filter(spares[filter_index].process, dpdk_cpus, is_in_path)

        traffic.handle_path_change = move_spare
        for index in spares:
            move_spare(index, False)
        self._fix_start_time(fleet)
        traffic.start_load()
        async with asyncio.TaskGroup() as tasks:
            monitor_task = tasks.create_task(monitor.run())
            memif_task = tasks.create_task(monitor.sample_memif_gateway())
            phase_task = tasks.create_task(monitor.sample_phases())
            announcements_task = tasks.create_task(timeline.announcements.run())
            if fleet.memif_gateway and not self._machine.client_workers:
                tasks.create_task(fleet.memif_gateway.follow_events(move_spare))
            await timeline.run()
            await traffic.wait_until_finished()
            await clock.sleep_until(self._scenario.duration_s)
            if len(record.settings.inventory.machine) > 1 and fleet.nodes:
                await self._wait_for_remote_clients()
            monitor_task.cancel()
            memif_task.cancel()
            phase_task.cancel()
            announcements_task.cancel()
        await monitor.take_samples()
        self._end_stage("the load and the final requests")

    def _fix_start_time(self, fleet: LocalFleet) -> None:
        margin_s = START_MARGIN_S - self._scenario.get_first_sample_time_s()
        if self._start_time is None:
            # Moving t = 0 steps the nodes' clocks if the scenario sets its own, which takes another second.
            margin_s += self._scenario.start_unix_time_s is not None
            self._clock.set_start_time(math.ceil(time.time() + margin_s))
            fleet.update_clocks()
        elif self._clock.get_time_s() > -margin_s:
            late_s = self._clock.get_time_s() + margin_s
            raise LabError(f"machine {self._machine.name} was ready {late_s:.1f} s too late for --start-time")

    async def _wait_for_remote_clients(self) -> None:
        """Nothing reports that the other machines have finished, so nodes run for as long as clients can."""
        await self._clock.sleep_until(self._scenario.get_last_send_time_s() + DRAIN_TIMEOUT_S)

    def _record_crash(self, process: Process) -> None:
        is_node = process.role in ("filter", "server")
        (self._record.node_crashes if is_node else self._record.lab_errors).append(process.describe_exit())
        print(process.describe_exit(), flush=True)

"""Samples this machine's processes and prints a line per second."""
import asyncio
import collections
import itertools
import math
import os

import numpy

from harness.host import read_stolen_seconds
from harness.supervisor import Supervisor, read_cpu_clock
from runner.clock import RunClock
from runner.cpu_times import read_cpu_times
from runner.fleet import LocalFleet
from runner.records import CpuTimeSample, MachineRecord, UsageSample
from runner.series import compute_counter_rates, compute_flood_rates, compute_node_rates, format_count
from runner.traffic import Traffic

COLUMNS = ("time", "flood/s", "filter SYN/s", "server SYN/s", "attempts/s", "answered/s", "failed", "broken")
# The generators report on the whole second. Their lines are awaited this long.
REPORT_DELAY_S = 0.05


def format_row(cells: tuple[str, ...], note: str) -> str:
    return "  ".join(
        [*(cell.rjust(max(len(column), 6)) for cell, column in zip(cells, COLUMNS)), note]
    ).rstrip()


class Monitor:
    def __init__(
        self,
        record: MachineRecord,
        supervisor: Supervisor,
        clock: RunClock,
        fleet: LocalFleet,
        traffic: Traffic,
        cpus: set[int],
    ) -> None:
        self._record = record
        self._supervisor = supervisor
        self._clock = clock
        self._fleet = fleet
        self._traffic = traffic
        self._cpus = cpus

    async def run(self) -> None:
        """Runs until it is cancelled."""
        print(format_row(COLUMNS, "events"), flush=True)
        if first_time_s := self._record.settings.scenario.get_first_sample_time_s():
            await self._clock.sleep_until(first_time_s)
            await self.take_samples()
        sample_offsets = collections.deque([0], maxlen=3)
        for second in itertools.count():
            await self._clock.sleep_until(second)
            sample_offsets.append(len(self._record.node_samples))
            if self._clock.get_time_s() < second + 1:
                await self.take_samples()
            await self._clock.sleep_until(second + REPORT_DELAY_S)
            if second:
                print(self._format_progress(second, sample_offsets[0]), flush=True)

    async def sample_memif_gateway(self) -> None:
        """On whole seconds, where its rates change, however slowly the nodes answer. Cancel it."""
        while gateway := self._fleet.memif_gateway:
            await self._clock.sleep_until(max(0, math.floor(self._clock.get_time_s()) + 1))
            await gateway.take_sample()

    async def sample_phases(self) -> None:
        """Reading every thread's times takes too long to do each second."""
        phases = self._record.settings.scenario.phase
        for time_s in sorted({time_s for phase in phases for time_s in phase.interval_s}):
            await self._clock.sleep_until(time_s)
            pids = collections.defaultdict(list, runner=[os.getpid()])
            for process in self._supervisor.processes:
                # A filter's death would otherwise lower its role's totals.
                pids[process.name if process.role == "filter" else process.role].append(process.pid)
            for node in self._fleet.linux_nodes:
                pids[f"{node.role} receive"] += node.receive_thread_ids
            times = {role: read_cpu_times(role_pids) for role, role_pids in pids.items()}
            self._record.cpu_time_samples.append(CpuTimeSample(self._clock.get_time_s(), times))

    async def take_samples(self) -> None:
        usage = UsageSample(self._clock.get_time_s(), {}, {}, read_stolen_seconds(self._cpus))
        # The filters come first, because a criterion divides their CPU time by the samples' interval.
        for process in sorted(self._supervisor.processes, key=lambda process: process.role != "filter"):
            role = process.role
            usage.cpu_seconds[role] = usage.cpu_seconds.get(role, 0) + process.read_cpu_seconds()
            usage.resident_bytes[role] = usage.resident_bytes.get(role, 0) + process.read_resident_bytes()
        for node in self._fleet.linux_nodes:
            cpu_seconds = sum(map(read_cpu_clock, node.receive_thread_ids))
            usage.cpu_seconds[node.role] = usage.cpu_seconds.get(node.role, 0) + cpu_seconds
        self._record.usage_samples.append(usage)
        await asyncio.gather(self._traffic.command_routers("stats"), self._fleet.sample_nodes())

    def _format_progress(self, second: int, first_sample_index: int) -> str:
        record = self._record
        edges_s = numpy.array([second - 1.0, second])
        samples = record.node_samples[first_sample_index:]
        rates = [
            compute_flood_rates(record, edges_s),
            compute_node_rates(
                (sample for sample in samples if sample.role == "filter"),
                lambda sample: sample.syns_answered,
                edges_s,
            ),
            compute_node_rates(
                (sample for sample in samples if sample.role == "server"), lambda sample: sample.syns, edges_s
            ),
            compute_counter_rates(record.client_samples[-3:], "attempts", edges_s),
            compute_counter_rates(record.client_samples[-3:], "attempts_succeeded", edges_s),
        ]
        totals = record.client_samples[-1].counters if record.client_samples else {}
        counts = [
            totals.get("attempts_late", 0) + totals.get("attempts_failed", 0),
            totals.get("broken_connections", 0),
        ]
        scenario = record.settings.scenario
        labels = [event.format_label() for event in scenario.event if second - 1 <= event.at_s < second]
        return format_row(
            (
                f"{second} s",
                *(format_count(rate[0]) for rate in rates),
                *(f"{count:.0f}" for count in counts),
            ),
            ", ".join(labels) if second - 1 < scenario.duration_s else "waiting for responses",
        )

"""The merged records of all machines of a run."""
import collections
import functools
from dataclasses import dataclass
from pathlib import Path

import numpy

from runner.client_records import (
    ClientRecords,
    Indexes,
    Kind,
    read_client_records,
    reseed_hashes,
    select_servers,
)
from runner.records import (
    RECORD_FILE_NAME,
    CounterSample,
    MachineRecord,
    NodeSample,
    RunSettings,
    read_machine_record,
)
from runner.scenario import Event, Role, Scenario
from runner.schema import require


@dataclass
class Results:
    machines: list[MachineRecord]
    clients: ClientRecords

    @property
    def settings(self) -> RunSettings:
        return self.machines[0].settings

    @property
    def scenario(self) -> Scenario:
        return self.settings.scenario

    @functools.cached_property
    def server_indexes(self) -> Indexes:
        """The server that each connection's completion went to."""
        connections, server_count = self.clients.connections, self.scenario.fleet.servers
        indexes = select_servers(connections["tuple_hash"], server_count)
        arrival_s = connections["completion_s"] + connections["rtt_s"] / 2
        for group in max((machine.server_groups for machine in self.machines), key=len):
            if group.indexes:
                rows = numpy.flatnonzero(arrival_s >= group.time_s)
                hashes = reseed_hashes(connections["tuple_hash"][rows], group.hash_seed)
                indexes[rows] = numpy.array(group.indexes)[select_servers(hashes, len(group.indexes))]
        for entry_index, probe in enumerate(self.scenario.probe):
            if probe.mode == "other_server":
                indexes += (connections["kind"] == Kind.PROBE) & (connections["index"] == entry_index)
        return indexes % server_count

    @functools.cached_property
    def memif_samples(self) -> list[CounterSample]:
        """The sum over the memif gateways, at the times of the one with the most samples."""
        sample_lists = sorted((machine.memif_samples for machine in self.machines), key=len, reverse=True)
        merged = [CounterSample(sample.time_s, dict(sample.counters)) for sample in sample_lists[0]]
        for samples in filter(None, sample_lists[1:]):
            for name in samples[-1].counters:
                values = numpy.interp(
                    [sample.time_s for sample in merged],
                    [sample.time_s for sample in samples],
                    [sample.counters.get(name, 0) for sample in samples],
                )
                for sample, value in zip(merged, values):
                    sample.counters[name] = sample.counters.get(name, 0) + float(value)
        return merged

    def get_node_samples(self, role: Role) -> list[NodeSample]:
        return [sample for machine in self.machines for sample in machine.node_samples if sample.role == role]

    def list_events(self) -> list[tuple[Event, float]]:
        """Each event with the time by which every machine had applied it."""
        end_times_s = [event.at_s for event in self.scenario.event]
        for record in (record for machine in self.machines for record in machine.events):
            end_times_s[record.index] = max(end_times_s[record.index], record.time_s)
        return list(zip(self.scenario.event, end_times_s))

    def sum_node_counters(self, role: Role) -> collections.Counter[str]:
        total = collections.Counter[str]()
        for node in (node for machine in self.machines for node in machine.node_totals if node.role == role):
            total.update(node.counters)
        return total

    def sum_client_counters(self) -> collections.Counter[str]:
        return _sum_last_samples([machine.client_samples for machine in self.machines])

    def sum_flood_counters(self) -> collections.Counter[str]:
        return _sum_last_samples([machine.flood_samples for machine in self.machines])

    def sum_memif_counters(self) -> collections.Counter[str]:
        return _sum_last_samples([machine.memif_samples for machine in self.machines])

    def sum_router_counters(self) -> collections.Counter[str]:
        return _sum_last_samples([machine.router_samples for machine in self.machines])

    def count_flood_packets(self, entry_index: int) -> tuple[int, int]:
        """The scheduled and the sent packets of a flood entry."""
        totals = [machine.flood_totals[entry_index] for machine in self.machines if machine.flood_totals]
        return sum(total.scheduled for total in totals), sum(total.sent for total in totals)


def _sum_last_samples(sample_lists: list[list[CounterSample]]) -> collections.Counter[str]:
    total = collections.Counter[str]()
    for samples in filter(None, sample_lists):
        total.update(samples[-1].counters)
    return total


def read_results(directories: list[Path]) -> Results:
    """Reads every machine's directory under `directories`."""
    paths = sorted({path.parent for directory in directories for path in directory.rglob(RECORD_FILE_NAME)})
    require(paths, f"no {RECORD_FILE_NAME} under {', '.join(map(str, directories))}")
    machines = [read_machine_record(path) for path in paths]
    for path, machine in zip(paths, machines):
        require(
            (machine.settings, machine.start_time) == (machines[0].settings, machines[0].start_time),
            f"{path} and {paths[0]} are from different runs",
        )
    require(
        len({machine.name for machine in machines}) == len(machines), "a machine's directory occurs twice"
    )
    # A run that was cut short leaves incomplete client records.
    complete_paths = [path for path, machine in zip(paths, machines) if not machine.lab_errors]
    return Results(machines, read_client_records(complete_paths))

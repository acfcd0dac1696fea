"""What a machine observed during its share of a run. The judge reads nothing else."""
import json
import platform
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness.errors import InputError
from harness.host import get_usable_core_count
from runner.placement import Inventory
from runner.scenario import Role, RotationStep, Scenario
from runner.schema import make_document, parse_document

RECORD_FILE_NAME = "machine.json"


@dataclass
class NodeSample:
    """One /status reply, or a Linux host's counters. Counts are totals of the process `pid`."""

    role: Role
    index: int
    pid: int
    request_time_s: float
    time_s: float
    is_ready: bool = False
    resident_bytes: int = 0
    syns: int = 0
    syns_answered: int = 0
    connections_accepted: int = 0
    established_count: int = 0
    is_host: bool = False
    connections_with_data: int = 0


@dataclass
class NodeTotals:
    """The last counters of one process. A labeled counter is named COUNTER.LABEL."""

    role: Role
    index: int
    counters: dict[str, float]


@dataclass
class UsageSample:
    """CPU time so far and resident memory, summed over a role's processes; and steal time for each CPU."""

    time_s: float
    cpu_seconds: dict[str, float]
    resident_bytes: dict[str, int]
    stolen_seconds: float = 0


@dataclass
class CpuTimes:
    user_s: float = 0
    kernel_s: float = 0
    run_queue_s: float = 0


@dataclass
class CpuTimeSample:
    """The totals of each role, at the start or the end of a phase."""

    time_s: float
    times: dict[str, CpuTimes]


@dataclass
class CounterSample:
    time_s: float
    counters: dict[str, float]


@dataclass
class PathChange:
    time_s: float
    filter_index: int
    is_in_path: bool


@dataclass
class ServerGroup:
    """From `time_s` on, the router chose among the servers `indexes`."""

    time_s: float
    indexes: list[int]
    hash_seed: int


@dataclass
class EventRecord:
    """When this machine began and finished scenario.event[index]. `step` is where a rotate event ended."""

    index: int
    start_time_s: float
    time_s: float
    step: RotationStep | None = None


@dataclass
class FloodTotals:
    scheduled: int
    sent: int


@dataclass
class Hardware:
    cpu_model: str
    usable_cores: int
    kernel: str


@dataclass
class RunSettings:
    """What all machines of a run agree on. `scenario` is already scaled."""

    name: str
    scenario: Scenario
    scale: float
    inventory: Inventory
    filter_capacity_pps: float | None = None
    not_applicable: list[str] = field(default_factory=list)


@dataclass
class MachineRecord:
    name: str
    settings: RunSettings
    hardware: Hardware
    start_time: int = 0
    node_start_s: float = 0  # the time that starting the nodes' processes took
    node_wait_s: float = 0  # and from then until every machine's nodes were ready
    node_samples: list[NodeSample] = field(default_factory=list)
    node_totals: list[NodeTotals] = field(default_factory=list)
    usage_samples: list[UsageSample] = field(default_factory=list)
    cpu_time_samples: list[CpuTimeSample] = field(default_factory=list)
    client_samples: list[CounterSample] = field(default_factory=list)
    flood_samples: list[CounterSample] = field(default_factory=list)
    router_samples: list[CounterSample] = field(default_factory=list)
    memif_samples: list[CounterSample] = field(default_factory=list)
    flood_totals: list[FloodTotals] = field(default_factory=list)
    path_changes: list[PathChange] = field(default_factory=list)
    server_groups: list[ServerGroup] = field(default_factory=list)
    events: list[EventRecord] = field(default_factory=list)
    node_crashes: list[str] = field(default_factory=list)
    lab_errors: list[str] = field(default_factory=list)


def flatten_counters(counters: dict[str, Any]) -> dict[str, float]:
    """The non-zero numbers in `counters` and in its direct sub-objects."""
    flat = {}
    for name, value in counters.items():
        items = (
            {f"{name}.{label}": item for label, item in value.items()}
            if type(value) is dict
            else {name: value}
        )
        flat.update({key: item for key, item in items.items() if type(item) in (int, float) and item})
    return flat


def read_hardware() -> Hardware:
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    models = (line.partition(":")[2].strip() for line in lines if line.startswith("model name"))
    return Hardware(next(models, platform.machine()), get_usable_core_count(), platform.release())


def write_machine_record(record: MachineRecord, directory: Path) -> None:
    (directory / RECORD_FILE_NAME).write_text(json.dumps(make_document(record)))


def read_machine_record(directory: Path) -> MachineRecord:
    path = directory / RECORD_FILE_NAME
    try:
        return parse_document(MachineRecord, json.loads(path.read_text()))
    except (OSError, ValueError, InputError) as error:
        raise InputError(f"cannot read {path}: {error}") from error

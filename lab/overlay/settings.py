"""The scenario and the inventory, which every machine reads."""

import ipaddress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal, TypeVar

from harness.errors import InputError
from linux.attempts import MAX_DURATION_S
from linux.network import MAX_SERVER_COUNT
from runner.schema import Range, parse_document, read_toml, require

Role = Literal["router", "filter", "server"]
Document = TypeVar("Document")


@dataclass
class Phase:
    name: str
    duration_s: Annotated[int, Range(1)]
    starts_rotation: bool = False
    # The faults come from outside. The run is invalid unless the router observes these during the phase.
    unreachable_filters: Annotated[int, Range(0)] = 0
    clock_spread_s: Annotated[float, Range(0)] = 0
    clock_step_s: Annotated[float, Range(0)] = 0


@dataclass
class Scenario:
    connection_rate: Annotated[float, Range(1)]
    min_flood_rate: Annotated[float, Range(0)]
    phase: Annotated[list[Phase], Range(1)]

    def __post_init__(self) -> None:
        require(self.get_duration_s() < MAX_DURATION_S,
                f"the phases last {self.get_duration_s()} s; expected less than {MAX_DURATION_S} s")

    def get_duration_s(self) -> int:
        return sum(phase.duration_s for phase in self.phase)

    def list_intervals(self) -> list[tuple[Phase, int, int]]:
        """Return each phase with its start and end, in seconds from the start of the run."""
        intervals, start_s = [], 0
        for phase in self.phase:
            intervals.append((phase, start_s, start_s := start_s + phase.duration_s))
        return intervals


@dataclass
class Machine:
    name: str
    address: str
    role: Role
    servers: Annotated[int, Range(1)] = 1  # of a server machine
    flood_rate: Annotated[float, Range(1)] | None = None  # of a filter machine's own source

    def __post_init__(self) -> None:
        try:
            ipaddress.IPv4Address(self.address)
        except ValueError as error:
            raise InputError(f"address of machine {self.name}: {error}") from error
        require((self.flood_rate is not None) == (self.role == "filter"),
                f"machine {self.name}: every filter machine needs a flood_rate, and no other takes one")
        require(self.servers == 1 or self.role == "server",
                f"machine {self.name}: only a server machine takes servers")


@dataclass
class Inventory:
    machine: list[Machine]

    def __post_init__(self) -> None:
        for key in ("name", "address"):
            require(len({getattr(machine, key) for machine in self.machine}) == len(self.machine),
                    f"each machine needs its own {key}")
        require(len(self.list_machines("router")) == 1, "expected exactly one machine with the role router")
        roles: tuple[Role, ...] = ("filter", "server")
        for role in roles:
            require(1 <= self.count_nodes(role) <= MAX_SERVER_COUNT,
                    f"there are {self.count_nodes(role)} {role}s; expected 1 to {MAX_SERVER_COUNT}")

    def list_machines(self, role: Role) -> list[Machine]:
        return [machine for machine in self.machine if machine.role == role]

    def count_nodes(self, role: Role) -> int:
        return sum(machine.servers for machine in self.list_machines(role))

    def get_host_numbers(self, machine: Machine) -> range:
        """The nodes of each role are numbered from 1, in file order."""
        machines = self.list_machines(machine.role)
        first_number = 1 + sum(other.servers for other in machines[:machines.index(machine)])
        return range(first_number, first_number + machine.servers)


@dataclass(frozen=True)
class Share:
    """One machine's part of a run."""

    scenario: Scenario
    inventory: Inventory
    machine: Machine
    start_time: float  # monotonic, so that the run may step the real clock
    directory: Path  # temporary

    def get_end_time(self) -> float:
        return self.start_time + self.scenario.get_duration_s()


def load_document(schema: type[Document], path: Path) -> Document:
    document = read_toml(path)
    try:
        return parse_document(schema, document)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error

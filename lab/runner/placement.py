"""Decides which processes run on which machine."""
import ipaddress
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

from harness.errors import InputError
from harness.host import get_own_loopback_address
from runner.scenario import NOT_EMPTY, ROLES, Count, PositiveCount, Role, Scenario
from runner.schema import Range, parse_document, read_toml, require
from runner.sizing import compute_worker_counts


@dataclass
class Machine:
    name: str
    address: str
    base_port: Annotated[int, Range(1024, 65535)] | None = None
    servers: Count = 0
    filters: Count = 0
    filter_workers: PositiveCount = 1
    server_queues: PositiveCount = 1
    router_workers: PositiveCount = 1
    flood_workers: Count = 0
    client_workers: Count = 0
    memif_workers: Count = 0

    def get_node_count(self, role: Role) -> int:
        return self.servers if role == "server" else self.filters

    def get_trunk_endpoint(self) -> str:
        """Its port follows the nodes'."""
        return self.format_endpoint((self.base_port or 0) + 2 * (self.servers + self.filters))

    def format_endpoint(self, port: int) -> str:
        return f"[{self.address}]:{port}" if ":" in self.address else f"{self.address}:{port}"


@dataclass
class Inventory:
    machine: Annotated[list[Machine], NOT_EMPTY]

    def list_client_hosts(self) -> list[str]:
        """The address of each client shard."""
        return [item.address for item in self.machine for _ in range(item.client_workers)]


@dataclass(frozen=True)
class NodePlacement:
    """Port 0 in an endpoint means any free port."""

    role: Role
    index: int
    machine_name: str
    tunnel_endpoint: str
    admin_endpoint: str


def make_local_inventory(scenario: Scenario, core_count: int) -> Inventory:
    """One machine on loopback, with worker counts sized from the scenario's peak load."""
    counts = compute_worker_counts(scenario, core_count)
    machine = Machine(
        name="local",
        address=get_own_loopback_address(),
        servers=scenario.fleet.servers,
        filters=scenario.fleet.filters,
        filter_workers=counts.per_filter,
        router_workers=counts.router,
        flood_workers=counts.flood,
        client_workers=counts.clients,
        memif_workers=counts.memif,
    )
    return Inventory([machine])


def load_inventory(path: Path, scenario: Scenario) -> Inventory:
    document = read_toml(path)
    try:
        inventory = parse_document(Inventory, document)
        _check_inventory(inventory.machine, scenario)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    return inventory


def place_nodes(inventory: Inventory) -> list[NodePlacement]:
    """Numbers nodes in inventory order. Each takes two consecutive ports from its machine's base_port."""
    placements = []
    next_index = dict.fromkeys(ROLES, 0)
    for machine in inventory.machine:
        roles = [role for role in ROLES for _ in range(machine.get_node_count(role))]
        for position, role in enumerate(roles):
            tunnel, admin = (
                machine.format_endpoint(machine.base_port + 2 * position + offset if machine.base_port else 0)
                for offset in (0, 1)
            )
            placements.append(NodePlacement(role, next_index[role], machine.name, tunnel, admin))
            next_index[role] += 1
    return placements


def _check_inventory(machines: list[Machine], scenario: Scenario) -> None:
    require(len({machine.name for machine in machines}) == len(machines), "machine names must be unique")
    for machine in machines:
        require(re.fullmatch(r"\w[\w.-]*", machine.name), f"machine name {machine.name!r} is not a file name")
        try:
            ipaddress.ip_address(machine.address)
        except ValueError as error:
            raise InputError(f"machine {machine.name}: {error}") from error
        port_count = 2 * (machine.servers + machine.filters) + 1
        require(
            port_count == 1 or (machine.base_port and machine.base_port + port_count <= 65536),
            f"machine {machine.name} needs a base_port that starts a range of {port_count} ports",
        )
    for role in ROLES:
        placed_count = sum(machine.get_node_count(role) for machine in machines)
        expected_count = scenario.fleet.get_node_count(role)
        require(
            placed_count == expected_count, f"{placed_count} {role}s, but the scenario has {expected_count}"
        )
    for machine in machines:
        require(
            bool(machine.memif_workers) == (scenario.lab.filters == "dpdk" and machine.filters > 0),
            f"machine {machine.name} needs memif_workers if it has DPDK filters, and only then",
        )
    require(any(machine.client_workers for machine in machines), "no machine has client_workers")
    require(
        all(map(scenario.is_memif_flood, scenario.list_forged_floods()))
        or any(machine.flood_workers for machine in machines),
        "no machine has flood_workers",
    )
    for machine in machines:
        require(
            machine.client_workers or not machine.flood_workers,
            f"machine {machine.name} needs client_workers, so that its flood shares a router with players",
        )
    require(
        not any(event.action.startswith("rotate") for event in scenario.event)
        and not any(flood.capacity_multiple for flood in scenario.flood),
        "the scenario uses rotate, rotate_emergency or capacity_multiple, which need a single machine",
    )

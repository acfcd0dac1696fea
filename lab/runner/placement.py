"""Decides which processes run on which machine, and with how many workers."""
import ipaddress
import itertools
import math
import os
import re
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

from runner.scenario import NOT_EMPTY, ROLES, Count, PositiveCount, Role, Scenario
from runner.schema import InputError, Range, parse_document, read_toml, require

# The load that one worker is given, about half of what it can carry, so that queues stay short.
# Each pair is for one packet per datagram and for full bundles (journal/lab-runner.md).
FLOOD_PACKETS_PER_WORKER = (6e6, 20e6)
ROUTER_PACKETS_PER_WORKER = (1.5e6, 15e6)
FILTER_PACKETS_PER_WORKER = (4e6, 25e6)
FULL_BUNDLE_PACKET_COUNT = 24
CONNECTIONS_PER_CLIENT_WORKER = 30_000
REQUESTS_PER_CLIENT_WORKER = 200_000
SESSIONS_PER_CLIENT_WORKER = 1_000_000
FORGED_REPLIES_PER_CLIENT_WORKER = (15e6, 60e6)
# The share of the usable cores that these workers may fill. The servers need the rest.
WORKER_CORE_SHARE = 0.6


@dataclass
class Machine:
    name: str
    address: str
    base_port: Annotated[int, Range(1024, 65535)] | None = None
    servers: Count = 0
    filters: Count = 0
    filter_workers: PositiveCount = 1
    router_workers: PositiveCount = 1
    flood_workers: Count = 0
    client_workers: Count = 0

    def get_node_count(self, role: Role) -> int:
        return self.servers if role == "server" else self.filters

    def format_endpoint(self, port: int) -> str:
        return f"[{self.address}]:{port}" if ":" in self.address else f"{self.address}:{port}"


@dataclass
class Inventory:
    machine: Annotated[list[Machine], NOT_EMPTY]


@dataclass(frozen=True)
class NodePlacement:
    """Port 0 in an endpoint means any free port."""

    role: Role
    index: int
    machine_name: str
    tunnel_endpoint: str
    admin_endpoint: str


def get_usable_core_count() -> int:
    """The cores in the affinity mask, or fewer under a cgroup quota."""
    core_count = len(os.sched_getaffinity(0))
    try:
        quota, period = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        return max(1, min(core_count, int(quota) // int(period)))
    except (OSError, ValueError):  # no cgroup v2, or a quota of "max"
        return core_count


def get_own_loopback_address() -> str:
    """Unique to this process, so that no other program takes the ports of a node while it is down."""
    return str(ipaddress.IPv4Address("127.64.0.0") + os.getpid())  # process ids have at most 22 bits


def _count_fewest_in_path(scenario: Scenario) -> int:
    """The smallest number of filters that ever share the flood."""
    path: set[tuple[Role, int]] = set()
    sizes = []
    for _, events in itertools.groupby(scenario.event, lambda event: event.at_s):
        for event in events:
            if event.action == "insert":
                path.update(event.get_nodes())
            elif event.action in ("remove", "kill", "restart", "pause", "partition"):
                path.difference_update(event.get_nodes())
        sizes.append(len(path))
    return min(filter(None, sizes), default=1)


def make_local_inventory(scenario: Scenario, core_count: int) -> Inventory:
    """One machine on loopback, with worker counts sized from the scenario's peak load."""
    settings = scenario.lab
    bundle_share = min(1, math.log(settings.packets_per_datagram, FULL_BUNDLE_PACKET_COUNT))

    def compute_flood_demand(rates: tuple[float, float]) -> float:
        return scenario.get_peak_flood_rate() / (rates[0] + bundle_share * (rates[1] - rates[0]))

    player_demand = (
        scenario.get_peak_arrival_rate() / CONNECTIONS_PER_CLIENT_WORKER
        + scenario.sessions.request_rate / REQUESTS_PER_CLIENT_WORKER
    )
    flood_demand = compute_flood_demand(FLOOD_PACKETS_PER_WORKER)
    router_demand = compute_flood_demand(ROUTER_PACKETS_PER_WORKER) + player_demand / 2
    filter_demand = compute_flood_demand(FILTER_PACKETS_PER_WORKER)
    client_demand = max(
        player_demand + compute_flood_demand(FORGED_REPLIES_PER_CLIENT_WORKER),
        scenario.sessions.count / SESSIONS_PER_CLIENT_WORKER,
    )
    total_demand = flood_demand + router_demand + filter_demand + client_demand
    supply = min(1, WORKER_CORE_SHARE * core_count / max(total_demand, 1))

    def count_workers(demand: float) -> int:
        return max(1, math.ceil(demand * supply))

    router_workers = settings.router_workers or count_workers(router_demand)
    # Each client worker sends through one router worker, so only a multiple loads them evenly.
    client_workers = router_workers * math.ceil(count_workers(client_demand) / router_workers)
    machine = Machine(
        name="local",
        address=get_own_loopback_address(),
        servers=scenario.fleet.servers,
        filters=scenario.fleet.filters,
        filter_workers=settings.filter_workers
        or count_workers(filter_demand / _count_fewest_in_path(scenario)),
        router_workers=router_workers,
        flood_workers=(settings.flood_workers or count_workers(flood_demand)) if scenario.flood else 0,
        client_workers=settings.client_workers or client_workers,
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
        port_count = 2 * (machine.servers + machine.filters)
        require(
            not port_count or (machine.base_port and machine.base_port + port_count <= 65536),
            f"machine {machine.name} needs a base_port that starts a range of {port_count} ports",
        )
    for role in ROLES:
        placed_count = sum(machine.get_node_count(role) for machine in machines)
        expected_count = scenario.fleet.get_node_count(role)
        require(
            placed_count == expected_count, f"{placed_count} {role}s, but the scenario has {expected_count}"
        )
    require(any(machine.client_workers for machine in machines), "no machine has client_workers")
    require(
        not scenario.flood or any(machine.flood_workers for machine in machines),
        "no machine has flood_workers",
    )
    for machine in machines:
        require(
            machine.client_workers or not machine.flood_workers,
            f"machine {machine.name} needs client_workers, so that its flood shares a router with players",
        )
    require(
        all(event.role for event in scenario.event)
        and not any(flood.capacity_multiple for flood in scenario.flood),
        "the scenario uses rotate, rotate_emergency or capacity_multiple, which need a single machine",
    )

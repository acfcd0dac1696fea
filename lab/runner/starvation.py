"""The machines whose hypervisor withheld too much CPU time, and the connections that depended on them."""
import numpy

from harness.host import MAX_STOLEN_SHARE
from runner.client_records import ClientRecords, Mask, select_filters
from runner.outages import list_paths
from runner.placement import place_nodes
from runner.results import Results
from runner.series import compute_rates


def measure_stolen_shares(results: Results) -> dict[str, float]:
    """The share of each machine's CPU time that its hypervisor withheld during the run."""
    edges_s = numpy.array([0, results.scenario.duration_s], float)
    return {
        machine.name: float(
            compute_rates([(item.time_s, item.stolen_seconds) for item in machine.usage_samples], edges_s)[0]
        )
        for machine in results.machines
    }


def _find_starved_machines(results: Results) -> dict[str, float]:
    return {name: share for name, share in measure_stolen_shares(results).items() if share > MAX_STOLEN_SHARE}


def describe_starved_machines(results: Results) -> list[str]:
    """The reasons why a failure says nothing about the product."""
    return [
        f"{share:.0%} of the CPU time of machine {name} was stolen; "
        f"a failure counts only up to {MAX_STOLEN_SHARE:.0%}"
        for name, share in _find_starved_machines(results).items()
    ]


def _find_starved_connections(results: Results) -> Mask:
    names, connections = _find_starved_machines(results), results.clients.connections
    nodes = [node for node in place_nodes(results.settings.inventory) if node.machine_name in names]
    machine_indexes = [index for index, machine in enumerate(results.machines) if machine.name in names]
    is_starved = numpy.isin(results.clients.machine_indexes, machine_indexes)
    is_starved |= numpy.isin(results.server_indexes, [node.index for node in nodes if node.role == "server"])
    filter_indexes = [node.index for node in nodes if node.role == "filter"]
    for start_s, end_s, path in list_paths(results):
        positions = [position for position, index in enumerate(path) if index in filter_indexes]
        is_outside = (connections["scheduled_s"] >= end_s) | (connections["response_s"] < start_s)
        is_routed = numpy.isin(select_filters(connections["tuple_hash"], len(path)), positions)
        is_starved |= is_routed & ~is_outside
    return is_starved


def omit_starved_connections(results: Results) -> Results:
    """Keeps the connections whose client, filter and server were not starved, without their requests."""
    clients, is_kept = results.clients, ~_find_starved_connections(results)
    return Results(
        results.machines,
        ClientRecords(
            clients.connections[is_kept],
            clients.requests[:0],
            clients.request_rows[:0],
            clients.machine_indexes[is_kept],
        ),
    )

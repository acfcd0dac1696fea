"""Whether the lab delivered the load and the events that the scenario asks for."""
import math
from collections.abc import Iterator

from runner.client_records import Kind, Outcome, has_happened
from runner.outages import list_faults
from runner.placement import place_nodes
from runner.results import Results
from runner.scenario import Event
from runner.timeline import SECRET_STEPS

MIN_DELIVERED_SHARE = 0.98
MAX_START_DELAY_S = 0.1
# Random arrivals may fall this many standard deviations short of their mean.
MAX_DEVIATIONS = 5
MAX_EVENT_DELAY_S = 1
# Their duration is the product's, so only their start can be late.
LONG_ACTIONS = ("restart", "rotate", "rotate_emergency")


def list_shortfalls(results: Results) -> list[str]:
    """The reasons why the run is invalid."""
    errors = [error for machine in results.machines for error in machine.lab_errors]
    if reasons := [*dict.fromkeys(errors), *_list_missing_machines(results)]:
        return reasons
    return [*_list_late_events(results)] + [
        f"{subject}: {delivered:,.0f} of {expected:,.0f} ({delivered / expected:.1%}); a valid run needs 98%"
        for subject, delivered, expected in _list_deliveries(results)
        if delivered < MIN_DELIVERED_SHARE * expected
    ]


def _list_missing_machines(results: Results) -> Iterator[str]:
    """A machine may be lost if it holds only filters, and the scenario kills or destroys them for good."""
    inventory = results.settings.inventory
    faults = list_faults(results, "kill", "destroy")
    dead = {(fault.role, fault.index) for fault in faults if fault.end_s == math.inf}
    needed = {node.machine_name for node in place_nodes(inventory) if (node.role, node.index) not in dead}
    needed |= {machine.name for machine in inventory.machine if machine.client_workers or machine.servers}
    for name in sorted(needed - {machine.name for machine in results.machines}):
        yield f"the records of machine {name} are missing"


def _get_event_deadline_s(events: list[Event], event: Event) -> float:
    """A rotation step must also be complete before the next step is due, or that one may overtake it."""
    next_step_times_s = [
        other.at_s
        for other in events
        if other.at_s > event.at_s
        and other.action != event.action
        and {event.action, other.action} <= SECRET_STEPS.keys()
    ]
    return min([event.at_s + MAX_EVENT_DELAY_S, *next_step_times_s])


def _list_late_events(results: Results) -> Iterator[str]:
    events = results.scenario.event
    for machine in results.machines:
        for record in machine.events:
            event = events[record.index]
            time_s = record.start_time_s if event.action in LONG_ACTIONS else record.time_s
            if time_s > (deadline_s := _get_event_deadline_s(events, event)):
                yield (
                    f"machine {machine.name} applied event[{record.index}] ({event.action} at "
                    f"{event.at_s:g} s) at {time_s:.2f} s; a valid run needs it by {deadline_s:g} s"
                )


def _subtract_noise(mean: float, burst_size: float = 1) -> float:
    return max(0, mean - MAX_DEVIATIONS * math.sqrt(mean * (2 * burst_size - 1)))


def _list_deliveries(results: Results) -> Iterator[tuple[str, float, float]]:
    scenario, connections = results.scenario, results.clients.connections
    for index in range(len(scenario.flood)):
        scheduled, sent = results.count_flood_packets(index)
        yield f"packets of flood[{index}] sent", sent, scheduled
    memif = results.sum_memif_counters()
    yield "packets of the flood offered on memif", memif["flood_offered"], memif["flood_scheduled"]
    routed_count = memif["routed_sent"] + memif["routed_ring_drops"]
    yield "packets carried by the memif gateway", routed_count, routed_count + memif["lab_drops"]
    sent_count = results.sum_flood_counters()["packets_sent"] + results.sum_client_counters()["packets_sent"]
    if scenario.flood:
        yield "packets received by the routers", results.sum_router_counters()["from_edge"], sent_count

    kinds = connections["kind"]
    is_on_time = connections["first_syn_s"] - connections["scheduled_s"] <= MAX_START_DELAY_S
    attempt_count = int((kinds == Kind.ATTEMPT).sum())
    expected_count = _subtract_noise(scenario.get_expected_attempt_count(), scenario.clients.burst_size)
    yield "attempts started on time", (is_on_time & (kinds == Kind.ATTEMPT)).sum(), max(
        attempt_count, expected_count
    )
    is_started = connections["outcome"] != Outcome.NO_FREE_PORT
    is_connected = has_happened(connections["syn_ack_s"])
    yield "sessions opened", (is_connected & (kinds == Kind.SESSION)).sum(), scenario.sessions.count
    for index, flood in enumerate(scenario.flood):
        if not flood.is_forged():
            is_selected = (kinds == Kind.BOT) & (connections["index"] == index)
            expected_count = max(is_selected.sum(), _subtract_noise(flood.count_scheduled()))
            yield f"bots of flood[{index}] started on time", (is_on_time & is_selected).sum(), expected_count
    for index, probe in enumerate(scenario.probe):
        is_selected = (kinds == Kind.PROBE) & (connections["index"] == index)
        yield f"connections of probe[{index}] started", (is_started & is_selected).sum(), probe.count
    # A session that has ended sends no more requests, which is no fault of the generator.
    if (connections["outcome"][kinds == Kind.SESSION] == Outcome.OK).all():
        expected_count = _subtract_noise(scenario.sessions.request_rate * scenario.duration_s)
        yield "session requests sent", (~results.clients.requests["is_final"]).sum(), expected_count

"""Reads, overrides, validates and scales scenarios."""
import copy
import ipaddress
import itertools
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.errors import InputError
from runner.scenario import SOURCE_RATE_RANGE, Event, Flood, Role, Scenario
from runner.schema import parse_document, read_toml, require

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[1] / "scenarios"
LAB_NETWORKS = ("198.18.0.0/15", "240.0.0.0/4", "192.0.2.0/24", "2001:db8::/32")
# Scaling keeps enough probes for "at least 99%" to say something, and enough CPU for a node to start.
MIN_SCALED_PROBE_COUNT = 20
MIN_SCALED_CORES = 0.01
# At a loss of 0.1%, the emulated path alone makes one attempt in 250,000 late. To tell that from a violation
# of 99.9%, each stack and the busiest addresses need thousands of attempts. These give them enough in a
# scaled-down run.
SMALL_SAMPLE_OVERRIDES = [
    "clients.stack_mix={windows=1, linux=1, apple=1, freebsd=1, mss_only=1}",
    "clients.source_zipf=1.1",
]


def load_scenario(path: Path, overrides: Sequence[str] = ()) -> Scenario:
    document = read_toml(path)
    for override in overrides:
        _apply_override(document, override)
    try:
        return parse_scenario(document)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def parse_scenario(document: dict[str, Any]) -> Scenario:
    scenario = parse_document(Scenario, document)
    _check_addresses(scenario)
    _check_traffic(scenario)
    for index, event in enumerate(scenario.event):
        _check_event(scenario, event, f"event[{index}]")
    scenario.event.sort(key=lambda event: event.at_s)
    after_rotate = itertools.dropwhile(lambda event: not event.action.startswith("rotate"), scenario.event)
    for event in after_rotate:
        require(
            not event.action.endswith("_secret"), f"{event.action} at {event.at_s} s follows a rotate event"
        )
    destroyed_nodes: set[tuple[Role, int]] = set()
    for event in scenario.event:
        require(
            event.action != "restart" or destroyed_nodes.isdisjoint(event.get_nodes()),
            f"{event.format_label()} at {event.at_s} s includes a node that has been destroyed",
        )
        destroyed_nodes.update(event.get_nodes() if event.action == "destroy" else [])
    require(
        scenario.lab.servers == "syntick" or scenario.lab.nodes == "linux",
        f"--servers {scenario.lab.servers} needs --nodes linux",
    )
    _check_filters(scenario)
    _check_cpu_baseline(scenario)
    if scenario.peak_flood_pps is not None:
        require(scenario.get_peak_flood_rate(), "peak_flood_pps needs a forged flood with a positive rate")
        scenario.set_peak_flood_rate(scenario.peak_flood_pps)
        scenario.peak_flood_pps = None
    return scenario


def scale_scenario(original: Scenario, factor: float) -> Scenario:
    """Multiplies rates, counts, resource limits and the lab's own workers. Times and node counts stay."""

    def scale_count(count: int, minimum: int = 1) -> int:
        return max(round(count * factor), min(count, minimum))

    scenario = copy.deepcopy(original)
    scenario.clients.arrival_rate = [(start, rate * factor) for start, rate in scenario.clients.arrival_rate]
    scenario.sessions.count = scale_count(scenario.sessions.count)
    scenario.sessions.request_rate *= factor
    for name in ("max_connections", "standby_rate", "max_reply_rate", "max_unproven_reply_rate"):
        if limit := getattr(scenario.fleet, name):
            setattr(scenario.fleet, name, scale_count(limit))
    if rate := scenario.fleet.max_source_connection_rate:
        rate = min(max(rate * factor, SOURCE_RATE_RANGE.minimum), SOURCE_RATE_RANGE.maximum)
        scenario.fleet.max_source_connection_rate = round(rate, 6)
    for flood in scenario.flood:
        flood.rate_pps *= factor
    scenario.lab.max_server_flood_pps = scale_count(scenario.lab.max_server_flood_pps)
    for probe in scenario.probe:
        probe.count = scale_count(probe.count, MIN_SCALED_PROBE_COUNT)
    for event in scenario.event:
        if event.action == "limit_cpu" and event.value:
            event.value = max(event.value * factor, min(event.value, MIN_SCALED_CORES))
    for name in ("router_workers", "flood_workers", "memif_workers", "client_workers"):
        if worker_count := getattr(scenario.lab, name):
            setattr(scenario.lab, name, scale_count(worker_count))
    if scenario.lab.pin_workers and factor < 1:  # a scaled-down run is for a small or shared machine
        scenario.lab.pin_workers = None
    criteria = scenario.pass_
    criteria.max_broken_sessions = scale_count(criteria.max_broken_sessions)
    criteria.max_half_accepted = scale_count(criteria.max_half_accepted)
    if criteria.min_handshakes_in_flight is not None:
        criteria.min_handshakes_in_flight = scale_count(criteria.min_handshakes_in_flight)
    if criteria.min_refused_attempts is not None:
        criteria.min_refused_attempts = scale_count(criteria.min_refused_attempts)
    if criteria.max_server_core_increase is not None:
        criteria.max_server_core_increase *= factor
    return scenario


def _apply_override(document: dict[str, Any], override: str) -> None:
    """`override` is KEY=VALUE with a dotted KEY, in which a number selects an array element."""
    key, _, text = override.partition("=")
    *parents, name = key.strip().split(".")
    try:
        container: Any = document
        for parent in parents:
            container = (
                container[int(parent)] if isinstance(container, list) else container.setdefault(parent, {})
            )
        container[int(name) if isinstance(container, list) else name] = tomllib.loads(f"value = {text}")[
            "value"
        ]
    except (ValueError, IndexError, TypeError, AttributeError) as error:
        raise InputError(
            f"--set {override}: expected KEY=TOML_VALUE, such as fleet.servers=4 ({error})"
        ) from error


def _check_filters(scenario: Scenario) -> None:
    fleet, is_dpdk = scenario.fleet, scenario.lab.filters == "dpdk"
    require(
        fleet.spare_filters < max(1, fleet.filters),
        f"fleet.spare_filters is {fleet.spare_filters}; it must be below fleet.filters, {fleet.filters}",
    )
    require(not is_dpdk or fleet.filters, "--filters dpdk needs a positive fleet.filters")
    require(
        not is_dpdk or not any(flood.capacity_multiple for flood in scenario.flood),
        "capacity_multiple does not apply to --filters dpdk; set rate_pps",
    )
    for key in ("min_flood_answered", "min_flood_screened"):
        require(is_dpdk or getattr(scenario.pass_, key) is None, f"pass.{key} needs --filters dpdk")


def _check_cpu_baseline(scenario: Scenario) -> None:
    if scenario.pass_.max_server_core_increase is not None:
        start_s, end_s = scenario.flood[0].interval_s if scenario.flood else (0, 0)
        require(
            start_s < min(end_s, scenario.duration_s),
            "pass.max_server_core_increase needs a flood[0] that starts before its end and duration_s",
        )


def _check_flood_keys(flood: Flood, key: str) -> None:
    require(flood.kind != "replay" or not flood.sent_twice, f"{key}.sent_twice does not apply to replay")
    if flood.is_forged():
        require(flood.idle_duration_s is None, f"{key}.idle_duration_s does not apply to {flood.kind}")
        return
    require(flood.idle_duration_s is not None, f"missing key {key}.idle_duration_s, which {flood.kind} needs")
    for name in ("layout", "source", "tuple_count", "sent_twice"):
        require(getattr(flood, name) == getattr(Flood, name), f"{key}.{name} does not apply to {flood.kind}")


def _check_prefix(text: str, key: str) -> int:
    """Returns the IP version."""
    try:
        network: Any = ipaddress.ip_network(text, strict=False)
    except ValueError as error:
        raise InputError(f"{key}: {error}") from error
    allowed = [ipaddress.ip_network(prefix) for prefix in LAB_NETWORKS]
    require(
        any(network.version == other.version and network.subnet_of(other) for other in allowed),
        f"{key} has {text}; lab addresses must be within {', '.join(LAB_NETWORKS)}",
    )
    return int(network.version)


def _check_addresses(scenario: Scenario) -> None:
    versions = {"fleet.service_endpoints": set[int]()}
    for endpoint in scenario.fleet.service_endpoints:
        address, _, port = endpoint.rpartition(":")
        require(
            port.isdecimal() and 0 < int(port) < 65536 and (":" in address) == address.startswith("["),
            f"fleet.service_endpoints has {endpoint!r}; expected ADDR:PORT or [ADDR]:PORT",
        )
        versions["fleet.service_endpoints"].add(_check_prefix(address.strip("[]"), "fleet.service_endpoints"))
    prefix_lists = {"clients.source_prefixes": scenario.clients.source_prefixes}
    for index, flood in enumerate(scenario.flood):
        key = f"flood[{index}].source_prefixes"
        if not flood.is_forged():  # bots may be of one family
            for prefix in flood.source_prefixes or []:
                _check_prefix(prefix, key)
        elif flood.source == "random" and flood.source_prefixes is not None:
            prefix_lists[key] = flood.source_prefixes
    for key, prefixes in prefix_lists.items():
        versions[key] = {_check_prefix(prefix, key) for prefix in prefixes}
    fraction = scenario.clients.ipv6_fraction
    for key, present in versions.items():
        for version, share in ((4, 1 - fraction), (6, fraction)):
            require(
                share == 0 or version in present,
                f"clients.ipv6_fraction is {fraction}, but {key} has no IPv{version} entry",
            )


def _check_traffic(scenario: Scenario) -> None:
    clients = scenario.clients
    for key, steps in (("arrival_rate", clients.arrival_rate), ("rtt_ms", clients.rtt_ms)):
        positions = [position for position, _ in steps]
        require(positions == sorted(positions), f"clients.{key} is {steps}; its first column must ascend")
    require(sum(clients.stack_mix.values()), "clients.stack_mix needs a positive weight")
    require(sum(weight for _, weight in clients.mss_mix), "clients.mss_mix needs a positive weight")
    sessions = scenario.sessions
    require(
        sessions.count or not sessions.request_rate, "sessions.request_rate needs a positive sessions.count"
    )
    intervals = {
        f"pass.exempt_intervals_s[{index}]": interval
        for index, interval in enumerate(scenario.pass_.exempt_intervals_s)
    }
    for index, flood in enumerate(scenario.flood):
        intervals[f"flood[{index}].interval_s"] = flood.interval_s
        _check_flood_keys(flood, f"flood[{index}]")
        require(not flood.pulse_s or flood.pulse_s[0] > 0, f"flood[{index}].pulse_s needs a positive on time")
        require(
            flood.source != "session_tuples" or sessions.count,
            f"flood[{index}].source is session_tuples, but sessions.count is 0",
        )
        require(
            flood.capacity_multiple is None or (flood.kind == "syn" and scenario.fleet.filters),
            f'flood[{index}].capacity_multiple needs kind = "syn" and a filter',
        )
    for index, probe in enumerate(scenario.probe):
        intervals[f"probe[{index}].interval_s"] = probe.interval_s
    for index, (start, end) in enumerate(phase.interval_s for phase in scenario.phase):
        require(start < end, f"phase[{index}].interval_s is [{start}, {end}]; the start must precede the end")
    for key, (start, end) in intervals.items():
        require(start <= end, f"{key} is [{start}, {end}]; the start must not follow the end")


def _check_event(scenario: Scenario, event: Event, key: str) -> None:
    is_rotation = event.action in ("rotate", "rotate_emergency")
    if is_rotation or event.action in ("limit_cpu", "step_clock"):
        require(event.value is not None, f"missing key {key}.value, which {event.action} needs")
        require(event.action == "step_clock" or (event.value or 0) >= 0, f"{key}.value must not be negative")
    require(
        is_rotation or event.expected_step is None, f"{key}.expected_step does not apply to {event.action}"
    )
    if is_rotation or event.action == "rehash":
        require(event.role is None and event.index_range is None, f"{key}: {event.action} takes no nodes")
        return
    if event.role is None or event.index_range is None:
        raise InputError(f"{key} needs role and index_range")
    first, last = event.index_range
    node_count = scenario.fleet.get_node_count(event.role)
    require(
        first <= last < node_count,
        f"{key}.index_range is [{first}, {last}], but the {node_count} {event.role}s are indexed from 0",
    )

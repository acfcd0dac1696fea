"""Removes from a scenario what cannot apply to Linux nodes, and names each part."""

import copy

from runner.scenario import Action, Event, PassCriteria, Probe, Role, Scenario

# Linux forgets a half-open connection after its last SYN-ACK, with the default tcp_synack_retries.
LINUX_HANDSHAKE_TIMEOUT_S = 60
# Linux's retransmission timeout without an RTT sample.
SLOW_RECOVERY_S = 3
CRITERION_REASONS = {
    "min_killed_sessions_reset": "a Linux host keeps its sessions when its syntick process is killed",
    "require_forged_timeouts": "Linux keeps an idle connection until the application closes it",
}


def _find_event_reason(scenario: Scenario, event: Event, is_stock: bool) -> str | None:
    if event.action == "limit_cpu" and event.role and scenario.is_in_kernel(event.role):
        return "packets are processed in the kernel, which a limit on the process does not slow"
    is_host_event = event.role == "server" and event.action in ("partition", "heal", "destroy")
    if is_stock and not is_host_event and event.action != "rehash":
        return "stock servers have no syntick process or keyring, and would reset a filter's cookies"
    return None


def _select_nodes(scenario: Scenario, action: Action) -> set[tuple[Role, int]]:
    return {node for event in scenario.event if event.action == action for node in event.get_nodes()}


def _needs_cookie(probe: Probe) -> bool:
    is_held_long = probe.mode == "delay_completion" and probe.delay_s > LINUX_HANDSHAKE_TIMEOUT_S
    return probe.mode == "other_server" or is_held_long


def has_slow_loss_recovery(scenario: Scenario) -> bool:
    """Whether the path can lose a response that the server retransmits only after 3 s."""
    clients = scenario.clients
    return scenario.lab.nodes == "linux" and clients.loss > 0 and clients.stack_mix.get("mss_only", 0) > 0


def adapt_scenario(original: Scenario, machine_count: int = 1) -> tuple[Scenario, list[str]]:
    """Returns the scenario to run, and one note for each part of `original` that it leaves out or changes."""
    scenario, notes = copy.deepcopy(original), list[str]()
    has_feeds = scenario.has_peers() or scenario.has_simulated_peers()
    if not has_feeds and scenario.fleet.peers is not False and scenario.pass_.min_flood_screened:
        notes.append("pass.min_flood_screened: the filters need fleet.peers, and servers that are not stock")
        scenario.pass_.min_flood_screened = None
    if scenario.lab.nodes == "simulated":
        if scenario.fleet.peers and machine_count > 1:
            notes.append("fleet.peers: simulated servers share their sessions only on one machine")
            scenario.fleet.peers = False
        return scenario, notes
    is_stock = scenario.lab.servers == "stock"
    criterion_reasons = dict(CRITERION_REASONS)

    scenario.event = []
    for event in original.event:
        if reason := _find_event_reason(scenario, event, is_stock):
            notes.append(f"{event.format_label()} at {event.at_s:g} s: {reason}")
        else:
            scenario.event.append(event)
    if scenario.fleet.max_connections:
        criterion_reasons["min_refused_attempts"] = "a full Linux server answers the SYN, and then resets"
    if scenario.fleet.max_source_connection_rate and scenario.is_in_kernel("filter"):
        notes.append("fleet.max_source_connection_rate: an XDP filter has no such limit; use --filters dpdk")
        scenario.fleet.max_source_connection_rate = None
    if is_stock:
        criterion_reasons["min_handshakes_in_flight"] = "the path never changes"
    for key, reason in criterion_reasons.items():
        if getattr(scenario.pass_, key):
            notes.append(f"pass.{key}: {reason}")
            setattr(scenario.pass_, key, getattr(PassCriteria, key))
    if has_slow_loss_recovery(scenario):
        notes.append(
            "the response time of admitted mss_only clients with random loss: without timestamps or SACK, "
            f"Linux first retransmits after {SLOW_RECOVERY_S} s, as with its own cookies, so their deadline "
            "is that much later"
        )
    if _select_nodes(scenario, "stop_source") & _select_nodes(scenario, "restart"):
        notes.append("the check of a node that restarts without its keyring: its BPF program has a key lease")

    for index, probe in enumerate(scenario.probe):
        if is_stock and (_needs_cookie(probe) or probe.mode == "old_secret"):
            notes.append(
                f"probe[{index}].expected: {probe.mode} needs the fleet's cookies, so it is not scored"
            )
            probe.expected = "report"
        elif _needs_cookie(probe) and scenario.fleet.syn_cookies is None:
            notes.append(f'Linux\'s own handshake: probe[{index}] needs fleet.syn_cookies = "always"')
            scenario.fleet.syn_cookies = "always"
    return scenario, notes

"""Divides the memif floods among several filter machines. These hear no router, so they follow the events."""
import dataclasses
import itertools
import math

from runner.scenario import Flood, Scenario

LEAVING_ACTIONS = ("kill", "destroy", "pause", "partition")
RETURNING_ACTIONS = ("restart", "resume", "heal")


def list_filter_paths(scenario: Scenario) -> dict[float, set[int]]:
    """The filters that are in the path from each time on."""
    inserted: set[int] = set()
    down: set[int] = set()
    primaries = set(range(scenario.fleet.filters - scenario.fleet.spare_filters))
    paths: dict[float, set[int]] = {0: set()}
    for event in scenario.event:
        indexes = {index for role, index in event.get_nodes() if role == "filter"}
        if event.action in ("insert", "remove"):
            inserted = inserted | indexes if event.action == "insert" else inserted - indexes
        elif event.action in (*LEAVING_ACTIONS, *RETURNING_ACTIONS):
            down = down | indexes if event.action in LEAVING_ACTIONS else down - indexes
        path = (inserted - down) & primaries or inserted - down
        if path != paths[max(paths)]:
            paths[event.at_s] = path
    return paths


def select_flood_share(scenario: Scenario, filter_indexes: set[int]) -> list[Flood]:
    """The memif floods of the machine with `filter_indexes`: an equal share for each filter in the path."""
    floods = [flood for flood in scenario.flood if scenario.is_memif_flood(flood)]
    all_indexes = set(range(scenario.fleet.filters))
    steps: list[tuple[float, float]] = []
    for time_s, path in list_filter_paths(scenario).items():
        share = len((path or all_indexes) & filter_indexes) / len(path or all_indexes)
        if not steps or share != steps[-1][1]:
            steps.append((time_s, share))
    parts = []
    for (start_s, share), (end_s, _) in itertools.pairwise([*steps, (math.inf, 0)]):
        for flood in floods:
            interval_s = (max(start_s, flood.interval_s[0]), min(end_s, flood.interval_s[1]))
            if share and interval_s[0] < interval_s[1]:
                rate_pps = share * flood.rate_pps
                parts.append(dataclasses.replace(flood, interval_s=interval_s, rate_pps=rate_pps))
    return parts

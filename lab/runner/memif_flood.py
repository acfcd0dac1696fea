"""What became of the SYN flood that the memif gateway sent to DPDK filters."""

import itertools
from dataclasses import dataclass

from runner.leaks import list_unprotected_intervals
from runner.results import Results


@dataclass
class MemifFlood:
    """Counts of frames. `undelivered` had no filter to answer them, and the lab could not carry them on."""

    scheduled: int
    offered: int
    answered: int
    wrong_replies: int
    dropped_at_full_rings: int
    sent_to_servers: int
    undelivered: int
    router_frames_dropped: int
    # Of the frames that were offered while healthy filters were in the path.
    answered_share: float | None


def _compute_answered_share(results: Results) -> float | None:
    unprotected = list_unprotected_intervals(results)
    pairs = [
        (earlier.counters, later.counters)
        for earlier, later in itertools.pairwise(results.machines[0].memif_samples)
        if not any(earlier.time_s < end_s and start_s < later.time_s for start_s, end_s in unprotected)
    ]
    answered, offered = (
        sum(later.get(name, 0) - earlier.get(name, 0) for earlier, later in pairs)
        for name in ("flood_replies", "flood_offered")
    )
    return min(1, answered / offered) if offered else None  # the rings hold some frames at each sample


def measure_memif_flood(results: Results) -> MemifFlood | None:
    if results.scenario.lab.filters != "dpdk":
        return None
    totals = results.sum_memif_counters()
    bypassed = totals["flood_unfiltered"] + totals["flood_passed"]
    sent_to_servers = (
        totals["flood_unfiltered_sent"] + totals["flood_passed"] - totals["flood_passed_undelivered"]
    )
    return MemifFlood(
        scheduled=totals["flood_scheduled"],
        offered=totals["flood_offered"],
        answered=totals["flood_replies"],
        wrong_replies=totals["wrong_replies"],
        dropped_at_full_rings=totals["flood_ring_drops"],
        sent_to_servers=sent_to_servers,
        undelivered=max(0, bypassed - sent_to_servers),
        router_frames_dropped=totals["routed_ring_drops"],
        answered_share=_compute_answered_share(results),
    )

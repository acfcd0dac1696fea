"""What became of the flood that the memif gateway sent to DPDK filters."""

import collections
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from runner.leaks import list_unprotected_intervals
from runner.records import CounterSample
from runner.results import Results

# A window of screening lasts about a second, and has enough segments to tell 99%.
MIN_WINDOW_S = 0.9
MIN_WINDOW_SEGMENT_COUNT = 1000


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
    # Of the SYNs that were offered while healthy filters were in the path.
    answered_share: float | None
    # Of the forged ACKs and RSTs in the filters' rings. Undelivered ones count as passed.
    screened_share: float | None
    worst_window_screened_share: float | None


def count_sent_to_servers(totals: collections.Counter[str]) -> int:
    return totals["flood_unfiltered_sent"] + totals["flood_passed"] - totals["flood_passed_undelivered"]


def compute_screened_share(sent_count: float, passed_count: float) -> float | None:
    return max(0, 1 - passed_count / sent_count) if sent_count >= 1 else None


def _list_window_shares(samples: list[CounterSample]) -> Iterator[float]:
    """A window starts at each sample, so one has the first second after every change of the path."""
    for index, first in enumerate(samples):
        start_s = None
        for earlier, last in itertools.pairwise(samples[index:]):
            sent_count, passed_count = (
                last.counters.get(name, 0) - first.counters.get(name, 0)
                for name in ("segments_sent", "segments_passed")
            )
            if start_s is None and sent_count:
                start_s = earlier.time_s
            is_long = start_s is not None and last.time_s - start_s >= MIN_WINDOW_S
            if is_long and sent_count >= MIN_WINDOW_SEGMENT_COUNT:
                yield max(0, 1 - passed_count / sent_count)
                break


def _compute_answered_share(results: Results) -> float | None:
    unprotected = list_unprotected_intervals(results)
    pairs = [
        (earlier.counters, later.counters)
        for earlier, later in itertools.pairwise(results.memif_samples)
        if not any(earlier.time_s < end_s and start_s < later.time_s for start_s, end_s in unprotected)
    ]
    answered, offered = (
        sum(later.get(name, 0) - earlier.get(name, 0) for earlier, later in pairs)
        for name in ("flood_replies", "flood_offered.syn")
    )
    return min(1, answered / offered) if offered else None  # the rings hold some frames at each sample


def measure_memif_flood(results: Results) -> MemifFlood | None:
    if results.scenario.lab.filters != "dpdk":
        return None
    totals = results.sum_memif_counters()
    bypassed = totals["flood_unfiltered"] + totals["flood_passed"]
    sent_to_servers = count_sent_to_servers(totals)
    screened_share = compute_screened_share(totals["segments_sent"], totals["segments_passed"])
    window_shares = _list_window_shares(results.memif_samples)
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
        screened_share=screened_share,
        worst_window_screened_share=min(window_shares, default=screened_share),
    )

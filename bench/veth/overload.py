"""Players and session packets that get through one filter core beyond its capacity.

It runs on a plain veth, where a drop costs nearly as much as a reply, and on one whose replies are slowed to
model a card on which a drop is cheaper.
"""

import ipaddress
import json
import pathlib
import random
import sys
import tempfile
import time
from collections.abc import Callable

from players import Players
from testbed import Testbed

SESSION_SHARE = 0.01
WARM_UP_S = 0.5
CALIBRATION_S = 1
ROUND_COUNT = 3
MIN_SENT_SHARE = 0.98
PLAYER_RATE = 10_000
PROVEN_SOURCES, NEW_SOURCES = range(15_000), range(15_000, 20_000)
# 4 M other addresses fill the table of proven sources as the customer's players would.
IDLE_SOURCES = ipaddress.ip_network("248.0.0.0/10")
# With this cap the core has time to spare, so what it still loses is lost to bursts and pauses.
CONTROL_CAP_SHARE = 0.25
GOALS = {"session_delivery": 0.99, "proven_success": 0.999}


def run_round(testbed: Testbed, rate: float, *filter_arguments: object) -> dict[str, tuple[float, float]]:
    """Return the numerator and the denominator of each figure."""
    with testbed.run_filter(*filter_arguments), Players(testbed) as players:
        if len(players.connect_sources([*PROVEN_SOURCES], 3 * PLAYER_RATE)) < len(PROVEN_SOURCES):
            sys.exit("bench/veth: the filter did not answer every player before the flood")
        with testbed.run_flood({"syn": rate * (1 - SESSION_SHARE), "ack": rate * SESSION_SHARE}) as flood:
            first = flood.request_report()  # the flood's onset counts too
            sources = [*PROVEN_SOURCES, *NEW_SOURCES]
            syn_counts = players.connect_sources(random.sample(sources, len(sources)), PLAYER_RATE)
            last = flood.request_report()
    rates = {name: (report[name] - previous[name]) / (last["time_s"] - first["time_s"])
             for report, previous, names in ((last, first, ("packets_sent", "packets_scheduled")),
                                             (last["replies"], first["replies"], last["replies"]))
             for name in names}
    if rates["wrong"] or last["cookies"]["invalid"]:
        sys.exit(f"bench/veth: the filter answered wrongly: {last}")
    if rates["packets_sent"] < MIN_SENT_SHARE * rates["packets_scheduled"]:
        sys.exit(f"bench/veth: invalid run: the generator fell short: {rates}")
    proven_counts = [syn_counts[index] for index in PROVEN_SOURCES if index in syn_counts]
    return {"session_delivery": (rates["returned"], rates["packets_sent"] * SESSION_SHARE),
            "answered_share": (rates["syn_ack"], rates["packets_sent"]),
            "proven_success": (len(proven_counts), len(PROVEN_SOURCES)),
            "proven_first_syn_success": (proven_counts.count(1), len(PROVEN_SOURCES)),
            "new_success": (len(syn_counts) - len(proven_counts), len(NEW_SOURCES))}


def measure_capacity(testbed: Testbed) -> float:
    """Return the SYNs per second that the core takes from its ring while it answers all of them."""
    with testbed.run_filter("--overload-shedding=false"), testbed.run_flood():
        time.sleep(WARM_UP_S)
        start_s, start_count = time.monotonic(), testbed.count_received_frames()
        time.sleep(CALIBRATION_S)
        return (testbed.count_received_frames() - start_count) / (time.monotonic() - start_s)


def print_figures(variant: str, rounds: list[dict[str, tuple[float, float]]], has_goals: bool) -> None:
    for figure in rounds[0]:
        names = {part: f"{variant}_{figure}_{part}" for part in ("numerator", "denominator")}
        unit = {"unit": "attempts"} if figure.endswith("success") else {}
        for figures in rounds:
            for name, value in zip(names.values(), figures[figure]):
                print(json.dumps({"variant": name, "rate": value, **unit}))
        goal = {"goal": GOALS[figure]} if has_goals and figure in GOALS else {}
        print(json.dumps({"ratio": f"{variant}_{figure}", **names, **goal}))


def run_overload(make_testbed: Callable[[str], Testbed], load_factor: float) -> None:
    capacities = {}
    with tempfile.TemporaryDirectory() as directory:
        sources_path = pathlib.Path(directory, "sources.txt")
        sources_path.write_text("\n".join(map(str, IDLE_SOURCES.subnets(new_prefix=25))))
        for distributor, variants in (("slow_distributor", ("shed", "unshed", "capped")),
                                      ("player_distributor", ("plain_shed", "plain_unshed"))):
            with make_testbed(distributor) as testbed:
                capacities[variants[0]] = round(measure_capacity(testbed))
                rate = load_factor * capacities[variants[0]]
                cap_flag = f"--max-reply-rate={round(CONTROL_CAP_SHARE * capacities[variants[0]])}"
                flags_by_variant: list[list[str]] = [[], ["--overload-shedding=false"], [cap_flag]]
                rounds = [[run_round(testbed, rate, "--proven-sources", sources_path, *flags)
                           for flags in flags_by_variant[:len(variants)]] for _ in range(ROUND_COUNT)]
            for index, variant in enumerate(variants):
                print_figures(variant, [figures[index] for figures in rounds], has_goals=index == 0)
    print(json.dumps({"settings": {"transport": "veth, one frame per packet", "capacities": capacities,
                                   "load_factor": load_factor}}))

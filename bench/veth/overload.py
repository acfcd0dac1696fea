"""Session packets that get through one filter core at twice its capacity, with and without shedding.

On a veth a drop costs nearly as much as a reply, so the testbed is slowed to model a card on which it is
cheaper.
"""

import json
import sys
import time
from collections.abc import Callable

from testbed import Testbed

LOAD_FACTOR = 2
SESSION_SHARE = 0.01
WARM_UP_S = 1
MEASUREMENT_S = 2
ROUND_COUNT = 3
MIN_SENT_SHARE = 0.98
DELIVERY_GOAL = 0.99


def measure_counts(testbed: Testbed, is_shedding: bool) -> dict[str, float]:
    """Return rates per second."""
    with testbed.run_filter(is_offload=True, is_shedding=is_shedding) as get_counters:
        def read_counts() -> dict[str, float]:
            report = testbed.flood.request_report()
            return {"time_s": report["time_s"], "scheduled": report["packets_scheduled"],
                    "sent": report["packets_sent"], "bypassed": get_counters()["bypassed_syns"],
                    **report["replies"]}

        time.sleep(WARM_UP_S)
        first = read_counts()
        time.sleep(MEASUREMENT_S)
        last = read_counts()
    rates = {name: (last[name] - first[name]) / (last["time_s"] - first["time_s"]) for name in last}
    if rates["wrong"] or rates["bypassed"]:
        sys.exit(f"bench/veth: the filter answered wrongly or stalled: {rates}")
    return rates


def run_overload(make_testbed: Callable[..., Testbed]) -> None:
    with make_testbed(is_slowed=True) as testbed:
        capacity = measure_counts(testbed, is_shedding=False)["syn_ack"]
    rate = LOAD_FACTOR * capacity
    rates_pps = {"syn": rate * (1 - SESSION_SHARE), "ack": rate * SESSION_SHARE}
    with make_testbed(is_slowed=True, rates_pps=rates_pps) as testbed:
        for _ in range(ROUND_COUNT):
            for name, is_shedding in (("unshed", False), ("shed", True)):
                rates = measure_counts(testbed, is_shedding)
                if rates["sent"] < MIN_SENT_SHARE * rates["scheduled"]:
                    sys.exit(f"bench/veth: invalid run: the generator fell short: {rates}")
                variants = {"sessions_sent": rates["sent"] * SESSION_SHARE,
                            "sessions_returned": rates["returned"], "replies": rates["syn_ack"]}
                for variant, value in variants.items():
                    print(json.dumps({"variant": f"{name}_{variant}", "rate": value}))
    for name in ("unshed", "shed"):
        ratio = {"ratio": f"{name}_session_delivery", "numerator": f"{name}_sessions_returned",
                 "denominator": f"{name}_sessions_sent"}
        print(json.dumps({**ratio, "goal": DELIVERY_GOAL} if name == "shed" else ratio))
    print(json.dumps({"settings": {"transport": "veth, one frame per packet, slowed replies",
                                   "capacity": round(capacity), "load_factor": LOAD_FACTOR}}))

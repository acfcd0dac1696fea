"""Seeded faults of one filter among 1 to 8, which the real `watch` must find.

For 100 runs with their delays: SYNTICK_SEEDS=1-100 pytest -s tests/linux/test_filter_faults.py
"""

import contextlib
import os
import random
import statistics
import time

import pytest

from linux.network import NODE_INTERFACE
from support.filter_tier import FILTER_SYN_ACKS, FORWARDED_SEGMENTS, FilterTier
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

FAULTS = {
    "SYN-ACKs": FILTER_SYN_ACKS,
    "forwarding": FORWARDED_SEGMENTS,
    "a tenth of forwarding": f"{FORWARDED_SEGMENTS} jhash tcp sport mod 10 seed 1 == 0",
    "half of forwarding": f"{FORWARDED_SEGMENTS} tcp sport & 1 == 0",
    "a tenth of SYN-ACKs": f"{FILTER_SYN_ACKS} jhash tcp dport mod 10 seed 1 == 0",
}
# As router.nft has them for the operator's interface. The workstation shares the clients'.
CONTROL_RULES = "; ".join(f"iifname clients {family} dscp 3 mark set 0x5c3" for family in ("ip", "ip6"))
FLOOD_RATE = 30_000
# As in docs/commands.md.
EJECTION_DEADLINES_S = {name: 10 if name.startswith("a tenth") else 3 for name in FAULTS}


def list_seeds():
    first, _, last = os.environ.get("SYNTICK_SEEDS", "1-5").partition("-")
    return range(int(first), int(last or first) + 1)


def drop_frames(tier, node, fault_name):
    mac_address = node.host.namespace.get_mac_address(NODE_INTERFACE)
    return tier.drop_packets(f"ether saddr {mac_address} {FAULTS[fault_name]}")


def wait_for_ejection(tier, node):
    next_hop = f"via {node.host.addresses[0]} "
    wait_until(lambda: next_hop not in tier.router.namespace.run_ip("route show table all"), "the ejection")


def run_fault(tier, seed):
    generator = random.Random(seed)
    fault_name = list(FAULTS)[seed % len(FAULTS)]
    filters = generator.sample(tier.fleet.filters, generator.randint(1, 8))
    player_rate = generator.choice([0, 0, 200, 2000])
    flood_kind = generator.choice([None, "syn", "ack"])
    is_older_than_watch, is_on_router = generator.random() < 0.5, generator.random() < 0.5

    for command, nodes in (("remove", tier.fleet.filters), ("insert", filters)):
        tier.router.run_route_command(command, *(node.host.addresses[0] for node in nodes))
    tier.set_inventory_keys(probe_namespace="" if is_on_router else tier.network.workstation.namespace.path)
    fault = drop_frames(tier, filters[0], fault_name)
    with contextlib.ExitStack() as stack:
        if not is_on_router and len(filters) == 1:  # several filters are each other's controls
            stack.enter_context(tier.add_rule(tier.router.namespace, "filter hook prerouting",
                                              CONTROL_RULES, table="controls"))
        if player_rate:
            stack.callback(tier.start_clients(player_rate).finish_attempts)
        if flood_kind:
            stack.enter_context(tier.run_flood(flood_kind, FLOOD_RATE))
        if is_older_than_watch:
            stack.enter_context(fault)
            start_s = time.time()
            watch = stack.enter_context(tier.start_watch())
        else:
            watch = stack.enter_context(tier.start_watch())
            time.sleep(generator.uniform(1, 4))
            assert watch.get_events("ejected") == []
            start_s = time.time()
            stack.enter_context(fault)
        wait_for_ejection(tier, filters[0])
        delay_s = time.time() - start_s
        watch.wait_for_event("ejected")
        time.sleep(2)
        naming_delays_s = [round(event["unix_time_ms"] / 1000 - start_s, 2)
                           for event in watch.get_events("probes_failing") if event["node"] != "fleet"]
        print(f"seed {seed}: route gone after {delay_s:.2f} s: loses {fault_name}; "
              f"named after {naming_delays_s} s; filters={len(filters)} "
              f"players={player_rate} flood={flood_kind} older={is_older_than_watch} router={is_on_router}")
        assert [event["node"] for event in watch.get_events("ejected")] == [filters[0].name], watch.read_log()
        states = tier.router.run_route_command("status", *(node.host.addresses[0] for node in filters))
        assert states.count("in_path") == len(filters) - 1


@pytest.mark.parametrize("is_standby", [False, True], ids=["answering", "standby"])
def test_only_the_faulty_filter_is_ejected(tmp_path, tmp_path_factory, is_standby):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), filter_count=8, server_count=3,
                         filter_arguments=("--standby-rate=3000", "--standby-hold-s=1") if is_standby else ())
        assert tier.run_json("insert")["verified"]
        for seed in list_seeds():
            if seed % 2 == is_standby:
                run_fault(tier, seed)


@pytest.mark.exclusive
def test_each_fault_is_ejected_within_its_deadline(tmp_path, tmp_path_factory):
    """The simulation asserts each delay. Here the median decides, so that one stall does not."""
    def measure_delay_s(fault_name):
        node = tier.fleet.filters[0]
        tier.router.run_route_command("restore", node.host.addresses[0])
        with tier.start_watch(), drop_frames(tier, node, fault_name):
            start_s = time.monotonic()
            wait_for_ejection(tier, node)
            return time.monotonic() - start_s

    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), filter_count=2)
        tier.run_text("insert")
        for fault_name, deadline_s in EJECTION_DEADLINES_S.items():
            delays_s = [measure_delay_s(fault_name) for _ in range(3)]
            print(f"loses {fault_name}: ejected after {delays_s} s")
            assert statistics.median(delays_s) <= deadline_s, fault_name

"""Scenario and inventory files: validation, overrides, scaling and worker sizing."""

import re

import pytest

from harness.errors import InputError
from runner.loader import SCENARIO_DIRECTORY, load_scenario, parse_scenario, scale_scenario
from runner.placement import load_inventory, make_local_inventory, place_nodes
from runner.schema import make_document
from runner.sizing import MIN_PINNED_FILTER_CORES, estimate_peak_cores

DEMO_PATH = SCENARIO_DIRECTORY / "demo.toml"
BOTS = "kind = 'idle_connection', interval_s = [4, 8], rate_pps = 1000, idle_duration_s = 1"
INVENTORY = """
machine = [
    { name = "a", address = "127.0.0.2", base_port = 20000, servers = 59, filters = 1 },
    { name = "b", address = "127.0.0.3", base_port = 21000, servers = 1 },
    { name = "c", address = "127.0.0.4", client_workers = 1, flood_workers = 1 },
]
"""


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda path: path.stem)
def test_shipped_scenario_survives_a_round_trip(path):
    scenario = load_scenario(path)
    assert parse_scenario(make_document(scenario)) == scenario


@pytest.mark.parametrize(
    "override, message",
    [
        ("durations=3", "unknown key durations; did you mean duration_s?"),
        ("flood.1.rate=3", "unknown key flood[1].rate"),
        ("pass.min_success=99", "pass.min_success is 99; it must be at least 0 and at most 1"),
        ("fleet.servers=true", "fleet.servers is True; it must be an integer"),
        ("fleet.servers=1.5", "must be an integer"),
        ("duration_s=nan", "must be finite"),
        ("fleet=3", "fleet is 3; it must be a table"),
        ("flood.0.kind='fin'", "must be one of syn, replay"),
        ("flood.0.interval_s=[1]", "must have 2 elements"),
        ("flood.0.interval_s=[2, 1]", "the start must not follow the end"),
        ("flood=[{kind = 'syn'}]", "missing key flood[0].interval_s"),
        ("clients.stack_mix.solaris=1", "a key of clients.stack_mix is 'solaris'"),
        ("clients.arrival_rate=[[2, 1], [1, 1]]", "must ascend"),
        ("flood.0.source_prefixes=['198.18.0.0/14']", "lab addresses must be within"),
        ("fleet.service_endpoints=['127.0.0.1:80']", "lab addresses must be within"),
        ("fleet.service_endpoints=['192.0.2.1']", "expected ADDR:PORT"),
        ("fleet.service_endpoints=['192.0.2.1:80']", "has no IPv6 entry"),
        ("event.0.index_range=[0, 1]", "the 1 filters are indexed from 0"),
        ("event.0.action='rehash'", "rehash takes no nodes"),
        ("event.0.action='limit_cpu'", "missing key event[0].value"),
        ("event.0.at_s=-1", "event[0].at_s is -1; it must be at least 0"),
        ("flood.0.kind='idle_connection'", "missing key flood[0].idle_duration_s"),
        ("flood.0.idle_duration_s=1", "flood[0].idle_duration_s does not apply to syn"),
        (f"flood=[{{{BOTS}, tuple_count = 5}}]", "flood[0].tuple_count does not apply to idle_connection"),
        (f"flood=[{{{BOTS}, source_prefixes = ['10.0.0.0/8']}}]", "lab addresses must be within"),
        ("fleet.max_source_connection_rate=0", "it must be at least 0.001"),
        ("pass.min_flood_screened=0.99", "needs --filters dpdk"),
        ("event.99.at_s=1", "expected KEY=TOML_VALUE"),
    ],
)
def test_error_names_the_key_and_the_value(override, message):
    with pytest.raises(InputError, match=re.escape(message)):
        load_scenario(DEMO_PATH, [override])


def test_scaling_changes_rates_and_counts_but_not_times():
    overrides = ["fleet.max_connections=1000", "event.0.action='limit_cpu'", "event.0.value=2"]
    original = load_scenario(DEMO_PATH, overrides)
    scaled = scale_scenario(original, 0.1)
    assert scaled.get_peak_flood_rate() == pytest.approx(original.get_peak_flood_rate() / 10)
    assert scaled.get_expected_attempt_count() == pytest.approx(original.get_expected_attempt_count() / 10)
    assert scaled.sessions.count == original.sessions.count // 10
    assert scaled.probe[0].count == original.probe[0].count // 10
    assert (scaled.fleet.max_connections, scaled.event[0].value) == (100, 0.2)
    assert (scaled.duration_s, scaled.fleet.servers) == (original.duration_s, original.fleet.servers)
    assert scale_scenario(original, 1) == original


def test_scaling_covers_bots_and_limits_and_bots_are_not_forged():
    overrides = [f"flood=[{{{BOTS}}}]", "fleet.max_source_connection_rate=5",
                 "pass.max_server_core_increase=2"]
    scaled = scale_scenario(load_scenario(DEMO_PATH, overrides), 0.1)
    assert (scaled.fleet.max_source_connection_rate, scaled.pass_.max_server_core_increase) == (0.5, 0.2)
    assert (scaled.flood[0].rate_pps, scaled.flood[0].idle_duration_s) == (100, 1)
    assert scaled.get_peak_flood_rate() == 0
    with pytest.raises(InputError, match=re.escape("max_server_core_increase needs a flood[0]")):
        load_scenario(DEMO_PATH, [*overrides, "flood=[]"])
    assert scaled.get_first_sample_time_s() == 0
    assert load_scenario(DEMO_PATH, [*overrides, "flood.0.interval_s=[1, 8]"]).get_first_sample_time_s() == -3


def test_mixed_flood_keeps_its_shares_at_another_rate():
    scenario = load_scenario(SCENARIO_DIRECTORY / "mixed-flood.toml", ["peak_flood_pps=1000"])
    rates = [sum(flood.rate_pps for flood in scenario.flood if flood.kind in kinds)
             for kinds in (["syn"], ["ack"], ["rst", "syn_ack"])]
    assert rates == pytest.approx([500, 400, 100])


def test_workers_fit_the_cores_and_yield_to_the_scenario():
    scenario = load_scenario(DEMO_PATH, ["lab.filter_workers=5"])
    small, large = (make_local_inventory(scenario, core_count).machine[0] for core_count in (2, 64))
    assert (small.router_workers, small.flood_workers, small.client_workers) == (1, 1, 1)
    assert large.router_workers > 1
    assert small.filter_workers == large.filter_workers == 5


def test_filters_are_sized_for_the_fewest_that_share_the_flood():
    def count_workers(*overrides):
        return make_local_inventory(load_scenario(DEMO_PATH, overrides), 64).machine[0].filter_workers

    insert_all = ["fleet.filters=8", "event.0.index_range=[0, 7]"]
    assert count_workers(*insert_all) == 1
    assert count_workers(*insert_all, "event.1.index_range=[0, 6]") == count_workers() > 1


@pytest.mark.parametrize("core_count", [16, 24, 32])
@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda path: path.stem)
def test_workers_leave_cores_for_the_servers(path, core_count):
    scenario = load_scenario(path)
    machine = make_local_inventory(scenario, core_count).machine[0]
    pinned_filter_count = machine.filters * (estimate_peak_cores(scenario).filter >= MIN_PINNED_FILTER_CORES)
    lab_worker_count = machine.router_workers + machine.flood_workers + machine.client_workers
    min_worker_count = pinned_filter_count + 3  # many filters may not fit even with one worker per process
    worker_count = pinned_filter_count * machine.filter_workers + lab_worker_count
    assert worker_count <= max(core_count * 7 / 8, min_worker_count)


def test_floods_that_reach_the_servers_need_more_of_the_router():
    def estimate_cores(*overrides):
        return estimate_peak_cores(load_scenario(SCENARIO_DIRECTORY / "line-rate.toml", overrides))

    syns, unfiltered_syns = estimate_cores(), estimate_cores("event=[]")
    acks = estimate_cores("flood.0.kind='ack'")
    assert acks.router > syns.router and acks.server > unfiltered_syns.server > syns.server
    assert unfiltered_syns.filter == 0
    assert estimate_cores("lab.packets_per_datagram=1").router > syns.router


def test_nodes_are_numbered_in_inventory_order(tmp_path):
    (tmp_path / "inventory.toml").write_text(INVENTORY)
    nodes = place_nodes(load_inventory(tmp_path / "inventory.toml", load_scenario(DEMO_PATH)))
    assert [(node.role, node.index, node.tunnel_endpoint) for node in nodes[-3:]] == [
        ("server", 57, "127.0.0.2:20116"),
        ("server", 58, "127.0.0.2:20118"),
        ("server", 59, "127.0.0.3:21000"),
    ]


@pytest.mark.parametrize(
    "old, new, message",
    [
        ("servers = 59", "servers = 58", "59 servers, but the scenario has 60"),
        ("base_port = 20000, ", "", "needs a base_port"),
        ('name = "b"', 'name = "../b"', "is not a file name"),
        ("127.0.0.2", "localhost", "does not appear to be an IPv4 or IPv6 address"),
        (", flood_workers = 1", "", "no machine has flood_workers"),
    ],
)
def test_inventory_errors(tmp_path, old, new, message):
    (tmp_path / "inventory.toml").write_text(INVENTORY.replace(old, new))
    with pytest.raises(InputError, match=message):
        load_inventory(tmp_path / "inventory.toml", load_scenario(DEMO_PATH))

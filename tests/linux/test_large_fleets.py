"""The tools for fleets that no test can hold, at the smallest size that has relays."""

import json
import os
import subprocess
import time

import pytest

from harness.host import REPOSITORY_ROOT
from runner.loader import SCENARIO_DIRECTORY, load_scenario
from runner.memif_schedule import list_filter_paths, select_flood_share
from support.processes import run_command

LAB_RUN = REPOSITORY_ROOT / "lab/run"
TIMEOUT_S = 300
SCENARIO = """
duration_s = 9
fleet = { servers = 8, filters = 2, directory_size_mib = 2 }
clients = { arrival_rate = [[0, 100]], lifetime_s = 0.1, request_segments = [1440, 200] }
sessions = { count = 400, request_rate = 100 }
flood = [{ kind = "syn", interval_s = [2, 9], rate_pps = 2000 },
         { kind = "ack", interval_s = [2, 9], rate_pps = 200 }]
event = [{ at_s = 0, action = "insert", role = "filter", index_range = [0, 1] },
         { at_s = 3, action = "rehash" },
         { at_s = 6, action = "destroy", role = "filter", index_range = [1, 1] }]
lab = { nodes = "linux", filters = "dpdk", packets_per_datagram = 20, router_round_us = 1000 }
"""


def test_the_filters_in_the_path_share_the_whole_flood():
    scenario = load_scenario(SCENARIO_DIRECTORY / "target-size.toml")
    assert list_filter_paths(scenario) == {0: set(), 6: {0, 1, 2, 3}, 76: {0, 1, 2}}
    shares = [select_flood_share(scenario, {index}) for index in range(4)]
    assert sum(flood.count_scheduled() for share in shares for flood in share) == pytest.approx(
        sum(flood.count_scheduled() for flood in scenario.flood))
    assert {flood.interval_s for flood in shares[3]} == {(8, 76)}
    assert select_flood_share(scenario, {0, 1, 2, 3}) == scenario.flood


@pytest.mark.root
@pytest.mark.exclusive
@pytest.mark.slow
def test_sessions_move_between_machines_behind_dpdk_filters_with_their_own_floods(tmp_path):
    # Loopback addresses that depend on the process id keep the fixed ports apart from other runs.
    network = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
    shares = {
        "servers-a": "servers = 4",
        "servers-b": "servers = 4",
        "filter-a": "filters = 1\nmemif_workers = 1",
        "filter-b": "filters = 1\nmemif_workers = 1",
        "load": "client_workers = 1",
    }
    (tmp_path / "inventory.toml").write_text("".join(
        f'[[machine]]\nname = "{name}"\naddress = "{network}.{index + 11}"\nbase_port = 20000\n{share}\n'
        for index, (name, share) in enumerate(shares.items())))
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    run_command(LAB_RUN, "--make-keyrings", tmp_path / "keyrings")
    command = [LAB_RUN, tmp_path / "scenario.toml", "--inventory", tmp_path / "inventory.toml", "--keyrings",
               tmp_path / "keyrings", f"--start-time={int(time.time()) + 60}", "--output", tmp_path / "out"]
    processes = [subprocess.Popen([*command, "--machine", name]) for name in shares]
    assert [process.wait(TIMEOUT_S) for process in processes] == [0] * len(shares)
    result = run_command(LAB_RUN, "--judge", tmp_path / "out", "--output", tmp_path, expected_code=None)
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["promises"]["P9"]["verdict"] == "held"
    assert report["counters"]["server"]["forwarding.received"] > 100
    assert report["counters"]["server"]["forwarding.split"] > 0
    assert report["figures"]["memif_flood"]["offered"] == pytest.approx(7 * 2200, rel=0.02)


@pytest.mark.root
@pytest.mark.exclusive
@pytest.mark.slow
def test_the_fleet_benchmark_keeps_every_session_through_a_rehash_and_a_rolling_drain(tmp_path):
    result = run_command(REPOSITORY_ROOT / "bench/directory/fleet", "--output", tmp_path, "--servers=8",
                         "--sessions=400", "--rate=100", "--request-rate=100", "--directory-size-mib=2",
                         "--steady-s=6", "--waves=2", expected_code=None, timeout_s=TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "Feed thread: mean" in result.stdout
    assert json.loads((tmp_path / "report.json").read_text())["promises"]["P9"]["verdict"] == "held"

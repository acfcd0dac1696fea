"""lab/run on real processes: every shipped scenario scaled down, and the runner's own guarantees."""

import json
import os
import pathlib
import re
import signal
import subprocess
import time

import numpy
import pytest

from runner.loader import SCENARIO_DIRECTORY, SMALL_SAMPLE_OVERRIDES, load_scenario
from support.known_issues import BrokenPromiseError, check_promise
from runner.results import read_results
from support.processes import run_command
from support.waiting import wait_until

pytestmark = pytest.mark.real_time

LAB_RUN = SCENARIO_DIRECTORY.parent / "run"
TIMEOUT_S = 600
IS_SANITIZED = bool(os.environ.get("SYNTICK_SANITIZERS"))
# Simulated nodes cannot pass these. tests/linux runs them.
LINUX_SCENARIO_NAMES = ("moved-flows", "target-size")
# Sanitized binaries are too large and too slow for the long runs and the large fleets.
SCENARIO_NAMES = (
    ["demo", "rotation-blocked"]
    if IS_SANITIZED
    else [
        path.stem
        for path in sorted(
            SCENARIO_DIRECTORY.glob("*.toml"), key=lambda path: -load_scenario(path).duration_s
        )
        if path.stem not in LINUX_SCENARIO_NAMES
    ]
)
# The promises that a scenario must exercise.
DEFAULT_PROMISES = "P1 P4"
EXPECTED_PROMISES = {
    "demo": "P1 P2 P3 P4",
    "difficult-handshakes": "P1 P2 P3 P4",
    "faults-at-peak": "P1 P2 P4",
    "filter-changes": "P1 P2 P4",
    "forged-completions": "P1 P3 P4 P6",
    "full-servers": "P1 P2 P4 P6",
    "kill-at-peak": "P1 P2 P4",
    "large-fleet": "P1 P2 P4 P6",
    "line-rate": "P1 P4 P6",
    "machines": "P1 P2 P4",
    "mixed-flood": "P1 P2 P3 P4",
    "one-filter": "P1 P2 P4",
    "rotation": "P1 P2 P4 P5 P6",
    "rotation-emergency": "P4 P5",
    "scaling": "P1 P2 P4",
}
SCALE = 0.001 if IS_SANITIZED else 0.004
# Random bursts must stay small beside a connection limit.
LARGER_SCALES = {"full-servers": 1 / 30}
# Tests share their cores, so they assert nothing about speed.
SPEED_CRITERIA = (
    "max_handshake_excess_p99_ms", "max_session_excess_p99_ms", "max_filter_cores",
    "max_server_core_increase",
)
# Long rounds wake the servers less often, which is most of the CPU of a scaled-down run.
ROUTER_ROUND_US = 1000
EXTRA_OVERRIDES = {
    # Random loss alone makes about 1 attempt in 7,000 late, so min_success needs 6,000 attempts per stack.
    "difficult-handshakes": ["fleet.servers=6", "clients.arrival_rate=[[0, 375_000]]"],
    # 78 Linux hosts need root and several cores. tests/linux/test_linux_nodes.py runs a few.
    "faults-at-peak": ['lab.nodes="simulated"'],
    # The same total limit on fewer servers, so that each holds about as many connections as at full size.
    "full-servers": ["fleet.servers=2", "fleet.max_connections=42_000"],
    # A ring holds 0.8 s, as for one-filter. Each start of screening passes 1,000 segments, which is 6% of
    # a second and 0.24% of the run. So the test asks for 98% of the run, which allows four more takeovers.
    "mixed-flood": [
        'lab.nodes="simulated"', "fleet.peers=true", "peak_flood_pps=9e6", "pass.min_handshakes_in_flight=1",
        "lab.ring_size=16384", "pass.min_flood_screened=0",
    ],
    # One dead session in 2,900 matches a live cookie by chance and gets no reset. To tell that from a
    # violation of 99%, the restarted server needs over 200 sessions.
    "no-filter": ["sessions.count=3_600_000"],
    # A ring then holds 0.8 s of the flood, so that no stall of a shared core drops a frame.
    "one-filter": [
        'lab.nodes="simulated"', "lab.ring_size=16384", "flood.0.rate_pps=5e6",
        "pass.min_handshakes_in_flight=1",
    ],
    # A scaled-down flood cannot saturate a whole core. The limit is 5 x SCALE cores.
    "overload": [
        # The share depends on the CPU's speed. A filter that answered only the players would reach 0.002.
        "pass.min_answered_capacity=0.05",
        'event=[{at_s=0, action="insert", role="filter", index_range=[0, 0]}, '
        '{at_s=0, action="limit_cpu", role="filter", index_range=[0, 0], value=5}]'
    ],
}
EXTRA_OVERRIDES["overload-recovery"] = EXTRA_OVERRIDES["overload"]
# The scenario's own flood is in test_returning_players_get_in_from_twice_the_capacity, an expected failure.
KNOWN_ISSUE_OVERRIDES = {"overload": ["flood.0.capacity_multiple=1.5"]}
# To tell the emulated path's late attempts from a violation of 99%, each second needs hundreds of attempts.
LOSSY_PATH_ARRIVAL_RATE = 600
SMALL_SCENARIO = """
duration_s = 4
fleet = { servers = 2, filters = 1 }
clients = { arrival_rate = [[0, 200]], lifetime_s = 0.1 }
sessions = { count = 20, request_rate = 100 }
flood = [{ kind = "syn", interval_s = [0, 4], rate_pps = 5000 }]
"""


def make_event(time_s, action, role, index=0, value=0):
    return (
        f'[[event]]\nat_s = {time_s}\naction = "{action}"\nrole = "{role}"\n'
        f"index_range = [{index}, {index}]\nvalue = {value}\n"
    )


def write_scenario(directory, *tables, top_level=""):
    path = directory / "scenario.toml"
    path.write_text(top_level + SMALL_SCENARIO + "".join(tables))
    return path


def list_sample_size_overrides(path, scale):
    clients = load_scenario(path).clients
    if clients.loss == 0:
        return []
    if max(rate for _, rate in clients.arrival_rate) * scale >= LOSSY_PATH_ARRIVAL_RATE:
        return SMALL_SAMPLE_OVERRIDES
    return [*SMALL_SAMPLE_OVERRIDES, f"clients.arrival_rate=[[0, {LOSSY_PATH_ARRIVAL_RATE / scale}]]"]


def run_lab(output_directory, *arguments, expected_code=0):
    result = run_command(
        LAB_RUN, *arguments, "--output", output_directory, expected_code=None, timeout_s=TIMEOUT_S
    )
    assert expected_code in (None, result.returncode), result.stdout + result.stderr
    return json.loads((output_directory / "report.json").read_text())


def list_live_processes(pids):
    def is_alive(pid):
        try:
            return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
        except OSError:
            return False

    return list(filter(is_alive, pids))


@pytest.fixture
def start_lab(tmp_path):
    """A function that starts lab/run, and returns it with its children's ids once the load is running."""
    processes = []

    def start(*arguments):
        process = subprocess.Popen(
            [LAB_RUN, *arguments, "--output", tmp_path], stdout=subprocess.PIPE, text=True
        )
        processes.append(process)
        assert any(line.split()[:2] == ["1", "s"] for line in process.stdout)
        children = run_command("ps", "-o", "pid=", "--sort=start_time", "--ppid", process.pid).stdout
        return process, list(map(int, children.split()))

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def run_scaled_down(output_directory, name, *extra_overrides, expected_code=0):
    scale = LARGER_SCALES.get(name, SCALE)
    path = SCENARIO_DIRECTORY / f"{name}.toml"
    overrides = [f"pass.{key}=1e9" for key in SPEED_CRITERIA if getattr(load_scenario(path).pass_, key)]
    overrides.append(f"lab.router_round_us={ROUTER_ROUND_US}")
    overrides += list_sample_size_overrides(path, scale) + EXTRA_OVERRIDES.get(name, [])  # the last one wins
    flags = (f"--set={override}" for override in (*overrides, *extra_overrides))
    report = run_lab(output_directory, path, f"--scale={scale}", *flags, expected_code=expected_code)
    assert report["settings"]["scale"] == scale
    return report


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="F16: shedding can saturate a worker")
def test_returning_players_get_in_from_twice_the_capacity(tmp_path):
    """The scenario's own flood fails only in some runs, so larger ones follow."""
    for multiple in (2, 4, 8):
        report = run_scaled_down(tmp_path, "overload", f"flood.0.capacity_multiple={multiple}",
                                 expected_code=None)
        failed_names = [check["name"] for check in report["checks"] if not check["has_passed"]]
        assert "crashes" not in failed_names
        if multiple == 2:
            assert report["invalid_reasons"] == []
            assert all(name.startswith(("success", "answered share")) for name in failed_names), failed_names
        success = report["figures"]["attempts"]["success"]
        check_promise(success >= 0.999, f"{success=} at {multiple} times the capacity")


@pytest.mark.slow
@pytest.mark.sanitized
@pytest.mark.parametrize("name", SCENARIO_NAMES)
def test_shipped_scenario_passes_scaled_down(tmp_path, name):
    report = run_scaled_down(tmp_path, name, *KNOWN_ISSUE_OVERRIDES.get(name, []))
    verdicts = {key: promise["verdict"] for key, promise in report["promises"].items()}
    assert "violated" not in verdicts.values()
    expected_verdicts = dict.fromkeys(EXPECTED_PROMISES.get(name, DEFAULT_PROMISES).split(), "held")
    assert verdicts.items() >= expected_verdicts.items()
    if name == "mixed-flood":
        assert report["figures"]["memif_flood"]["screened_share"] >= 0.98


@pytest.mark.slow
@pytest.mark.sanitized
def test_late_event_makes_the_run_invalid(tmp_path, start_lab):
    process, _ = start_lab(write_scenario(tmp_path, make_event(2, "insert", "filter")))
    process.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    process.send_signal(signal.SIGCONT)
    output = process.stdout.read()
    assert "INVALID machine local applied event[0] (insert at 2 s)" in output and "P1  not judged" in output
    assert process.wait() == 2


@pytest.mark.slow
def test_calibration_raises_a_flood_that_does_not_saturate_the_filter(tmp_path):
    events = make_event(0, "insert", "filter"), make_event(0, "limit_cpu", "filter", value=0.02)
    overrides = ("--set=flood.0.rate_pps=10_000", "--set=flood.0.capacity_multiple=0.1")
    report = run_lab(tmp_path, write_scenario(tmp_path, *events), *overrides)
    assert report["settings"]["filter_capacity_pps"] > 10_000


def test_run_all_lists_the_scenarios_that_need_more_cores(tmp_path):
    result = run_command("taskset", "--cpu-list", min(os.sched_getaffinity(0)), f"{LAB_RUN}-all",
                         "--output", tmp_path, expected_code=2)
    assert re.search(r"skipped  line-rate: needs about \d+ cores, and this machine has 1\n", result.stdout)
    assert "no scenario fits this machine" in result.stderr


@pytest.mark.slow
@pytest.mark.sanitized
def test_activation_without_staging_fails_the_run_from_that_moment(tmp_path):
    events = make_event(0, "insert", "filter"), make_event(2, "activate_secret", "filter")
    # An explicit retire step keeps the runner from delivering the new secret to the servers.
    path = write_scenario(tmp_path, *events, make_event(4, "retire_secret", "filter"))
    report = run_lab(tmp_path, path, expected_code=1)
    assert report["promises"]["P1"]["verdict"] == "violated"
    assert report["per_second"]["success"][0] == 1 and report["per_second"]["success"][2] < 0.5


@pytest.mark.slow
@pytest.mark.sanitized
@pytest.mark.parametrize("time_s", [2, 1.5])
def test_clock_step_beyond_the_skew_fails_the_run(tmp_path, time_s):
    events = make_event(0, "insert", "filter"), make_event(time_s, "step_clock", "server", value=3_600_000)
    path = write_scenario(tmp_path, *events, top_level="start_unix_time_s = 1_000_000_000")
    report = run_lab(tmp_path, path, expected_code=1)
    assert report["promises"]["P1"]["verdict"] == "violated"
    success = report["per_second"]["success"]
    assert success[0] == 1 and 0.2 < success[2] < 0.8


@pytest.mark.slow
@pytest.mark.sanitized
def test_pause_partition_and_cpu_limit_delay_but_break_nothing(tmp_path):
    path = write_scenario(
        tmp_path,
        make_event(0, "insert", "filter"),
        make_event(0, "limit_cpu", "server", 1, value=0.5),
        make_event(1, "pause", "filter"),
        make_event(2, "resume", "filter"),
        make_event(3, "partition", "server"),
        make_event(3.3, "heal", "server"),
    )
    report = run_lab(tmp_path, path)
    assert report["figures"]["attempts"]["refused_count"] > 0
    assert report["counters"]["router"]["partitioned"] > 0


@pytest.mark.slow
@pytest.mark.sanitized
def test_crash_that_no_event_caused_fails_the_run(tmp_path, start_lab):
    process, children = start_lab(write_scenario(tmp_path))
    filter_pid = next(
        pid for pid in children if b"\0filter\0" in pathlib.Path(f"/proc/{pid}/cmdline").read_bytes()
    )
    os.kill(filter_pid, signal.SIGKILL)
    assert "FAILED  crashes: filter-0 exited with status -9" in process.stdout.read()
    assert process.wait() == 1


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
@pytest.mark.sampled
def test_no_process_outlives_the_runner(tmp_path, start_lab, signal_number):
    def list_faketime_files():
        return {path.name for path in pathlib.Path("/dev/shm").glob("faketime_shm_*")}

    old_files = list_faketime_files()  # of killed processes, whose ids a child may get
    process, children = start_lab(write_scenario(tmp_path, make_event(0, "pause", "filter")))
    assert len(list_live_processes(children)) == 6
    process.send_signal(signal_number)
    assert process.wait(TIMEOUT_S) != 0
    wait_until(lambda: not list_live_processes(children), "the children's exit")
    assert not {f"faketime_shm_{pid}" for pid in children} & (list_faketime_files() - old_files)


def test_stock_servers_need_linux_nodes(tmp_path):
    result = run_command(LAB_RUN, write_scenario(tmp_path), "--servers=stock", "--output", tmp_path,
                         expected_code=2)
    assert "--servers stock needs --nodes linux" in result.stderr


def test_destroyed_node_cannot_restart(tmp_path):
    path = write_scenario(tmp_path, make_event(1, "destroy", "filter"), make_event(2, "restart", "filter"))
    assert "has been destroyed" in run_command(LAB_RUN, path, "--output", tmp_path, expected_code=2).stderr


def test_unknown_key_is_invalid(tmp_path):
    path = write_scenario(tmp_path, top_level="sead = 1")
    result = run_command(LAB_RUN, path, "--output", tmp_path, expected_code=2)
    assert "unknown key sead; did you mean seed?" in result.stderr


@pytest.mark.slow
@pytest.mark.sanitized
def test_machines_that_run_apart_are_judged_together(tmp_path):
    # Loopback addresses that depend on the process id keep the fixed ports apart from other runs.
    network = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
    shares = {
        "servers": "servers = 2",
        "filters": "filters = 1",
        "load-a": "client_workers = 1\nflood_workers = 1",
        "load-b": "client_workers = 2\nflood_workers = 1",
    }
    (tmp_path / "inventory.toml").write_text(
        "".join(
            f'[[machine]]\nname = "{name}"\naddress = "{network}.{index + 1}"\nbase_port = 20000\n{share}\n'
            for index, (name, share) in enumerate(shares.items())
        )
    )
    nodes = [("server", 0), ("server", 1), ("filter", 0)]
    path = write_scenario(
        tmp_path,
        make_event(1, "insert", "filter"),
        *(make_event(0, "stage_secret", *node) for node in nodes),
        *(make_event(2, "activate_secret", *node) for node in nodes),
    )
    run_command(LAB_RUN, "--make-keyrings", tmp_path / "keyrings")
    command = [
        LAB_RUN,
        path,
        "--inventory",
        tmp_path / "inventory.toml",
        "--keyrings",
        tmp_path / "keyrings",
        f"--start-time={int(time.time()) + 25}",
        "--output",
        tmp_path / "machines",
    ]
    processes = [subprocess.Popen([*command, "--machine", name]) for name in shares]
    assert [process.wait(TIMEOUT_S) for process in processes] == [0] * len(shares)

    report = run_lab(tmp_path, "--judge", tmp_path / "machines")
    assert report["counters"]["flood"]["packets_sent"] == pytest.approx(20_000, rel=0.02)
    assert report["figures"]["leaked_syns"] == 0
    directories = [tmp_path / "machines" / name for name in shares if name != "load-b"]
    report = run_lab(tmp_path, "--judge", *directories, expected_code=2)
    assert report["invalid_reasons"] == ["the records of machine load-b are missing"]


@pytest.mark.slow
def test_judge_knows_the_server_of_each_connection_after_a_rehash_and_a_removal(tmp_path):
    path = write_scenario(tmp_path, make_event(0, "remove", "server"), make_event(0, "insert", "filter"),
                          '[[event]]\nat_s = 0\naction = "rehash"\n')
    run_lab(tmp_path, path, "--set=fleet.servers=5", "--set=fleet.hashes_ingress_port=true",
            "--set=sessions={}", "--set=flood=[]", "--set=duration_s=1")
    results = read_results([tmp_path])
    counts = {node.index: node.counters.get("connections_accepted", 0)
              for node in results.machines[0].node_totals if node.role == "server"}
    assert counts[0] == 0 and results.machines[0].server_groups[-1].hash_seed == 3
    assert [counts[index] for index in range(5)] == numpy.bincount(results.server_indexes).tolist()


@pytest.mark.slow
def test_rehash_breaks_sessions_that_nothing_forwards(tmp_path):
    path = write_scenario(tmp_path, '[[event]]\nat_s = 0\naction = "rehash"\n')
    report = run_lab(tmp_path, path, "--set=sessions.count=200", "--set=duration_s=1", expected_code=1)
    assert 50 < report["figures"]["failures"]["broken_sessions"] < 150


@pytest.mark.slow
@pytest.mark.sanitized
def test_simulated_peers_forward_moved_sessions_and_feed_the_filter(tmp_path):
    path = write_scenario(tmp_path, make_event(0, "insert", "filter"), make_event(3, "remove", "server"),
                          '[[event]]\nat_s = 2\naction = "rehash"\n')
    floods = '[{kind="ack", interval_s=[0, 4], rate_pps=30_000}]'
    report = run_lab(tmp_path, path, "--set=fleet={servers=3, peers=true, hashes_ingress_port=true}",
                     "--set=sessions.count=200", f"--set=flood={floods}")
    assert report["counters"]["filter"]["packets.screened"] > 0
    assert report["promises"]["P9"]["verdict"] == "not exercised"

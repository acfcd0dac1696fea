"""The operator's commands on large fleets. With `-s`, prints how long each takes."""

import signal
import statistics
import time

import pytest

from harness.clock import FakeClock
from support.fleet import Fleet
from support.processes import SYNTICK, run_command
from support.waiting import wait_until
from support.watch import WatchProcess


def print_durations(name, run, repeat_count):
    durations_ms = []
    for _ in range(repeat_count):
        start = time.monotonic()
        run()
        durations_ms.append((time.monotonic() - start) * 1000)
    median_ms = statistics.median(durations_ms)
    print(f"{name}: {median_ms:.0f} ms ({min(durations_ms):.0f} to {max(durations_ms):.0f})")


@pytest.mark.slow
@pytest.mark.parametrize("node_count", [60, 600])
def test_commands_cover_every_node(tmp_path, nodes, node_count):
    fleet = Fleet(tmp_path, nodes)
    names = (f"filter{index}" for index in range(node_count))
    print(f"\n{node_count} nodes")
    print_durations("start-up", lambda: fleet.start_node(next(names), keyring=fleet.master_path), node_count)
    print_durations("insert --dry-run", lambda: fleet.run_json("insert", "--dry-run"), 5)
    print_durations("status", lambda: fleet.run_json("status"), 5)
    print_durations("rotate", lambda: fleet.run_json("keys", "rotate"), 3)
    print_durations("rotate --emergency", lambda: fleet.run_json("keys", "rotate", "--emergency"), 3)

    status, = fleet.run_json("status")
    print(f"largest clock offset error: {max(abs(node['clock_offset_ms']) for node in status['nodes'])} ms")
    assert [node["keyring"]["generation"] for node in status["nodes"]] == [1 + 3 * 4 + 3] * node_count


@pytest.mark.slow
def test_watch_ejects_a_filter_from_600_servers(tmp_path, nodes):
    fleet = Fleet(tmp_path, nodes)
    state_path = tmp_path / "state"
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "eject_command": f"touch {state_path} {tmp_path}/ejected",
                      "restore_command": f"rm -f {state_path}",
                      "route_status_command": f"state=in_path; test -e {state_path} && state=ejected; "
                                              "for name in $SYNTICK_FILTERS; do echo $name $state; done"}
    clock = FakeClock(tmp_path / "clock")
    fleet.start_node("filter1", environment=clock.environment)
    for index in range(600):
        fleet.start_node(f"server{index}", keyring=fleet.master_path)
    fleet.run_json("insert")
    for index in range(0, 600, 30):
        fleet.nodes[f"server{index}"].process.send_signal(signal.SIGSTOP)
    with WatchProcess([SYNTICK, "watch", *fleet.get_flags()], tmp_path) as watch:
        for count in (1, 2, 3):
            clock.set_offset(300)
            print_durations("ejection", lambda: wait_until((tmp_path / "ejected").exists), 1)
            (tmp_path / "ejected").unlink()
            clock.set_offset(0)
            watch.wait_for_event("restored", count)
        print(run_command("ps", "-o", "pcpu,rss", watch.process.pid).stdout)

"""`syntick watch`, and the commands that it cooperates with, on tunnel nodes under load.

A fleet on this machine gets no probes; tests/linux/test_probes.py has those.
"""

import re
import shutil
import signal
import statistics
import time

import pytest

from harness.clock import FakeClock
from support.fleet import Fleet
from support.lab_programs import SynFlood
from support.processes import SYNTICK, run_command, run_syntick
from support.routed_fleet import RoutedFleet
from support.waiting import wait_until
from support.watch import WatchProcess

# Longer than any delay of a decision that needs no backoff.
DECISION_TIME_S = 4
# Shell commands for a private mount namespace. $0 is the inventory's directory.
READ_ONLY_DISK = 'mount --bind -o ro "$0" "$0"'
PRIVATE_RUN = "; mount -t tmpfs tmpfs /run"  # what is written there is lost, as at a reboot
FULL_DISK = 'cd "$0"; mount -t tmpfs -o size=8k tmpfs "$0"; cp inventory.toml inventory.toml.routes "$0"'


@pytest.fixture
def clock(tmp_path):
    return FakeClock(tmp_path / "clock")


@pytest.fixture
def fleet(tmp_path, nodes, clock):
    fleet = Fleet(tmp_path, nodes, init_flags=())
    fleet.start_node("filter1", "--max-reply-rate", 2000, environment=clock.environment)
    for name in ("server1", "server2"):
        fleet.start_node(name, app="game")
    return fleet


# For a test of restorations, which need route_status_command.
with_router_state = pytest.mark.parametrize("routed", [True], indirect=True, ids=["router_state"])


@pytest.fixture
def routed(fleet, tmp_path, request):
    with RoutedFleet(fleet, tmp_path, has_router_state=getattr(request, "param", False)) as routed:
        routed.start_players()
        assert fleet.run_json("insert")[0]["inserted"]
        yield routed


@pytest.mark.slow
@pytest.mark.sanitized
@with_router_state
def test_wrong_clock_ejects_the_filter_until_it_is_right_or_removed(fleet, routed, clock):
    first, second = routed.start_watch("first"), routed.start_watch("second")
    start_s = time.monotonic()
    clock.set_offset(300)
    wait_until(lambda: "remove filter1" in routed.get_commands(), "the ejection")
    print(f"ejected after {time.monotonic() - start_s:.2f} s")
    routed.check_players()
    assert re.search(r"ejected filter1: its clock is \+(299|300)\.\d s", first.read_log() + second.read_log())
    assert "filter1 is ejected as unfit" in run_syntick("status", *fleet.get_flags(), expected_code=1).stdout

    first.process.kill()
    clock.set_offset(0)
    second.wait_for_event("restored")
    assert routed.get_commands()[-1] == "insert filter1"
    routed.check_players()

    clock.set_offset(-300)
    wait_until(lambda: routed.get_commands()[-1] == "remove filter1", "the second ejection")
    assert fleet.run_json("remove")[0]["drained"]
    clock.set_offset(0)
    time.sleep(DECISION_TIME_S)
    assert routed.get_commands().count("insert filter1") == 2


@pytest.mark.slow
@pytest.mark.exclusive
@with_router_state
def test_incompatible_filter_is_ejected_within_3_s(fleet, routed, clock):
    """The simulation asserts each delay. Here the median decides, so that one stall does not."""
    watch = routed.start_watch()
    delays_s = []
    for count in (1, 2, 3):
        start_s = time.monotonic()
        clock.set_offset(300)
        wait_until(lambda: routed.get_commands().count("remove filter1") == count, "the ejection")
        delays_s.append(time.monotonic() - start_s)
        watch.wait_for_event("ejected", count)
        clock.set_offset(0)
        watch.wait_for_event("restored", count)
    assert statistics.median(delays_s) <= 3


@pytest.mark.slow
@pytest.mark.sanitized
@with_router_state
def test_filter_that_misses_a_new_key_is_ejected(fleet, routed):
    watch = routed.start_watch()
    start_s = time.monotonic()
    run_syntick("keys", "rotate", "--emergency", "--keyring", fleet.master_path)
    for name in ("server1", "server2"):
        shutil.copy(fleet.master_path, fleet.get_source_path(name))
    assert "which the servers refuse" in watch.wait_for_event("ejected")["reason"]
    print(f"ejected after {time.monotonic() - start_s:.2f} s")
    routed.check_players()
    fleet.run_keys("publish")
    watch.wait_for_event("restored")
    routed.check_players()


@pytest.mark.slow
@pytest.mark.sanitized
def test_emergency_rotation_ejects_a_filter_while_its_delivery_hangs(fleet, routed, tmp_path):
    # The delivery to the filter ends only after the ejection.
    command = ("for name in server1 server2; do "
               f'cp "$SYNTICK_KEYRING" {fleet.source_directory}/$name.toml; done; '
               f"until grep -q remove {tmp_path}/route-commands; do sleep 0.1; done")
    events = fleet.run_keys("rotate", "--emergency", "--timeout", 0, "--publish-command", command,
                            expected_code=1)
    assert [event["event"] for event in events] == ["emergency", "ejected", "timeout"]
    routed.check_players()


def test_emergency_rotation_keeps_a_filter_that_confirms(fleet, routed):
    assert fleet.run_keys("rotate", "--emergency")[-1]["event"] == "confirmed"
    assert routed.get_commands() == ["insert filter1"]


@pytest.mark.slow
@pytest.mark.sanitized
def test_flood_is_logged_and_overload_ejects_nothing(fleet, routed, tmp_path):
    watch = routed.start_watch()
    with SynFlood(tmp_path, fleet.nodes["filter1"].tunnel, 20_000, 600):
        start = watch.wait_for_event("flood_started")
        assert (start["kind"], start["service"]) == ("syn", "192.0.2.1:443")
        status = run_syntick("status", *fleet.get_flags(), expected_code=1).stdout
        assert "Flood:   SYN flood on 192.0.2.1:443, " in status and "sheds" in status
        time.sleep(DECISION_TIME_S)
    end = wait_until(lambda: [event for event in watch.get_events("flood_ended")
                              if event["service"] == start["service"]])[0]
    assert end["peak_rate"] >= start["peak_rate"] > 2000 and end["duration_ms"] >= DECISION_TIME_S * 1000
    assert re.search(rf"SYN flood on 192.0.2.1:443 ended after \d+ s; peak {end['peak_rate']} ",
                     watch.read_log())
    assert routed.get_commands() == ["insert filter1"]


@pytest.mark.slow
@pytest.mark.sanitized
def test_failed_servers_eject_nothing_and_a_cut_off_watch_does_nothing(fleet, routed, clock):
    watch = routed.start_watch()
    fleet.nodes["server1"].stop(signal.SIGKILL)
    time.sleep(DECISION_TIME_S)
    fleet.nodes["server2"].process.send_signal(signal.SIGSTOP)
    watch.wait_for_event("cut_off")
    clock.set_offset(300)
    time.sleep(DECISION_TIME_S)
    assert routed.get_commands() == ["insert filter1"]
    fleet.nodes["server2"].process.send_signal(signal.SIGCONT)
    assert "its clock is" in watch.wait_for_event("ejected")["reason"]


def test_failed_command_is_retried_and_a_bad_reload_changes_nothing(fleet, routed, clock, tmp_path):
    watch = routed.start_watch()
    fleet.commands["remove_command"] = f"test -e {tmp_path}/repaired && {fleet.commands['remove_command']}"
    fleet.write_inventory()
    watch.process.send_signal(signal.SIGHUP)
    watch.wait_for_event("watching", count=2)
    fleet.inventory_path.write_text("[[node")
    watch.process.send_signal(signal.SIGHUP)
    assert "keeping the present inventory" in watch.wait_for_event("error")["reason"]
    clock.set_offset(300)
    assert "remove_command exited with status 1" in watch.wait_for_event("error", count=2)["reason"]
    (tmp_path / "repaired").touch()
    watch.wait_for_event("ejected")


def test_a_read_of_the_routes_that_hangs_delays_no_change(fleet, clock, tmp_path):
    """Every read after the first holds a lock until the ejection, or until its timeout."""
    fleet.commands = {
        "eject_command": f"cd {tmp_path}; flock --nonblock lock true || touch overlapped; touch ejected",
        "restore_command": "true",
        "route_status_command": f"""cd {tmp_path}
            mkdir first 2>/dev/null && echo filter1 in_path && exit
            flock lock sh -c 'until test -e ejected; do sleep 0.05; done'
            echo filter1 ejected"""}
    fleet.write_inventory()
    with WatchProcess([SYNTICK, "watch", *fleet.get_flags()], tmp_path) as watch:
        wait_until((tmp_path / "lock").exists, "the second read")
        clock.set_offset(300)
        watch.wait_for_event("ejected")
    assert (tmp_path / "overlapped").exists()


def test_insertion_without_effect_is_undone(fleet, routed):
    fleet.run_json("remove")
    result, = fleet.run_json("insert", "--route-command", "true", expected_code=1)
    assert (result["inserted"], result["undone"]) == (False, True)
    assert "no traffic reaches it" in result["problems"][0]["reason"]
    assert routed.get_commands() == ["insert filter1", "remove filter1", "remove filter1"]


def test_watch_needs_route_commands(fleet):
    assert "has no route commands" in run_syntick("watch", *fleet.get_flags(), expected_code=2).stderr


def write_route_record(fleet, state):
    """Return the file to which the route commands append their names."""
    command_path = fleet.inventory_path.with_name("route-commands")
    command_path.touch()
    fleet.commands = {f"{name}_command": f"echo {name} >> {command_path}" for name in ("insert", "remove")}
    fleet.inventory_path = fleet.inventory_path.with_name("disk") / "inventory.toml"
    fleet.inventory_path.parent.mkdir()
    fleet.write_inventory()
    if state:
        fleet.inventory_path.with_suffix(".toml.routes").write_text(f"filter1 {state}\n")
    return command_path


def make_disk_fault_command(fleet, fault_script, subcommand):
    return ["unshare", "--mount", "sh", "-ec", f'{fault_script}; exec "$@"', fleet.inventory_path.parent,
            SYNTICK, subcommand, *fleet.get_flags()]


@pytest.mark.root
@pytest.mark.slow
@pytest.mark.parametrize("fault_script", [READ_ONLY_DISK + PRIVATE_RUN, FULL_DISK], ids=["read_only", "full"])
def test_watch_does_not_undo_a_removal_that_was_not_recorded(fleet, clock, tmp_path, fault_script):
    command_path = write_route_record(fleet, "ejected")
    clock.set_offset(300)
    with WatchProcess([SYNTICK, "watch", *fleet.get_flags()], tmp_path) as watch:
        result = run_command(*make_disk_fault_command(fleet, fault_script, "remove"))
        assert "cannot record this route change" in result.stderr
        clock.set_offset(0)
        time.sleep(DECISION_TIME_S)
        assert "route_status_command" in watch.read_log()
    assert command_path.read_text() == "remove\n"


@pytest.mark.root
@pytest.mark.slow
def test_watch_restores_and_ejects_a_filter_on_a_full_disk(fleet, clock, tmp_path):
    write_route_record(fleet, "ejected")
    (state_path := tmp_path / "state").write_text("ejected")
    fleet.commands |= {f"{name}_command": f"echo {state} > {state_path}.new; mv {state_path}.new {state_path}"
                       for name, state in (("eject", "ejected"), ("restore", "in_path"))}
    fleet.commands["route_status_command"] = f"echo filter1 $(cat {state_path})"
    fleet.write_inventory()
    with WatchProcess(make_disk_fault_command(fleet, FULL_DISK, "watch"), tmp_path) as watch:
        watch.wait_for_event("restored")
        clock.set_offset(300)
        watch.wait_for_event("ejected")
    assert state_path.read_text() == "ejected\n"


@pytest.mark.slow
def test_watch_ejects_but_does_not_restore_without_the_routers_state(fleet, routed, clock):
    watch = routed.start_watch()
    for count in (1, 2):
        clock.set_offset(300)
        watch.wait_for_event("ejected", count)
        clock.set_offset(0)
        time.sleep(DECISION_TIME_S)
        assert routed.get_commands()[-1] == "remove filter1"
        assert fleet.run_json("insert")[0]["inserted"]
        # As after a failed write. The filter's traffic must correct it.
        fleet.inventory_path.with_suffix(".toml.routes").write_text("filter1 ejected\n")
    assert routed.get_commands().count("insert filter1") == 3


@pytest.mark.slow
def test_watch_ejects_a_filter_that_a_failing_command_has_restored(fleet, clock, tmp_path):
    """As `syntick router restore` fails if another filter of its arguments is absent."""
    (state_path := tmp_path / "state").write_text("ejected\n")
    write_state = f"> {state_path}.new; mv {state_path}.new {state_path}"
    fleet.commands = {"insert_command": "true", "remove_command": "true",
                      "eject_command": f"echo ejected {write_state}",
                      "restore_command": f"echo in_path {write_state}; false",
                      "route_status_command": f"echo filter1 $(cat {state_path}) | tee {state_path}.read"}
    fleet.write_inventory()
    (read_path := tmp_path / "state.read").touch()
    with WatchProcess([SYNTICK, "watch", *fleet.get_flags()], tmp_path) as watch:
        wait_until(lambda: "in_path" in read_path.read_text(), "a read of the restored route")
        clock.set_offset(300)
        watch.wait_for_event("ejected")

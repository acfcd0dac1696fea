"""lab/overlay/run, with a network namespace in the place of each machine."""

import contextlib
import json
import subprocess
import time

import pytest

from harness.host import REPOSITORY_ROOT
from harness.launcher import Launcher
from harness.namespace import Namespace, add_veth
from harness.processes import run_command
from overlay.judge import compute_flood_rates

RUN = REPOSITORY_ROOT / "lab/overlay/run"
LEAD_TIME_S = 35
MACHINES = {"router": 'role = "router"', "servers-a": 'role = "server"\nservers = 2',
            "servers-b": 'role = "server"', "filter-a": 'role = "filter"\nflood_rate = 2000',
            "filter-b": 'role = "filter"\nflood_rate = 2000'}
SCENARIO = """
connection_rate = 50
min_flood_rate = 1000
phase = [{ name = "partition", duration_s = 40, starts_rotation = true, unreachable_filters = 1 },
         { name = "loss", duration_s = 8, unreachable_filters = 1 },
         { name = "no step", duration_s = 2, clock_step_s = 5 }]
"""
INVENTORY = "".join(f'[[machine]]\nname = "{name}"\naddress = "198.18.100.{number}"\n{keys}\n'
                    for number, (name, keys) in enumerate(MACHINES.items(), start=1))


def make_command(directory, machine, start_time, inventory=INVENTORY):
    output_directory = directory / machine
    output_directory.mkdir()
    (output_directory / "scenario.toml").write_text(SCENARIO)
    (output_directory / "inventory.toml").write_text(inventory)
    return [RUN, output_directory / "scenario.toml", "--inventory", output_directory / "inventory.toml",
            "--machine", machine, "--start-time", start_time, "--output", output_directory]


@pytest.mark.slow
def test_clients_survive_a_partition_during_a_rotation_and_the_loss_of_a_filter_machine(tmp_path):
    with contextlib.ExitStack() as stack:
        switch = stack.enter_context(Namespace())
        switch.run_ip("link add underlay type bridge", "link set underlay up")
        launcher = stack.enter_context(Launcher(tmp_path))
        start_time = int(time.time()) + LEAD_TIME_S
        machines, processes = {}, {}
        for number, name in enumerate(MACHINES, start=1):
            machine = machines[name] = stack.enter_context(Namespace())
            add_veth(switch, name, machine, "eth0")
            switch.run_ip(f"link set {name} mtu 9000 master underlay")
            machine.run_ip("link set eth0 mtu 9000")
            machine.add_addresses("eth0", f"198.18.100.{number}/24")
            command = make_command(tmp_path, name, start_time)
            processes[name] = launcher.start_process(name, machine, *command)
        for time_s, command in ((1, "filter-a nomaster"), (7, "filter-a master underlay"),
                                (41, "filter-b nomaster")):
            time.sleep(max(0, start_time + time_s - time.time()))
            switch.run_ip(f"link set {command}")
        with contextlib.suppress(subprocess.TimeoutExpired):
            processes["router"].wait(60)
        assert (tmp_path / "router/report.json").exists(), (tmp_path / "router.log").read_text()
        for name in ("servers-a", "servers-b", "filter-a"):
            launcher.wait_for_exit(processes[name])
        # The router still has sockets to the lost machine, but must have released the overlay's port.
        assert machines["router"].run_command("ss", "--no-header", "--udp", "--listening") == ""

    checks = json.loads((tmp_path / "router/report.json").read_text())["checks"]
    assert [(check["stage"], check["name"], check["verdict"]) for check in checks
            if check["verdict"] != "passed" and not check["is_speed"]] == [
        ("no step", "faults observed", "invalid")], (tmp_path / "router.log").read_text()
    assert processes["router"].returncode != 0


@pytest.mark.parametrize("old_text, new_text, expected_error", [
    ("198.18.100.2", "198.18.100.1", "each machine needs its own address"),
    ("198.18.100.2", "example.com", "address of machine servers-a"),
    ('role = "router"', 'role = "server"', "exactly one machine with the role router"),
    ("flood_rate = 2000", "", "machine filter-a: every filter machine needs a flood_rate"),
    ("servers = 2", "servers = 250", "there are 251 servers"),
    ('name = "router"', 'name = "edge"', "--machine router is not in"),
    ("", "", "--start-time 1 was"),
])
def test_bad_input_is_named(tmp_path, old_text, new_text, expected_error):
    command = make_command(tmp_path, "router", 1, INVENTORY.replace(old_text, new_text))
    assert expected_error in run_command(*command, expected_code=2).stderr


def test_a_lost_machine_adds_nothing_to_the_flood_after_its_last_sample():
    def make_samples(count):
        return [{"run_time_s": time_s, "packets_sent": 10 * time_s, "replies": {"syn_ack": 9 * time_s}}
                for time_s in range(count)]

    rates = compute_flood_rates({"kept": make_samples(5), "lost": make_samples(3)}, 1, 4)
    assert [row.tolist() for row in rates] == [[20, 10, 10], [18, 9, 9]]

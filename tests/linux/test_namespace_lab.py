"""lab/linux/demo at a small scale, and its outage measurement."""

import contextlib
import dataclasses
import json
import os
import pathlib
import signal
import subprocess

import numpy as np
import pytest

from harness.host import REPOSITORY_ROOT
from harness.namespace import Namespace, add_veth
from linux.attempts import RECORD_TYPE, measure_outage_ms, summarize_attempts
from linux.placement import assign_cpus
from linux.results import Results
from support.processes import SYNTICK_LAB, run_command
from support.waiting import wait_until

DEMO = [REPOSITORY_ROOT / "lab/linux/demo", "--servers=3", "--connection-rate=240", "--flood-rate=2000",
        "--duration-s=1"]


@pytest.mark.root
@pytest.mark.slow
@pytest.mark.sanitized
@pytest.mark.thread_sanitized  # each row has other stages
@pytest.mark.xdist_group("namespace_lab")  # two at once would pin their routers to the same CPUs
@pytest.mark.parametrize("stages", [("curl", "connections", "faults"), ("maintenance",),
                                    ("rollout", "starvation", "one-server"),
                                    ("full-rate", "full-rate-faults", "pulses", "overload")], ids="+".join)
def test_every_check_passes_that_does_not_depend_on_speed(tmp_path, stages):
    demo = subprocess.run([*DEMO, "--output", tmp_path, *(f"--stage={stage}" for stage in stages)],
                          timeout=600)
    report = json.loads((tmp_path / "report.json").read_text())
    checks = report["checks"]
    assert demo.returncode == {"passed": 0, "failed": 1, "invalid": 2}[report["verdict"]]
    assert (demo.returncode == 0) == all(check["verdict"] == "passed" for check in checks)
    assert [check for check in checks if check["verdict"] != "passed" and not check["is_speed"]] == []
    assert {check["stage"] for check in checks} == {"xdp-router" if "pulses" in stages else "start", *stages}


def find_processes(marker):
    """The command lines of the live processes whose environment contains `marker`."""
    commands = []
    for directory in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if marker.encode() in (directory / "environ").read_bytes():
                commands.append((directory / "cmdline").read_text())
    return commands


@pytest.mark.root
@pytest.mark.slow
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["SIGINT", "SIGKILL"])
def test_no_process_outlives_the_demo(tmp_path, tmp_path_factory, signal_number):
    temporary_directory = tmp_path_factory.mktemp("lab")  # the path of a Unix socket must be short
    marker = f"TMPDIR={temporary_directory}"
    with subprocess.Popen([*DEMO, "--output", tmp_path, "--stage=faults"], stdout=subprocess.PIPE, text=True,
                          env=os.environ | {"TMPDIR": str(temporary_directory)}) as demo:
        assert any("SIGSTOP" in line for line in demo.stdout)
        assert any("frame-flood" in command for command in find_processes(marker))
        demo.send_signal(signal_number)
        demo.wait()
    wait_until(lambda: not find_processes(marker), "the lab's processes to exit")
    if signal_number == signal.SIGINT:
        assert demo.returncode == 128 + signal.SIGINT
        assert list(temporary_directory.iterdir()) == []


@pytest.mark.root
@pytest.mark.parametrize("interface, service, expected_error", [
    ("uplink", "192.0.2.1:80", "not the lab's"), ("lab0", "203.0.113.1:80", "outside the lab ranges")])
def test_socket_clients_refuse_targets_outside_the_lab(tmp_path, interface, service, expected_error):
    plan_path = tmp_path / "plan.json"
    plan_path.write_text(json.dumps({"duration_s": 1, "fleet": {"service_endpoints": [service]},
                                     "clients": {"arrival_rate": [[0, 10]]}}))
    with Namespace() as namespace:
        add_veth(namespace, "lab0", namespace, "uplink")
        result = run_command(*namespace.wrap_command(
            SYNTICK_LAB, "socket-clients", "--plan", plan_path, "--interface", interface,
            "--output", tmp_path / "attempts.bin"), input="", expected_code=2)
    assert expected_error in result.stderr


@pytest.mark.parametrize("has_xdp_router", [False, True])
def test_every_role_has_a_cpu_and_no_cpu_is_unused(has_xdp_router):
    for cpu_count in range(1, 65):
        cpus = list(range(3, 3 + cpu_count))
        roles = dataclasses.astuple(assign_cpus(cpus, has_xdp_router=has_xdp_router))
        assert all(roles) and {cpu for role in roles for cpu in role} == set(cpus)
        assert cpu_count < 30 or sum(map(len, roles)) == cpu_count


@pytest.mark.parametrize("failed_stage, is_speed, expected_verdict", [
    ("starved", True, "invalid"), ("starved", False, "failed"), ("other", True, "failed")])
def test_an_invalid_stage_excuses_only_its_own_speed(failed_stage, is_speed, expected_verdict):
    results = Results()
    results.start_stage("starved", "")
    results.add_check("CPUs", False, "", is_speed=True, failure_verdict="invalid")
    results.start_stage(failed_stage, "")
    results.add_check("connections", False, "", is_speed=is_speed)
    assert results.get_verdict() == expected_verdict


def make_records(lost_indexes):
    """One attempt per millisecond for a second. Those at `lost_indexes` are answered after 1 s."""
    records = np.zeros(1000, RECORD_TYPE)
    records["scheduled_ns"] = np.arange(1000) * 1_000_000
    records["end_delay_s"][list(lost_indexes)] = 1
    return records


@pytest.mark.parametrize("lost_indexes, expected_ms", [
    ([], 0), ([500], 0), (range(100, 181), 80), ([10, *range(100, 181), 400, 900], 80),
    ([index for index in range(100, 301) if index % 10 != 5], 200), ([*range(0, 21), *range(500, 551)], 50)])
def test_the_outage_is_the_longest_interval_of_losses(lost_indexes, expected_ms):
    assert measure_outage_ms(make_records(lost_indexes), 0, 10**9) == expected_ms


def test_late_and_failed_attempts_are_not_successes():
    records = make_records([])
    records["end_delay_s"][:10] = 3.1
    records["outcome"][10:15] = 4
    summary = summarize_attempts(records)
    assert (summary.success_share, summary.failures) == (0.985, {"reset": 5})

"""The flood generator as a process: its rate, its bounded run time and its guards."""

import json

import pytest

from support.lab_programs import SynFlood
from support.processes import SYNTICK_LAB, NodeLauncher, run_command
from support.waiting import TIMEOUT_S, wait_until


@pytest.mark.parametrize("packets_per_datagram", [1, 24])
def test_flood_delivers_what_it_reports_and_stops_by_itself(tmp_path, nodes, packets_per_datagram):
    node = nodes.start_filter()
    arguments = ("--workers", 2, "--packets-per-datagram", packets_per_datagram)
    with SynFlood(tmp_path, node.tunnel, 1000, 1, *arguments) as flood:
        [entry] = flood.wait_for_event("finished")["entries"]
        assert flood.process.wait(TIMEOUT_S) == 0
    assert 0 < entry["sent"] <= entry["scheduled"] == 1000

    def count_syns():
        packets = node.get_counters()["packets"]
        return packets["syn_answered"] + packets["shed"]

    wait_until(lambda: count_syns() == entry["sent"], "the filter to count every SYN")


def test_flood_stops_when_its_input_closes(tmp_path, nodes):
    with SynFlood(tmp_path, nodes.start_filter().tunnel, 1000, 3600) as flood:
        assert flood.wait_for_event("progress")["entries"][0]["scheduled"] > 0
    assert flood.process.returncode == 0


def test_generators_refuse_sources_outside_the_lab(tmp_path, nodes):
    plan_path = tmp_path / "plan.json"
    plan_path.write_text(json.dumps({"duration_s": 1,
                                     "fleet": {"service_endpoints": NodeLauncher.SERVICES},
                                     "clients": {"source_prefixes": ["203.0.113.0/24"]}}))
    for command in (["flood", "--router", nodes.start_filter().tunnel], ["clients", "--output", tmp_path]):
        result = run_command(SYNTICK_LAB, *command, "--plan", plan_path, expected_code=2, input="")
        assert "203.0.113.0/24" in result.stderr and "outside the lab ranges" in result.stderr
        assert result.stdout == ""

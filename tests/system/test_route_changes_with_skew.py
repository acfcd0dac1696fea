"""A planned change of the filters' route waits until all nodes are in one slot."""

import signal
import time

import pytest

from harness.clock import FakeClock
from support.fleet import Fleet
from support.processes import SYNTICK, run_syntick
from support.slots import get_remaining_slot_s
from support.watch import WatchProcess

pytestmark = pytest.mark.slow

SLOT_S, SKEW_S = 70, 4.8


class SkewedFleet(Fleet):
    """Its route commands record their time."""

    def __init__(self, directory, launcher):
        super().__init__(directory, launcher, init_flags=())
        self.time_path = directory / "route-time"
        self.commands = dict.fromkeys(("insert_command", "remove_command"), f"date +%s.%N > {self.time_path}")
        self.clocks = {name: FakeClock(directory / f"{name}.clock") for name in ("filter1", "server1")}
        for name, clock in self.clocks.items():
            self.start_node(name, environment=clock.environment)

    def start_slot(self, late_name):
        """Move the other node to the start of a slot, and return the time at which `late_name` follows."""
        offset_s, start_s = get_remaining_slot_s(SLOT_S), time.time()
        for name, clock in self.clocks.items():
            clock.set_offset(offset_s - SKEW_S * (name == late_name))
        return start_s + SKEW_S

    def check_route_change(self, common_slot_s):
        assert float(self.time_path.read_text()) >= common_slot_s - 0.1  # the offsets' error


@pytest.fixture
def fleet(tmp_path, nodes):
    return SkewedFleet(tmp_path, nodes)


@pytest.mark.parametrize("command, late_name", [("remove", "filter1"), ("insert", "server1")])
def test_command_waits_for_the_last_node(fleet, command, late_name):
    common_slot_s = fleet.start_slot(late_name)
    run_syntick(command, *fleet.get_flags())
    fleet.check_route_change(common_slot_s)


def test_restoration_waits_for_the_last_node(fleet, tmp_path):
    fleet.inventory_path.with_suffix(".toml.routes").write_text("filter1 in_path\n")
    fleet.clocks["filter1"].set_offset(300)
    with WatchProcess([SYNTICK, "watch", *fleet.get_flags()], tmp_path) as watch:
        watch.wait_for_event("ejected")
        common_slot_s = fleet.start_slot("filter1")
        watch.wait_for_event("restored")
    fleet.check_route_change(common_slot_s)


def test_removal_does_not_wait_beside_a_dead_filter(fleet):
    fleet.start_node("filter2").stop(signal.SIGKILL)
    fleet.start_slot("filter1")
    assert "one slot" not in run_syntick("remove", *fleet.get_flags()).stderr

"""The process starts, and follows its host, without disturbing that host or waiting for it."""

import contextlib
import pathlib
import re

import pytest

from support.foreign_programs import TCX_NEXT, attach_marking_program, list_tcx_programs
from support.host_features import OBSTACLES, SKIP_STATIC_CHECKS, open_packet_sockets, publish_container_port
from support.kernel_host import INTERFACE
from support.linux_clients import ClientStream
from support.threads import pause_thread
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.parametrize("mode", ["always"])]


def test_no_map_is_large_enough_to_stall_a_cpu(testbed):
    """Linux creates a map without rescheduling, in up to 3 ms per MiB."""
    testbed.start_application()
    testbed.start_syntick()
    sizes = []
    for path in pathlib.Path(f"/proc/{testbed.node.process.pid}/fdinfo").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sizes += map(int, re.findall(r"memlock:\s+(\d+)", path.read_text()))
    assert max(sizes) <= 8 << 20


def test_readiness_follows_the_host_while_the_device_thread_is_blocked(testbed):
    """As when another process holds the RTNL lock."""
    testbed.start_application()
    testbed.start_syntick(environment=SKIP_STATIC_CHECKS)
    with pause_thread(testbed.node.process.pid, "devices"):
        for add_obstacle in (open_packet_sockets, publish_container_port):
            remove_obstacle = add_obstacle(testbed)
            wait_until(lambda: OBSTACLES[add_obstacle] in testbed.get_problems(), "the problem")
            remove_obstacle()
            testbed.node.wait_until_ready()


def test_move_to_the_head_of_the_tcx_list_steers_each_packet_once(testbed):
    testbed.start_application()
    testbed.start_syntick()
    [program_id] = list_tcx_programs(testbed.server, INTERFACE)
    with ClientStream(testbed.request_echo, 500) as clients:
        for _ in range(4):
            attach_marking_program(testbed.server, INTERFACE, 0, TCX_NEXT, is_first=True)
            wait_until(lambda: list_tcx_programs(testbed.server, INTERFACE)[0] == program_id, "the move")
    assert all(clients.results)
    assert len(list_tcx_programs(testbed.server, INTERFACE)) == 5
    assert testbed.node.get_counters()["admission_decisions"]["accepted"] == len(clients.results)

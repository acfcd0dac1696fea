"""Probes through the tunnel router to many simulated servers.

For 600, with the time: SYNTICK_SERVER_COUNT=600 pytest -s tests/linux/test_probe_coverage.py
"""

import os
import time

import pytest

from harness.testbed import Testbed
from support.fleet import Fleet
from support.lab_programs import TUN_INTERFACE, start_tun_router
from support.processes import run_command

pytestmark = [pytest.mark.root, pytest.mark.slow]

SERVER_COUNT = int(os.environ.get("SYNTICK_SERVER_COUNT", 20))


def test_status_opens_a_connection_on_every_server(tmp_path, nodes):
    with Testbed() as testbed:
        router = start_tun_router(testbed, ["198.18.0.1", "2001:db8:1::1"])
        # The default queue of 500 packets overflows if the router is descheduled for 50 ms.
        run_command("ip", "link", "set", TUN_INTERFACE, "txqueuelen", 4096)
        fleet = Fleet(tmp_path, nodes, init_flags=())
        fleet.commands = {"probe_interface": TUN_INTERFACE}
        servers = [fleet.start_node(f"server{index}") for index in range(SERVER_COUNT)]
        router.run_command("set_servers", endpoints=[server.tunnel for server in servers])
        router.run_command("set_filters", endpoints=[fleet.start_node("filter1").tunnel])
        router.run_command("insert", indexes=[0])

        for run_count in (1, 2, 3):
            start_s = time.monotonic()
            status, = fleet.run_json("status")
            print(f"{SERVER_COUNT} servers in {time.monotonic() - start_s:.2f} s")
            assert status["verified"], status["unverified_reason"]
            connection_counts = [server.get_counters()["connections_accepted"] for server in servers]
            assert min(connection_counts) >= run_count
        packets = fleet.nodes["filter1"].get_counters()["packets"]
        print(f"per server and run: {(packets['syn_answered'] + packets['standby']) / 3 / SERVER_COUNT:.1f} "
              f"probes, {sum(connection_counts) / 3 / SERVER_COUNT:.1f} connections")

"""Probes through the tunnel router to many simulated servers.

For 600, with the time: SYNTICK_SERVER_COUNT=600 pytest -s tests/linux/test_probe_coverage.py
"""

import os
import time

import pytest

from harness.admin import parse_endpoint
from harness.namespace import Namespace
from support.fleet import Fleet
from support.lab_programs import Router
from support.processes import NodeLauncher

pytestmark = [pytest.mark.root, pytest.mark.slow]

SERVER_COUNT = int(os.environ.get("SYNTICK_SERVER_COUNT", 20))


def test_status_opens_a_connection_on_every_server(tmp_path, nodes):
    with (Namespace() as namespace, namespace.enter(),
          Router("--tun=lab0", "--tun-prefix=198.18.0.1", "--tun-prefix=2001:db8:1::1") as router):
        namespace.add_addresses("lab0", "198.18.0.1/24", "2001:db8:1::1/64")
        routes = [f"route add {parse_endpoint(service)[0]} dev lab0" for service in NodeLauncher.SERVICES]
        # The default queue of 500 packets overflows if the router is descheduled for 50 ms.
        namespace.run_ip("link set lab0 txqueuelen 4096 up", *routes)
        fleet = Fleet(tmp_path, nodes, init_flags=())
        fleet.commands = {"probe_interface": "lab0"}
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

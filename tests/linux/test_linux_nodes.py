"""lab/run --nodes linux: real servers and XDP filters behind gateways."""

import json

import pytest

from harness.host import REPOSITORY_ROOT, get_binary
from harness.namespace import Namespace, add_veth
from harness.subnets import get_subnet_prefixes
from linux.network import SERVER_LINK
from support.kernel_host import KernelHost
from support.processes import run_command
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.real_time]

SESSION_COUNT = 600
SCENARIO = f"""
duration_s = 7
fleet = {{ servers = 2, filters = 2, server_clock_offsets_ms = [-2500, 2500] }}
clients = {{ arrival_rate = [[0, 100]], lifetime_s = 0.1, response_bytes = 3000 }}
sessions = {{ count = {SESSION_COUNT}, request_rate = 100 }}
flood = [{{ kind = "syn", interval_s = [0, 7], rate_pps = 3000 }},
         {{ kind = "syn", interval_s = [0, 7], rate_pps = 300, layout = "ip_options" }},
         {{ kind = "ack", interval_s = [0, 7], rate_pps = 300 }}]
probe = [{{ mode = "delay_completion", interval_s = [0, 5], count = 50, delay_s = 1.5, expected = "accept" }},
         {{ mode = "other_server", interval_s = [0, 2], count = 20, expected = "accept" }}]
event = [{{ at_s = 1, action = "insert", role = "filter", index_range = [0, 1] }},
         {{ at_s = 1, action = "limit_cpu", role = "server", index_range = [0, 0], value = 0.1 }},
         {{ at_s = 2, action = "kill", role = "server", index_range = [0, 0] }},
         {{ at_s = 2, action = "kill", role = "filter", index_range = [0, 0] }},
         {{ at_s = 5.5, action = "destroy", role = "filter", index_range = [1, 1] }},
         {{ at_s = 6.5, action = "remove", role = "filter", index_range = [0, 0] }}]
phase = [{{ name = "filtered", interval_s = [2, 5] }}]
lab = {{ packets_per_datagram = 20, router_round_us = 1000 }}
"""


def run_scenario(directory, *arguments, scenario=SCENARIO):
    """The descriptor limit is below a server's sessions, so its application needs several processes."""
    (directory / "scenario.toml").write_text(scenario)
    result = run_command("prlimit", "--nofile=256", REPOSITORY_ROOT / "lab/run", directory / "scenario.toml",
                         "--nodes=linux", *arguments, "--output", directory,
                         expected_code=None, timeout_s=300)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((directory / "report.json").read_text())


@pytest.mark.parametrize("servers", [pytest.param("syntick", marks=pytest.mark.sanitized), "xdp"])
@pytest.mark.slow
def test_sessions_survive_killed_daemons_and_a_destroyed_filter(tmp_path, servers):
    report = run_scenario(tmp_path, f"--servers={servers}")
    assert [report["promises"][name]["verdict"] for name in ("P1", "P2", "P3", "P4")] == ["held"] * 4
    figures, counters = report["figures"], report["counters"]
    assert figures["established_sockets"] >= SESSION_COUNT and figures["leaked_syns"] == 0
    assert figures["failures"]["on_killed_servers"] == 0
    assert figures["phases"][0]["flood_pps"] == pytest.approx(3600, rel=0.1)
    assert {"gateway", "filter", "server", "application"} <= figures["usage"].keys()
    assert counters["filter"]["gateway.syn_acks_from_node"] > 10_000
    assert counters["server"]["connections_accepted"] > 0
    assert counters["server"]["gateway.to_node"] == pytest.approx(counters["router"]["to_servers"], rel=0.01)
    assert ("xdp_active" in counters["server"]) == (servers == "xdp")
    names = [note.partition(":")[0] for note in report["settings"]["not_applicable"]]
    assert names == ["limit_cpu server 0 (0.1) at 1 s", "Linux's own handshake"]


@pytest.mark.slow
def test_partition_and_wrong_clock_block_a_rotation_and_harm_no_other_server(tmp_path):
    report = run_scenario(tmp_path, "--scale=0.004", "--set=fleet.servers=8",
                          "--set=lab.router_round_us=1000",
                          scenario=(REPOSITORY_ROOT / "lab/scenarios/rotation-blocked.toml").read_text())
    assert [report["promises"][name]["verdict"] for name in ("P1", "P4")] == ["held"] * 2


@pytest.mark.slow
@pytest.mark.exclusive
def test_moved_flows_lose_nothing_during_a_flood(tmp_path):
    report = run_scenario(tmp_path, "--scale=0.01", "--set=clients.arrival_rate=[[0, 30_000]]",
                          "--set=lab.router_round_us=1000",
                          scenario=(REPOSITORY_ROOT / "lab/scenarios/moved-flows.toml").read_text())
    assert [report["promises"][name]["verdict"] for name in ("P1", "P2", "P4", "P9")] == ["held"] * 4
    assert sum(check["name"].startswith("accepts of server") for check in report["checks"]) == 16
    assert report["counters"]["server"]["forwarding.forwarded"] > 1000


BOT_SCENARIO = """
duration_s = 3
fleet = { servers = 1, filters = 0, max_connections = 300 }
sessions = { count = 20, request_rate = 20 }
flood = [{ kind = "idle_connection", interval_s = [0, 1], rate_pps = 600, idle_duration_s = 100 },
         { kind = "syn_ack", interval_s = [0, 3], rate_pps = 500 }]
clients = { arrival_rate = [[0, 0], [2, 100]], lifetime_s = 100 }
pass = { min_success = 0 }
"""


@pytest.mark.slow
def test_bots_fill_the_limit_of_several_application_processes_and_the_rest_is_reset(tmp_path):
    report = run_scenario(tmp_path, scenario=BOT_SCENARIO)
    figures, counters = report["figures"], report["counters"]["server"]
    assert counters["application.accepted"] - counters["application.refused"] == 300
    assert figures["failures"]["full_server_resets"] > 0 and figures["bots"]["reset_by_servers"] > 0
    assert figures["forgeries"]["acks_delivered"] == 0


@pytest.mark.slow
def test_stock_servers_take_the_flood_with_linux_cookies(tmp_path):
    counters = run_scenario(tmp_path, "--servers=stock", "--set=flood.0.rate_pps=20_000")["counters"]
    assert counters["server"]["kernel.SyncookiesSent"] > 0
    assert "connections_accepted" not in counters["server"] and "to_filters" not in counters["router"]


@pytest.mark.slow
def test_clients_may_have_the_addresses_of_the_namespace_labs_server_subnet(tmp_path):
    prefixes = [*get_subnet_prefixes(SERVER_LINK)]
    report = run_scenario(tmp_path, "--servers=stock", f"--set=clients.source_prefixes={prefixes}",
                          "--set=clients.source_count=200")
    assert report["promises"]["P1"]["verdict"] == "held"


def test_gateway_refuses_an_interface_that_is_not_the_labs():
    with Namespace() as left, Namespace() as right:
        add_veth(left, "eth0", right, "eth0")
        result = run_command(get_binary("syntick-lab"), "gateway", "--listen=127.0.0.1:0", "--interface=eth0",
                             f"--namespace={left.path}", "--client-host=127.0.0.1", expected_code=2)
    assert "interface 'eth0' is not the lab's" in result.stderr


def test_namespace_of_a_stopped_server_ends_with_its_testbed(nodes, keyring_path):
    with Namespace() as observer:
        with KernelHost(nodes, keyring_path) as host:
            add_veth(observer, "observer", host.server, "observed")
            host.start_application()
            host.start_server().stop()
        wait_until(lambda: "observer" not in observer.run_ip("link show"), "the end of the namespace")


# A ring holds 3 s of this flood, so that no stall of a shared core drops a frame.
DPDK_SCENARIO = """
duration_s = 9
fleet = { servers = 2, filters = 2, spare_filters = 1, failover_ms = 600 }
clients = { arrival_rate = [[0, 100]], lifetime_s = 0.1 }
sessions = { count = 100, request_rate = 100 }
flood = [{ kind = "syn", interval_s = [0, 9], rate_pps = 5000 },
         { kind = "ack", interval_s = [0, 9], rate_pps = 200 }]
event = [{ at_s = 2, action = "insert", role = "filter", index_range = [0, 1] },
         { at_s = 5, action = "kill", role = "filter", index_range = [0, 0] }]
phase = [{ name = "unfiltered", interval_s = [0, 2] }, { name = "spare", interval_s = [7, 9] }]
lab = { packets_per_datagram = 20, router_round_us = 1000, filter_workers = 2, max_server_flood_pps = 500 }
"""


@pytest.mark.slow
def test_spare_dpdk_filter_takes_over_and_undelivered_flood_is_not_answered(tmp_path):
    report = run_scenario(tmp_path, "--filters=dpdk", scenario=DPDK_SCENARIO)
    assert [report["promises"][name]["verdict"] for name in ("P1", "P2", "P3", "P4")] == ["held"] * 4
    changes = json.loads((tmp_path / "local/machine.json").read_text())["path_changes"]
    path = []
    for change in changes:
        (path.append if change["is_in_path"] else path.remove)(change["filter_index"])
    assert changes[0]["filter_index"] == 0 and path == [1]
    flood, counters = report["figures"]["memif_flood"], report["counters"]
    assert flood["offered"] == pytest.approx(46_800, rel=0.02)
    unfiltered_counts = counters["memif"]["flood_unfiltered"], counters["memif"]["flood_unfiltered_sent"]
    assert flood["undelivered"] == pytest.approx(9.4 * unfiltered_counts[1], rel=0.25)
    assert flood["undelivered"] + flood["sent_to_servers"] == (
        unfiltered_counts[0] + counters["memif"]["flood_passed"])
    # The rest is in the dead filter's rings.
    assert 20_000 < flood["answered"] < flood["offered"] - flood["undelivered"] - flood["sent_to_servers"]
    assert counters["memif"]["flood_replies.0"] > 0 and counters["memif"]["flood_replies.1"] > 0
    unfiltered, spare = report["figures"]["phases"]
    assert unfiltered["forged_syn_acks_pps"] < 0.3 * unfiltered["flood_pps"] < unfiltered["undelivered_pps"]
    assert spare["breakdown"]["filter_worker_pps"]["lowest"] > 0
    assert {"filter-1", "server receive"} <= spare["breakdown"]["cores"].keys()

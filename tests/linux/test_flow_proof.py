"""Before it diverts a player, `insert` proves that the router sends each flow to its present server."""

import contextlib
import socket
import urllib.error
import urllib.request

import pytest

from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, SERVICE_PORT
from linux.sessions import Sessions
from support.filter_tier import FilterTier, read_log
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

FAMILIES = ("ip", "ip6")


@pytest.fixture
def tier(tmp_path, tmp_path_factory):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), filter_count=2)
        yield tier


def hash_ingress_port(tier, family, match='iifname "filters"'):
    """The packets that `match` selects get an independent hash over the same servers."""
    index, router = FAMILIES.index(family), tier.router.namespace
    for mark, server in enumerate(tier.fleet.servers, 1000):
        flag = ("-4", "-6")[index]
        router.run_command("ip", flag, "rule", "add", "priority", 50, "fwmark", mark, "table", mark)
        router.run_command("ip", flag, "route", "add", SERVICE_ADDRESSES[index],
                           "via", server.host.addresses[index], "table", mark)
    return tier.add_rule(router, "filter hook prerouting",
                         f"{match} {family} daddr {SERVICE_ADDRESSES[index]} meta mark set "
                         f"jhash {family} saddr . tcp sport mod {len(tier.fleet.servers)} seed 7 offset 1000")


def check_refusal(tier, expected_text, *flags):
    output = tier.run_text("insert", *flags, expected_code=1)
    assert expected_text in output and "Set `peer`" in output and "hash the 5-tuple alone" in output, output
    assert "> added" not in read_log(tier.launcher, "router-bird")
    return output


@pytest.mark.sanitized
@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("is_on_router", [True, False], ids=["router", "workstation"])
def test_insert_refuses_a_hash_of_the_ingress_port(tier, family, is_on_router):
    workstation = tier.network.workstation.namespace
    tier.set_inventory_keys(probe_namespace="" if is_on_router else workstation.path)
    sessions = Sessions(workstation, 2)
    with hash_ingress_port(tier, family):
        for flags in (["--dry-run"], []):
            check_refusal(tier, "flows to another server", *flags)
    assert "Would insert" in tier.run_text("insert", "--dry-run")
    assert "\nVerified: " in tier.run_text("insert")
    assert sessions.finish_sessions().errors == []


@pytest.mark.parametrize("family", FAMILIES)
def test_status_fails_while_an_inserted_filter_moves_flows(tier, family):
    tier.run_text("insert")
    with hash_ingress_port(tier, family):
        assert "its removal or failure would reset sessions" in tier.run_text("status", expected_code=1)


def test_insert_needs_no_proof_once_every_server_has_its_peers_feeds(tier):
    def restart_with_peers(server):
        tier.launcher.stop_process(server.daemon)
        server.arguments = tuple(f"--peer={peer.host.addresses[0]}" for peer in tier.fleet.servers)
        server.start_daemon()

    def has_feed(server):
        peers = (server.fetch_status().get("directory") or {}).get("peers", {})
        return server.fetch_status().get("ready") and "current" in str(peers)

    with hash_ingress_port(tier, "ip"):
        restart_with_peers(tier.fleet.servers[0])
        tier.fleet.servers[0].wait_until_ready()
        check_refusal(tier, "flows to another server")
        restart_with_peers(tier.fleet.servers[1])
        wait_until(lambda: all(map(has_feed, tier.fleet.servers)), "the feeds")
        sessions = Sessions(tier.network.workstation.namespace, 2)
        assert tier.run_json("insert")["verified"] and tier.run_json("status")["verified"]
        tier.run_text("remove")
        assert sessions.finish_sessions().errors == []


def test_insert_tests_each_new_filter_beside_those_in_the_path(tier):
    mac_address = tier.fleet.filters[1].host.namespace.get_mac_address(NODE_INTERFACE)
    with hash_ingress_port(tier, "ip", f"ether saddr {mac_address}"):
        assert "filter1:" not in check_refusal(tier, "filter2: the router sends")
        assert tier.run_json("insert", "--exclude", "filter2")["verified"]
        result = tier.run_json("insert", expected_code=1)
    assert not result["safe"] and [problem["node"] for problem in result["problems"]] == ["filter2"]


def test_insert_refuses_if_flows_may_move_to_an_excluded_server(tier):
    with hash_ingress_port(tier, "ip"):
        check_refusal(tier, "cannot prove", "--exclude", "server2")
    assert tier.run_json("insert", "--exclude", "server2")["inserted"]


def test_insert_has_its_proof_while_the_servers_links_lose_half_of_all_packets(tier):
    with tier.drop_packets(f'oifname "servers" tcp dport {SERVICE_PORT} numgen random mod 2 == 0'):
        assert "Would insert" in tier.run_text("insert", "--dry-run")


def test_insert_needs_the_operators_word_where_probes_can_prove_nothing(tier):
    tier.set_inventory_keys(probe_namespace=tier.network.workstation.namespace.path)
    with tier.add_rule(tier.network.clients.namespace, "nat hook postrouting", "meta l4proto tcp masquerade"):
        check_refusal(tier, "cross a NAT")
    tier.set_inventory_keys(probes=False)
    assert "stable_flow_hash" in check_refusal(tier, "the inventory sets probes = false")
    tier.set_inventory_keys(probes=False, stable_flow_hash=True)
    assert tier.run_json("insert")["inserted"]


def test_a_filter_relays_through_its_own_interface_only(tier):
    host = tier.fleet.filter.host
    host.namespace.run_ip("link add management type veth peer name other", "link set management up",
                          "link set other up", "address add 198.18.250.1/24 dev management",
                          "route replace default via 198.18.250.254")
    check_refusal(tier, "filter1: cannot prove that flows keep their servers: it relays no probe")
    host.namespace.run_ip(f"route add default via {host.gateways[0]} metric 100")
    assert "Would insert" in tier.run_text("insert", "--dry-run")


def test_a_filter_relays_only_probes(tier):
    def make_syn(port):
        return (bytes.fromhex("4500003c0000400040060000c6120001") + socket.inet_aton(SERVICE_ADDRESSES[0])
                + bytes.fromhex(f"9000{port:04x}0000000200000000a002fa4d00000000"
                                "020405b40402080a000000010000000001030307")).hex()

    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    node = tier.fleet.filter
    for packets, expected_code in [("", 400), ("zz", 400), ("00" * 500, 400), (make_syn(22), 400),
                                   (make_syn(SERVICE_PORT), 403)]:
        with node.host.namespace.enter(), pytest.raises(urllib.error.HTTPError) as error:
            opener.open(f"http://{node.admin_endpoint}/relay?packets={packets}")
        assert error.value.code == expected_code


@pytest.mark.parametrize("address", SERVICE_ADDRESSES)
def test_only_the_operators_interfaces_can_bypass_the_filters(tier, address):
    tier.run_text("insert")
    assert tier.run_json("status")["warnings"] == []
    workstation = tier.network.workstation.namespace
    tier.set_inventory_keys(probe_namespace=workstation.path)
    assert "DSCP 3" in tier.run_json("status")["warnings"][0]["reason"]
    option = (socket.SOL_IP, socket.IP_TOS) if "." in address else (socket.IPPROTO_IPV6, socket.IPV6_TCLASS)
    with (tier.drop_packets('oifname "filters"'), workstation.enter(),
          contextlib.closing(socket.socket(socket.AF_INET if "." in address else socket.AF_INET6)) as client):
        client.setsockopt(*option, 3 << 2)
        client.settimeout(1)
        with pytest.raises(TimeoutError):
            client.connect((address, SERVICE_PORT))


@pytest.mark.real_time
def test_watch_inserts_at_a_flood_only_with_a_proof_and_never_after_a_removal(tier):
    def get_routes():
        status = tier.run_json("status", expected_code=None)
        return {node["route"] for node in status["nodes"] if node["role"] == "filter"}

    tier.set_inventory_keys(auto_insert=True, auto_remove_after_s=2)
    sessions = Sessions(tier.network.workstation.namespace, 2)
    tier.run_text("insert")
    with tier.start_watch() as watch:
        assert watch.wait_for_event("removed", count=2)["reason"].startswith("no flood for")
    wait_until(lambda: get_routes() == {"idle"}, "idle filters")

    tier.set_inventory_keys(auto_insert=True)
    with contextlib.ExitStack() as stack:
        with tier.run_flood("syn", 10_000):
            with hash_ingress_port(tier, "ip6"):
                watches = [stack.enter_context(tier.start_watch(name)) for name in ("first", "second")]
                for watch in watches:
                    watch.wait_for_event("auto_insert_blocked", count=2)
                    watch.wait_for_event("flood_started")
                assert tier.router.count_filter_routes() == 0
            wait_until(lambda: any(watch.get_events("inserted") for watch in watches), "an insertion")
            wait_until(lambda: get_routes() == {"in_path"}, "both filters")
            tier.run_text("remove")
            assert get_routes() == {"removed"}
    assert sessions.finish_sessions().errors == []

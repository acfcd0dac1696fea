"""A DPDK filter between real clients and servers, with BGP and BFD through its TAP device."""

import json
import signal

import pytest

from linux.network import FILTER_LINK, NODE_INTERFACE, configure_host
from linux.sessions import Sessions
from support.dpdk import DROP_RULES, PORT_INTERFACE, SYNTICK_DPDK, format_veth_port
from support.filter_tier import FILTER_SYN_ACKS, FilterTier
from support.processes import SYNTICK
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow, pytest.mark.dpdk]


def replace_xdp_filter(tier):
    """Return the command of a DPDK filter whose TAP device has the name and the addresses of the veth."""
    node = tier.fleet.filter
    host = node.host.namespace
    arguments = node.daemon.args[node.daemon.args.index("filter"):]
    tier.launcher.stop_process(node.daemon)
    host.run_command(SYNTICK, "filter", "detach", "--interface", NODE_INTERFACE)
    mac_address = host.get_mac_address(NODE_INTERFACE)
    host.run_ip(f"link set {NODE_INTERFACE} down", f"address flush dev {NODE_INTERFACE}",
                f"link set {NODE_INTERFACE} name {PORT_INTERFACE} addrgenmode none",
                f"link set {PORT_INTERFACE} up", f"tuntap add {NODE_INTERFACE} mode tap",
                f"link set {NODE_INTERFACE} address {mac_address} up")
    host.run_command("nft", "--file", "-", standard_input=DROP_RULES)
    configure_host(host, NODE_INTERFACE, FILTER_LINK)
    return [SYNTICK_DPDK, *arguments, "--dpdk-port", format_veth_port(PORT_INTERFACE)]


@pytest.fixture
def tier(tmp_path, tmp_path_factory):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"))
        yield tier


def test_insertion_a_pause_a_kill_and_removal_cost_no_session(tier):
    node, router = tier.fleet.filter, tier.router
    router.wait_for_sessions(len(tier.fleet.nodes))
    command = replace_xdp_filter(tier)

    def start_filter():
        node.daemon = node.start_process("syntick-dpdk", *command)
        node.wait_until_ready()

    def count_answered_syns():
        return node.fetch_status()["counters"]["packets"]["syn_answered"]

    def wait_for_answers():
        router.wait_for_sessions(len(tier.fleet.nodes))
        router.wait_for_filter_route(is_expected=True)
        expected_count = count_answered_syns() + 20
        wait_until(lambda: count_answered_syns() >= expected_count, "20 answered SYNs")

    wait_until(lambda: router.count_bgp_sessions() == len(tier.fleet.servers), "the old session's end")
    start_filter()
    router.wait_for_sessions(len(tier.fleet.nodes))
    sessions = Sessions(tier.network.workstation.namespace, len(tier.fleet.servers))
    assert tier.run_json("insert")["verified"]
    wait_for_answers()
    tier.run_text("status")

    node.daemon.send_signal(signal.SIGSTOP)
    router.wait_for_filter_route(is_expected=False)
    node.daemon.send_signal(signal.SIGCONT)
    wait_for_answers()

    tier.launcher.kill_process(node.daemon)
    router.wait_for_filter_route(is_expected=False)
    start_filter()
    wait_for_answers()

    tier.run_text("remove")
    router.wait_for_filter_route(is_expected=False)
    summary = sessions.finish_sessions()
    assert summary.errors == [] and summary.transferred_bytes > 0 and summary.handshake_count > 0

    tier.run_text("insert")
    with tier.start_watch() as watch, tier.drop_packets(FILTER_SYN_ACKS):
        assert watch.wait_for_event("ejected")["node"] == node.name


def start_screening_filter(tier, peers):
    node = tier.fleet.filter
    command = replace_xdp_filter(tier)
    node.write_config(peer=peers, directory_size_mib=2, screening_rate=100, max_source_connection_rate=0.001)
    node.daemon = node.start_process("syntick-dpdk", *command)
    node.wait_until_ready()


def wait_for_directory(node):
    wait_until(lambda: node.fetch_status()["screening"]["state"] == "ready", "the filter's directory")


def test_insert_refuses_a_filter_that_would_screen_a_servers_sessions(tier):
    first, second = tier.fleet.servers
    addresses = [first.host.addresses[0], second.host.addresses[0]]
    start_screening_filter(tier, addresses[:1])
    assert "filter1: its directory is incomplete" in tier.run_text("status", expected_code=None)
    for server, advice in ((first, "set `peer` on that server"), (second, f"add {addresses[1]}:9768 to")):
        server.write_config(peer=[server.host.addresses[0]])
        tier.launcher.stop_process(server.daemon)
        server.start_daemon()

        def is_refused():
            problems = tier.run_json("insert", "--dry-run", expected_code=None)["problems"]
            return f"would drop the sessions of server2 in an ACK flood; {advice}" in str(problems)

        wait_until(is_refused, advice)


def test_watch_inserts_for_an_ack_flood_and_its_probes_evade_screening_and_limits(tmp_path, tmp_path_factory):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), has_peers=True)
        start_screening_filter(tier, [server.host.addresses[0] for server in tier.fleet.servers])
        wait_for_directory(tier.fleet.filter)
        tier.router.wait_for_sessions(len(tier.fleet.nodes))
        tier.set_inventory_keys(auto_insert=True)

        def is_verified_while_screening():
            status = tier.run_json("status", expected_code=None)
            return status["healthy"] and status["verified"] and status["nodes"][0]["rates"]["screened"] > 0

        def count_reported_drops():
            return sum(json.loads(line)["dropped"]["screened"]
                       for line in tier.run_text("floods", "--json").splitlines())

        with tier.start_watch() as watch, tier.run_flood("ack", 6000):
            assert "ACK" in watch.wait_for_event("inserted")["reason"]
            wait_until(is_verified_while_screening, "a verified fleet behind a screening filter")
            wait_until(count_reported_drops, "screened segments in the report")
            assert "screened segments" in tier.run_text("floods")
            assert watch.get_events("ejected", "removed") == []


def test_probes_and_sessions_pass_a_filter_that_screens(tmp_path, tmp_path_factory):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), has_peers=True)
        node = tier.fleet.filter
        command = replace_xdp_filter(tier)
        wait_until(lambda: tier.router.count_bgp_sessions() == len(tier.fleet.servers),
                   "the old session's end")
        node.daemon = node.start_process(
            "syntick-dpdk", *command, "--peer", tier.network.servers[0].addresses[0], "--screening-rate=1",
            "--directory-size-mib=2", "--standby-rate=10000", "--standby-hold-s=3600")
        node.wait_until_ready()
        tier.router.wait_for_sessions(len(tier.fleet.nodes))
        wait_until(lambda: node.fetch_status()["screening"]["state"] == "ready", "the feeds")
        sessions = Sessions(tier.network.workstation.namespace, len(tier.fleet.servers))
        with tier.run_flood("ack", 1000):
            assert tier.run_json("insert")["verified"]
            wait_until(lambda: node.fetch_status()["counters"]["packets"]["screened"] > 1000, "screening")
        tier.run_text("status")
        summary = sessions.finish_sessions()
        assert summary.errors == [] and summary.transferred_bytes > 0 and summary.handshake_count > 0

"""A DPDK filter between real clients and servers, with BGP and BFD through its TAP device."""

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

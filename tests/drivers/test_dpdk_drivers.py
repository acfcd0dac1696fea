"""syntick-dpdk on DPDK's own drivers in a guest, between real clients and a real server."""

import signal
import socket

import pytest
from scapy.layers.inet import TCP

from drivers.testbed import DPDK_CARDS, SERVICES
from drivers.traffic import keep_sessions_busy, send_every_segment_size
from drivers.vfio import bind_to_vfio, find_card_address, reserve_hugepages
from harness.subnets import get_subnet_addresses
from support.dpdk import SYNTICK_DPDK, make_frame
from support.frames import (ETH_P_ALL, PACKET_AUXDATA, PACKET_IGNORE_OUTGOING, SOL_PACKET, restore_vlan_tag,
                            strip_padding)
from support.syn_layouts import TAG_STACKS, make_segment
from support.tunnel import make_syn, parse_packet
from support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.root, pytest.mark.drivers]

JUMBO_MTU = 9000
FILTER_ADDRESSES = get_subnet_addresses(2)


def check_handshakes(testbed, node):
    answered_count = node.get_counters()["packets"]["syn_answered"]
    connection_count = testbed.check_connections(5)
    assert node.get_counters()["packets"]["syn_answered"] - answered_count >= connection_count


def check_host_traffic(testbed):
    """ARP, neighbour discovery and TCP reach the guest's kernel."""
    for address in FILTER_ADDRESSES:
        testbed.router.run_ip(f"neighbour delete {address} dev tap0")
        with testbed.router.create_socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as client:
            client.settimeout(TIMEOUT_S)
            with pytest.raises(ConnectionRefusedError):
                client.connect((address, 179))


def check_tagged_and_jumbo_frames(testbed):
    testbed.router.run_ip(f"link set tap0 mtu {JUMBO_MTU}")
    with testbed.router.create_socket(socket.AF_PACKET, socket.SOCK_RAW) as link:
        for option in (PACKET_AUXDATA, PACKET_IGNORE_OUTGOING):
            link.setsockopt(SOL_PACKET, option, 1)
        link.bind(("tap0", ETH_P_ALL))
        link.settimeout(TIMEOUT_S)

        def exchange_packet(packet, tags):
            header = make_frame(packet, tags, is_returned=True)[:14 + len(tags)]
            link.send(make_frame(packet, tags))
            while True:
                frame = restore_vlan_tag(*link.recvmsg(16384, 64)[:2])
                returned = strip_padding(frame)[len(header):] if frame.startswith(header) else None
                if returned and TCP in parse_packet(returned):
                    return returned

        for service in SERVICES:
            for tags in TAG_STACKS:
                assert parse_packet(exchange_packet(make_syn(service), tags))[TCP].flags == "SA"
            for tags in TAG_STACKS[:2]:
                size = JUMBO_MTU - len(make_segment(service, payload=b""))
                segment = make_segment(service, payload=bytes(size))
                assert exchange_packet(segment, tags) == bytes(segment)


def check_steering(node, link_kind):
    """QEMU's igb accepts the rules and does not apply them."""
    if link_kind != "dpdk_igb":
        assert node.get_status()["dpdk"]["steering"] == "none"
        return
    expected_rules = {"ARP", f"TCP to {FILTER_ADDRESSES[0]}", f"UDP to {FILTER_ADDRESSES[0]}"}
    wait_until(lambda: set(node.get_status()["dpdk"]["flow_rules"]) == expected_rules, "the flow rules")
    status = node.get_status()["dpdk"]
    assert (status["steering"], status["queue_count"]) == ("flow_rules", 5)
    assert "IPv4 segments" in status["refused_flow_rules"]


@pytest.mark.parametrize("link_kind", DPDK_CARDS)
def test_dpdk_filter_answers_syns_and_loses_no_session_frame(boot_testbed, link_kind):
    testbed = boot_testbed("6.12", link_kind, "filter")
    guest = testbed.machines["filter"]
    address = find_card_address(guest)
    # QEMU's Intel cards transmit no buffer that spans two distant pages, as one in small pages may.
    uses_hugepages = link_kind != "dpdk_virtio"
    command = [SYNTICK_DPDK, *testbed.make_node_command("filter")[1:], "--dpdk-port", address,
               f"--hugepages={str(uses_hugepages).lower()}", "--ring-size=256", f"--mtu={JUMBO_MTU}",
               f"--workers={2 if link_kind == 'dpdk_igb' else 1}"]
    problems = guest.run_command(*command, expected_code=2)
    assert f"dpdk-devbind.py --bind vfio-pci {address}" in problems
    bind_to_vfio(guest, address)
    if uses_hugepages:
        reserve_hugepages(guest, problems)

    def start_filter():
        node = guest.start_process("filter", *command)
        node.wait_until_ready()
        return node

    testbed.start_node("server")
    node = start_filter()
    check_steering(node, link_kind)
    check_tagged_and_jumbo_frames(testbed)
    testbed.set_diversion(True)
    check_handshakes(testbed, node)
    with testbed.capture_sessions() as capture:
        send_every_segment_size(testbed)
        assert capture.get_lost_sizes() == []
    check_host_traffic(testbed)

    with keep_sessions_busy(testbed):
        assert node.stop(signal.SIGKILL) == -signal.SIGKILL
        testbed.set_diversion(False)  # as BFD does
        node = start_filter()
        testbed.set_diversion(True)
        check_handshakes(testbed, node)
    assert node.stop() == 0

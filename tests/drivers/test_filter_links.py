"""The filter in a guest whose link changes, is unsuitable, carries VLANs or receives bursts of SYNs."""

import signal
import socket
import time

import pytest
from scapy.layers.inet import IP, TCP
from scapy.layers.l2 import Dot1Q, Ether

from drivers.test_filter_drivers import check_handshakes
from drivers.testbed import SERVICE_ADDRESSES, SERVICE_PORT, SERVICES
from drivers.traffic import keep_sessions_busy
from support.frames import ETH_P_ALL, PACKET_AUXDATA, PACKET_IGNORE_OUTGOING, SOL_PACKET, restore_vlan_tag
from support.processes import SYNTICK
from support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.root, pytest.mark.drivers]

PAUSE_DURATION_S = 0.04
BURST_SYN_COUNT = 400
IGB_MAX_XDP_MTU = 3046


def start_nodes(testbed):
    testbed.start_node("server")
    node = testbed.start_node("filter")
    testbed.set_diversion(True)
    return node


def wait_for_members(node, *names):
    wait_until(lambda: [member["name"] for member in node.get_status()["xdp"]["members"]] == list(names),
               f"the members {names}")


def make_frame(testbed, flags, *tags):
    frame = Ether(src=testbed.router.get_mac_address("tap0"),
                  dst=testbed.machines["filter"].run_ip("link show eth0").split("link/ether")[1].split()[0])
    for tag in tags:
        frame /= Dot1Q(vlan=tag)
    return frame / IP(src="240.0.0.1", dst=SERVICE_ADDRESSES[0]) / TCP(dport=SERVICE_PORT, flags=flags,
                                                                       options=[("MSS", 1460)])


def open_tap_socket(testbed):
    tap = testbed.router.create_socket(socket.AF_PACKET, socket.SOCK_RAW)
    for option in (PACKET_AUXDATA, PACKET_IGNORE_OUTGOING):
        tap.setsockopt(SOL_PACKET, option, 1)
    tap.settimeout(TIMEOUT_S)
    tap.bind(("tap0", ETH_P_ALL))
    return tap


def test_a_bond_is_filtered_and_keeps_its_sessions_while_its_members_change(boot_testbed):
    testbed = boot_testbed("6.12", "bond", "filter")
    guest, bond = testbed.machines["filter"], testbed.interfaces["filter"]
    node = start_nodes(testbed)

    def remove_member(index):
        testbed.select_filter_ports(f"tap{1 - index}")
        # Lets the frames that are in the member's receive ring through.
        time.sleep(0.2)
        guest.run_ip(f"link set eth{index} nomaster")

    def add_member(index):
        guest.run_ip(f"link set eth{index} down", f"link set eth{index} master {bond}")
        testbed.wait_for_carrier("filter")
        testbed.select_filter_ports(f"tap{index}")

    def check_sessions():
        with testbed.capture_sessions() as capture:
            testbed.check_connections()
            assert capture.get_lost_sizes() == []

    with keep_sessions_busy(testbed):
        for index in (0, 1):
            remove_member(index)
            wait_for_members(node, f"eth{1 - index}")
            check_handshakes(testbed, node)
            add_member(index)
            wait_for_members(node, "eth0", "eth1")
            check_handshakes(testbed, node)
    check_sessions()

    remove_member(1)
    node.stop(signal.SIGKILL)
    add_member(1)
    check_sessions()


def test_unsuitable_interfaces_are_refused_with_their_fix(boot_testbed):
    testbed = boot_testbed("6.12", "bond", "filter")
    guest, bond = testbed.machines["filter"], testbed.interfaces["filter"]

    def get_refusal(interface):
        return guest.run_command(*testbed.make_node_command("filter", interface=interface), expected_code=2)

    assert f"set --interface to {bond}" in get_refusal("eth0")
    guest.run_ip(f"link add vlan7 link {bond} type vlan id 7", "link add bond2 type bond mode balance-alb")
    assert f"set --interface to {bond}" in get_refusal("vlan7")
    assert "use 802.3ad" in get_refusal("bond2")
    guest.run_ip(f"link set {bond} mtu 9000")
    error = get_refusal(bond)
    assert "buffer size is too small" in error and f"ip link set {bond} mtu 1500" in error

    # `check --host` predicts the driver's limit without an attachment.
    (guest.directory / "filter.toml").write_text(f'interface = "{bond}"\nservice = ["{SERVICES[0]}"]\n')
    check_command = [SYNTICK, "check", "--host", guest.shared_directory / "filter.toml"]
    guest.run_ip(f"link set {bond} mtu {IGB_MAX_XDP_MTU + 1}")
    assert f"above MTU {IGB_MAX_XDP_MTU}" in guest.run_command(*check_command, expected_code=1)
    guest.run_ip(f"link set {bond} mtu {IGB_MAX_XDP_MTU}")
    testbed.wait_for_carrier("filter")
    guest.run_command(*check_command)
    testbed.start_node("filter")


def test_tags_are_kept_and_bursts_during_a_pause_cost_no_session_frame(boot_testbed):
    testbed = boot_testbed("newest", "igb", "filter")
    testbed.machines["filter"].run_ip("link add vlan7 link eth0 up type vlan id 7")
    # A burst must fit the receive ring, and exceed the transmit ring.
    testbed.machines["filter"].run_command("ethtool", "-G", "eth0", "rx", 4096, "tx", 256)
    node = start_nodes(testbed)

    with open_tap_socket(testbed) as tap:
        for flags in ("A", "S"):
            tap.send(bytes(make_frame(testbed, flags, 7)))
            while TCP not in (reply := Ether(restore_vlan_tag(*tap.recvmsg(2048, 64)[:2]))):
                pass
            assert reply[Dot1Q].vlan == 7

        syn = bytes(make_frame(testbed, "S"))
        with testbed.capture_sessions() as capture:
            with keep_sessions_busy(testbed):
                for _ in range(20):
                    node.send_signal(signal.SIGSTOP)
                    for _ in range(BURST_SYN_COUNT):
                        tap.send(syn)
                    time.sleep(PAUSE_DURATION_S)
                    node.send_signal(signal.SIGCONT)
                    time.sleep(5 * PAUSE_DURATION_S)
            assert capture.get_lost_sizes() == []
    assert node.get_counters()["packets"]["syn_answered"] > BURST_SYN_COUNT

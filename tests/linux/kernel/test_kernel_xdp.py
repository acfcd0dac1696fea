"""`syntick server --xdp`. With SYNTICK_TEST_XDP=1, all other tests of this directory use it too."""

import contextlib
import dataclasses
import functools
import ipaddress
import json
import random
import signal
import socket
import time

import pytest
from scapy.layers.inet import IP, TCP, IPOption_NOP
from scapy.layers.inet6 import IPv6, IPv6ExtHdrDestOpt

from cookie_reference.packets import ACK, RST, SYN, encode_packet
from harness.admin import parse_endpoint
from harness.frames import prepare_filter_link
from harness.namespace import add_veth
from support.background import repeat_in_background
from support.capture import explain_capture
from support.foreign_programs import attach_xdp_program
from support.kernel_host import (ETH_P_ALL, GATEWAY_IPV4, GATEWAY_IPV6, INTERFACE, SERVICES, Application,
                                 check_echo, close_listener, get_family)
from support.linux_clients import ClientStream, close_silently, run_clients
from support.processes import run_syntick
from support.routed_host import FORGED_NETWORKS, SERVICE_ADDRESSES, load_ruleset, make_forged_syn
from support.waiting import wait_until

pytestmark = pytest.mark.root

SO_RCVBUFFORCE = 33


@pytest.fixture
def mode():
    return "auto"


@pytest.fixture
def uses_xdp():
    return True


@pytest.fixture
def testbed(create_testbed, uses_xdp):
    testbed = create_testbed()
    if uses_xdp:
        testbed.enable_xdp()
    return testbed


def get_frame_count(testbed, result="answered"):
    return testbed.node.get_counters()["xdp_frames"][result]


def get_xdp_program_name(testbed):
    [link] = json.loads(testbed.server.run_command("ip", "-details", "-json", "link", "show", INTERFACE))
    return link.get("xdp", {}).get("prog", {}).get("name")


def run_segment_flood(testbed, *flag_sets):
    """Send bursts that exceed the rate limits on any machine. Each segment has a new forged source."""
    def send_segments():
        frames = [
            link.make_frame(encode_packet(dataclasses.replace(
                make_forged_syn(*ends), flags=flags, acknowledgement_number=random.getrandbits(32),
                mss=None, window_scale=None, has_sack=False)))
            for ends in zip(FORGED_NETWORKS, SERVICE_ADDRESSES) for flags in flag_sets * 750]
        for frame in frames:
            with contextlib.suppress(OSError):  # the veth's ring may be full
                link.socket.send(frame)

    link = testbed.open_link()
    return repeat_in_background(send_segments, 0.002)


@contextlib.contextmanager
def run_flood_on_xdp(testbed):
    with testbed.run_flood():
        initial_count = get_frame_count(testbed)
        wait_until(lambda: get_frame_count(testbed) > initial_count + 500, "XDP to answer the flood")
        yield


@contextlib.contextmanager
def run_flood_without_lookups(testbed):
    """Send bursts in which either program skips the socket lookup of most SYNs."""
    def get_answer_count():
        return testbed.node.get_counters()["packets"]["syn_answered"]

    with (run_flood_on_xdp(testbed) if testbed.uses_xdp else testbed.run_flood(),
          run_segment_flood(testbed, SYN)):
        initial_count = get_answer_count()
        wait_until(lambda: get_answer_count() > initial_count + 3000, "the bursts to be answered")
        time.sleep(0.3)  # the process lists the sockets
        yield


def count_syns_after_xdp(testbed, syn_count):
    """Send forged SYNs, and return how many reached a capture on the server, which follows XDP."""
    with testbed.server.create_socket(socket.AF_PACKET, socket.SOCK_DGRAM) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        capture.bind((INTERFACE, ETH_P_ALL))
        testbed.send_forged_syns(syn_count)
        capture.setblocking(False)
        count = 0
        with contextlib.suppress(BlockingIOError):
            while packet := capture.recv(100):
                source = ipaddress.ip_address(packet[12:16] if packet[0] >> 4 == 4 else packet[8:24])
                count += any(source in network for network in FORGED_NETWORKS)
        return count


@pytest.mark.guest
def test_xdp_answers_only_during_a_flood(testbed):
    testbed.start_application(backlog=128)
    testbed.start_syntick()
    assert testbed.node.get_status()["xdp"] == {"enabled": True, "active": True, "problem": None}
    assert not any(run_clients(testbed.request_echo))
    assert get_frame_count(testbed) == 0
    with run_flood_on_xdp(testbed):
        assert all(run_clients(lambda service, _: testbed.request_echo(service, size=30_000)))


@pytest.mark.parametrize("uses_xdp", [False, True], ids=["tc", "xdp"])
def test_a_capture_shows_the_syns_of_a_flood_as_they_arrived(testbed, keyring_path, tmp_path):
    testbed.start_application()
    testbed.start_syntick()
    with run_flood_on_xdp(testbed) if testbed.uses_xdp else testbed.run_flood():
        packets = explain_capture(testbed.node, keyring_path, tmp_path, SERVICES, 100)
    assert [packet["reason"] for packet in packets] == ["syn_answered"] * 100
    assert {packet["destination"] for packet in packets} == set(SERVICES)


@pytest.mark.parametrize("mode", ["always"])
def test_xdp_and_tc_send_the_same_syn_ack(testbed):
    def exchange_syn(syn):
        initial_count = get_frame_count(testbed)
        reply = link.exchange_packet(syn)
        reply["TCP"].remove_payload()  # the link layer's padding
        return get_frame_count(testbed) - initial_count, bytes(reply)

    ipv4, ipv6 = ({"src": str(network[1]), "dst": address}
                  for network, address in zip(FORGED_NETWORKS, SERVICE_ADDRESSES))
    headers = [IP(**ipv4), IP(**ipv4, options=[IPOption_NOP()] * 8),
               IPv6(**ipv6), IPv6(**ipv6) / IPv6ExtHdrDestOpt()]
    layouts = [[], [("MSS", 1400), ("SAckOK", b""), ("Timestamp", (5, 0)), ("NOP", None), ("WScale", 7)],
               [("WScale", 3), ("MSS", 1300)]]
    syns = [header / TCP(dport=443, options=options) / payload
            for header in headers for options in layouts for payload in (b"", b"data")]
    testbed.start_application()
    link, replies = testbed.open_link(), []
    for testbed.uses_xdp in (False, True, False):
        testbed.start_syntick("--public-address=198.18.5.5:80", "--public-address=[2001:db8:5::5]:80")
        if testbed.uses_xdp:
            wait_until(lambda: exchange_syn(syns[0])[0] and exchange_syn(syns[-1])[0], "XDP to answer")
            # The tc program answers one SYN in a second.
            results = [max(exchange_syn(syn) for _ in range(2)) for syn in syns]
            assert all(count for count, _ in results)
            replies.append([reply for _, reply in results])
        else:
            replies.append([bytes(link.exchange_packet(syn)) for syn in syns])
        assert (get_xdp_program_name(testbed) is not None) == testbed.uses_xdp
        testbed.node.stop()
    for before, from_xdp, after in zip(*replies):
        assert from_xdp in (before, after)  # which differ if the time slot has changed


@pytest.mark.parametrize("mode", ["always"])
def test_xdp_issues_no_cookie_while_the_firewall_cannot_be_checked(testbed):
    """The IPv6 SYNs meet no rule, so their cookies keep the XDP program active."""
    load_ruleset(testbed.server, """table ip host { chain input { type filter hook input priority 0
        socket transparent 1 accept; tcp dport 22 ct state invalid,untracked synproxy mss 1440; }; }""")
    testbed.start_application()
    testbed.start_syntick()
    with run_flood_on_xdp(testbed):
        assert testbed.request_echo(SERVICES[0])
        testbed.node.stop(signal.SIGKILL)
        load_ruleset(testbed.server, "add table ip other")
        time.sleep(0.1)  # a successful check lasts for one tick
        assert testbed.request_echo(SERVICES[1])
        assert not any(testbed.request_echo(SERVICES[0]) for _ in range(5))


@pytest.mark.parametrize("starts_before_the_server", [False, True])
@pytest.mark.parametrize("uses_xdp", [False, True])
@pytest.mark.slow
@pytest.mark.sanitized
def test_syn_on_a_used_tuple_goes_to_linux(testbed, starts_before_the_server):
    """Linux's challenge ACK frees the tuple at once, whereas a cookie would have to wait for a keepalive."""
    def open_session(service, port):
        client = testbed.connect(service, port)
        check_echo(client)
        return client

    testbed.start_application(backlog=128)
    sessions = run_clients(open_session) if starts_before_the_server else []
    testbed.start_syntick()
    with run_flood_without_lookups(testbed):
        for session in sessions or run_clients(open_session):
            close_silently(session)
        run_clients(testbed.request_echo)
    assert testbed.node.get_counters()["admission_decisions"]["probe_started"] == 0


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("uses_xdp", [False, True])
@pytest.mark.slow
@pytest.mark.sanitized
def test_full_listener_of_a_group_refuses_its_clients_outright(testbed, request):
    def is_connected(service, _):
        try:
            client = testbed.connect(service, timeout_s=0.5)
        except TimeoutError:
            return False
        if is_full:
            client.settimeout(5)
            check_echo(client)
        return True

    def create_listener(service, backlog):
        endpoint = parse_endpoint(service)
        listener = socket.create_server(endpoint, family=get_family(endpoint[0]), backlog=backlog,
                                        reuse_port=True)
        request.addfinalizer(functools.partial(close_listener, listener))
        return listener

    for service in SERVICES:
        Application(create_listener(service, 1024), "echo")
        create_listener(service, 1)
    testbed.start_syntick()
    is_full = False
    run_clients(is_connected, count=20)
    is_full = True
    with run_flood_without_lookups(testbed):
        assert set(run_clients(is_connected, count=20)) == {False, True}
    assert not testbed.uses_xdp or get_frame_count(testbed, "dropped") > 0


def test_ack_and_rst_floods_are_dropped_beside_clients_and_sessions(testbed):
    testbed.start_application(backlog=128)
    sessions = [testbed.connect(service) for service in SERVICES]
    testbed.start_syntick()
    with run_flood_on_xdp(testbed), run_segment_flood(testbed, ACK, RST):
        wait_until(lambda: get_frame_count(testbed, "dropped") > 1000, "XDP to drop the flood")
        assert all(run_clients(functools.partial(testbed.request_echo, size=5000)))
        for session in sessions:
            check_echo(session, 100_000)


@pytest.mark.slow
@pytest.mark.sanitized
def test_replies_go_to_the_gateway_and_follow_its_address(testbed):
    """Frames come from a balancer's MAC address, which routes nothing."""
    server_mac, new_mac = testbed.server.get_mac_address(INTERFACE), "02:00:00:00:00:77"
    testbed.gateway.run_ip(f"link add balancer link {INTERFACE} up type macvlan", *(
        command for address in SERVICE_ADDRESSES
        for command in (f"route add {address} dev balancer",
                        f"neighbour replace {address} lladdr {server_mac} dev balancer")))
    load_ruleset(testbed.gateway, "table inet balancer { chain replies { "
                                  "type filter hook prerouting priority 0; iif balancer drop; }; }")
    testbed.start_application(backlog=128)
    testbed.start_syntick()
    with run_flood_on_xdp(testbed):
        assert all(run_clients(testbed.request_echo))
    testbed.gateway.run_ip(f"link set {INTERFACE} address {new_mac}")
    testbed.server.run_ip(*(f"neighbour replace {address} lladdr {new_mac} dev {INTERFACE}"
                            for address in (GATEWAY_IPV4, GATEWAY_IPV6)))
    with run_flood_on_xdp(testbed):
        assert all(run_clients(lambda service, _: testbed.request_echo(service)))


def test_program_outlives_the_process_until_detach(testbed):
    testbed.start_application(backlog=128)
    testbed.start_syntick()
    with run_flood_on_xdp(testbed), ClientStream(testbed.request_echo, rate=50) as clients:
        testbed.node.stop(signal.SIGKILL)
        time.sleep(1.2)  # the routes expire
        assert count_syns_after_xdp(testbed, 2000) < 1000
        testbed.start_syntick()
        wait_until(functools.partial(get_frame_count, testbed), "the new program to answer")
        clients.wait_for_new_clients()
    testbed.node.stop()
    assert get_xdp_program_name(testbed) == "syntick_server"
    run_syntick("server", "detach", "--interface", INTERFACE, "--force")
    assert get_xdp_program_name(testbed) is None


@pytest.mark.slow
@pytest.mark.sanitized
def test_foreign_program_stays_and_the_tc_program_protects(testbed, tmp_path):
    def check_host(uses_xdp, expected_code):
        path = tmp_path / "server.toml"
        path.write_text(f'interface = "{INTERFACE}"\nkeyring = "{testbed.keyring_path}"\n'
                        f"service = {json.dumps(SERVICES)}\nxdp = {json.dumps(uses_xdp)}\n")
        return run_syntick("check", "--host", path, expected_code=expected_code).stdout

    testbed.start_application(backlog=128)
    assert f"attaching to {INTERFACE} (driver veth)" in check_host(uses_xdp=False, expected_code=0)
    attach_xdp_program(testbed.server, INTERFACE)
    assert "'foreign'" in check_host(uses_xdp=False, expected_code=0)
    assert "'foreign'" in check_host(uses_xdp=True, expected_code=1)
    testbed.start_syntick()
    assert "'foreign'" in testbed.node.get_status()["xdp"]["problem"]
    with testbed.run_flood():
        assert all(run_clients(testbed.request_echo))
    run_syntick("server", "detach", "--interface", INTERFACE, "--force")
    assert get_xdp_program_name(testbed) == "foreign"


def test_second_interface_answers_in_its_driver(testbed):
    add_veth(testbed.server, "eth1", testbed.gateway, "eth1")
    prepare_filter_link(testbed.gateway, "eth1", testbed.server, "eth1")
    testbed.start_application()
    testbed.start_syntick("--interface", INTERFACE, interface="eth1")
    with run_flood_on_xdp(testbed):
        assert all(run_clients(testbed.request_echo))
    assert testbed.node.get_status()["xdp"] == {"enabled": True, "active": True, "problem": None}
    run_syntick("server", "detach", "--force", "--interface", "eth1")
    assert get_xdp_program_name(testbed) is None

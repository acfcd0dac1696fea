"""`syntick-dpdk filter` on memif, with the test as its router."""

import os
import pathlib
import random
import re
import shutil
import signal
import socket
import struct

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, fragment
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6
from scapy.layers.l2 import ARP, Ether

from cookie_reference.packets import compute_checksum
from harness.host import REPOSITORY_ROOT
from harness.testbed import Testbed as NamespaceTestbed
from support.background import repeat_in_background
from support.capture import explain_capture
from support.daemons import reload_node, write_config
from support.dpdk import (FILTER_MAC, RING_SIZE, ROUTER_MAC, SYNTICK_DPDK, TAP_INTERFACE, MemifRouter,
                          format_memif_port, make_frame)
from support.frames import strip_padding
from support.processes import SYNTICK, NodeLauncher, run_command, run_syntick
from support.syn_layouts import TAG_STACKS, count_packets, draw_syn, get_reference_replies, make_segment
from support.tunnel import CLIENT_IPV4, CLIENT_IPV6, make_syn, parse_packet
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.dpdk

IPV4_SERVICE, IPV6_SERVICE = SERVICES = NodeLauncher.SERVICES
SYN_QUEUE, SEGMENT_QUEUE, CONTROL_QUEUE = range(3)  # of one worker
HOST_ADDRESS, ROUTER_ADDRESS = "198.18.255.2", "198.18.255.1"


@pytest.fixture
def router(nodes, keyring_path, tmp_path_factory):
    with MemifRouter(nodes, keyring_path, tmp_path_factory.mktemp("m") / "socket") as memif_router:
        yield memif_router


@pytest.fixture
def host():
    """The namespace of the test and its filter, with a persistent TAP device."""
    with NamespaceTestbed() as testbed:
        namespace = testbed.create_namespace()
        namespace.run_ip(f"tuntap add {TAP_INTERFACE} mode tap",
                         f"address add {HOST_ADDRESS}/24 dev {TAP_INTERFACE}")
        with namespace.enter():
            yield namespace


def wait_for_problem(node, expected_text):
    wait_until(lambda: expected_text in node.request_path("/ready").body, f"the problem {expected_text!r}")


def draw_mutated_packet(generator):
    """Keeps the IP version, the length and the addresses. Most packets get valid checksums again."""
    segment = make_segment(generator.choice(SERVICES), payload=generator.randbytes(generator.randrange(64)))
    packet = bytearray(draw_syn(generator) if generator.random() < 0.8 else bytes(segment))
    is_ipv4 = packet[0] >> 4 == 4
    addresses, fixed_offsets = (slice(12, 20), (2, 3)) if is_ipv4 else (slice(8, 40), (4, 5))
    offsets = [offset for offset in range(min(len(packet), 100))
               if offset not in fixed_offsets and not addresses.start <= offset < addresses.stop]
    for offset in generator.choices(offsets, k=generator.randint(1, 3)):
        packet[offset] ^= generator.choice([1 << generator.randrange(8), generator.randrange(256)]) & (
            0x0f if offset == 0 else 0xff)
    tcp_offset = max(packet[0] & 15, 5) * 4 if is_ipv4 else 40
    if generator.random() < 0.8 and len(packet) >= tcp_offset + 20:
        packet[tcp_offset + 16:tcp_offset + 18] = bytes(2)
        packet[tcp_offset + 16:tcp_offset + 18] = compute_checksum(
            packet[addresses] + struct.pack("!HH", 6, len(packet) - tcp_offset) + packet[tcp_offset:])
        if is_ipv4:
            packet[10:12] = bytes(2)
            packet[10:12] = compute_checksum(packet[:tcp_offset])
    return bytes(packet)


@pytest.mark.parametrize("draw_packet, min_reply_count", [(draw_syn, 1000), (draw_mutated_packet, 300)],
                         ids=["layouts", "fuzzed"])
def test_output_equals_the_tunnel_filters_byte_for_byte(router, nodes, connect_tunnel, draw_packet,
                                                        min_reply_count):
    node = router.start_filter()
    reference = nodes.start_filter()
    client = connect_tunnel(reference)
    client.socket.settimeout(TIMEOUT_S)
    generator = random.Random(1)
    marker = make_segment(IPV4_SERVICE, payload=b"marker")

    def compare_batch(queue_index, packets, tag_stacks, paddings):
        """Return False if a slot boundary made the comparison meaningless."""
        replies = get_reference_replies(client, packets)
        total_count = count_packets(node).total() + len(packets)
        router.send_frames(queue_index, [make_frame(packet, tags) + padding
                                         for packet, tags, padding in zip(packets, tag_stacks, paddings)])
        wait_until(lambda: count_packets(node).total() == total_count, "every verdict")
        router.send_frames(queue_index, [make_frame(marker)])
        *frames, _ = router.receive_frames(queue_index,
                                           lambda frames: make_frame(marker, is_returned=True) in frames)
        if replies != get_reference_replies(client, packets):
            return False
        assert sorted(map(strip_padding, frames)) == sorted(
            make_frame(reply, tags, is_returned=True) for reply, tags in zip(replies, tag_stacks) if reply)
        return True

    for index in range(10):
        batch = ([draw_packet(generator) for _ in range(200)], generator.choices(TAG_STACKS, k=200),
                 generator.choices([b"", b"", bytes(6), b"\x01\x03\x03\x07\xff\xff"], k=200))
        wait_until(lambda: compare_batch(index % 3, *batch), "an undisturbed comparison")
    assert count_packets(node)["syn_answered"] > min_reply_count


def test_no_truncated_frame_is_returned(router):
    """Each buffer has held a whole SYN before, so reading past a frame's end would find one."""
    node = router.start_filter()
    frames = [make_frame(make_syn(service), tags) for service in SERVICES for tags in TAG_STACKS]
    for frame in frames:
        for _ in range(4):
            router.exchange_frames(SYN_QUEUE, [frame] * (RING_SIZE // 2))
        received_count = node.get_counters()["received_frames"]
        router.send_frames(SYN_QUEUE, [frame[:size] for size in range(1, len(frame))])
        wait_until(lambda: node.get_counters()["received_frames"] == received_count + len(frame) - 1,
                   "every truncated frame")
        segment = make_segment(IPV4_SERVICE)
        assert router.exchange_frames(SYN_QUEUE, [make_frame(segment)]) == [
            make_frame(segment, is_returned=True)]


def test_a_capture_shows_the_syns_as_they_arrived(router, keyring_path, tmp_path):
    node = router.start_filter()
    frames = [make_frame(make_syn(service)) for service in SERVICES]
    with repeat_in_background(lambda: router.exchange_frames(SYN_QUEUE, frames), 0.01):
        packets = explain_capture(node, keyring_path, tmp_path, SERVICES, 50)
    assert {(packet["destination"], packet["reason"]) for packet in packets} == {
        (service, "syn_answered") for service in SERVICES}


def test_other_traffic_for_a_service_address_is_returned_unchanged(router):
    router.start_filter()
    to_ipv4, to_ipv6 = IP(src=CLIENT_IPV4, dst="192.0.2.1"), IPv6(src=CLIENT_IPV6, dst="2001:db8::1")
    packets = [make_segment(IPV4_SERVICE, payload=bytes(1460)), make_segment(IPV6_SERVICE, payload=b""),
               make_syn("192.0.2.1:22"), to_ipv4 / UDP(dport=3784), to_ipv4 / ICMP(type=3, code=4),
               to_ipv6 / ICMPv6PacketTooBig(mtu=1280),
               *fragment(make_segment(IPV4_SERVICE, payload=bytes(1000)), 600)]
    cases = [(packet, tags) for packet in packets for tags in TAG_STACKS]
    assert router.exchange_frames(SEGMENT_QUEUE, [make_frame(*case) for case in cases]) == [
        make_frame(*case, is_returned=True) for case in cases]


def test_frames_for_a_removed_address_are_still_returned(router, tmp_path):
    write_config(path := tmp_path / "filter.toml", service=SERVICES)
    node = router.start_filter("--config", path, services=())
    write_config(path, service=["192.0.2.2:443"])
    assert reload_node(node) == ""
    reply, = router.exchange_frames(SYN_QUEUE, [make_frame(make_syn("192.0.2.2:443"))])
    assert parse_packet(reply[14:])[TCP].flags == "SA"
    packets = [make_packet(service) for service in SERVICES for make_packet in (make_syn, make_segment)] * 32
    assert router.exchange_frames(SYN_QUEUE, list(map(make_frame, packets))) == [
        make_frame(packet, is_returned=True) for packet in packets]


@pytest.mark.parametrize("flag, steering, queue_count", [("--steering", "peer", 5),
                                                         ("--steering=false", "none", 2)])
def test_every_queue_answers_syns_and_returns_segments(router, flag, steering, queue_count):
    status = router.start_filter("--workers=2", flag).get_status()["dpdk"]
    assert (status["steering"], status["queue_count"]) == (steering, queue_count)
    assert len(router.server.rings_to_client) == queue_count
    segment, syn = make_segment(IPV6_SERVICE), make_syn(IPV4_SERVICE)
    for index in range(queue_count):
        returned, reply = router.exchange_frames(index, [make_frame(segment), make_frame(syn)])
        assert returned == make_frame(segment, is_returned=True)
        assert parse_packet(reply[14:])[TCP].flags == "SA"


def number_frames(packet, count):
    """Frames of an IPv4 `packet` with sequence number 0. Theirs ascend, and keep the checksum valid."""
    frame = make_frame(packet)
    return [frame[:38] + struct.pack("!HH", index, 0xffff - index) + frame[42:] for index in range(count)]


def test_another_worker_answers_a_backlog_of_syns_once_and_takes_no_segment(router):
    ring_size = 16384
    node = router.start_filter("--workers=2", ring_size=ring_size)
    syn = IP(src=CLIENT_IPV4, dst="192.0.2.1") / TCP(dport=443, seq=0, options=[("MSS", 1460)])
    syns = number_frames(syn, ring_size - 64)

    def has_second_worker_answered():
        router.send_frames(0, syns)
        replies = [[], []]

        def read_replies():
            for frames, ring in zip(replies, router.server.rings_from_client):
                frames.extend(ring.read_frames())
            return sum(map(len, replies)) >= len(syns)

        wait_until(read_replies, "every reply")
        assert sorted(int.from_bytes(reply[42:46], "big") - 1 for frames in replies for reply in frames) == [
            int.from_bytes(frame[38:42], "big") for frame in syns]
        return bool(replies[1])

    wait_until(has_second_worker_answered, "a reply from the second worker")
    stolen_count = node.get_counters()["stolen_frames"]
    segments = number_frames(make_segment(IPV4_SERVICE, sequence=0), ring_size - 64)
    assert [frame[12:] for frame in router.exchange_frames(2, segments)] == [frame[12:] for frame in segments]
    assert node.get_counters()["stolen_frames"] == stolen_count > 0


def resolve_host_address(router):
    request = Ether(src=ROUTER_MAC, dst="ff:ff:ff:ff:ff:ff") / ARP(hwsrc=ROUTER_MAC, psrc=ROUTER_ADDRESS,
                                                                   pdst=HOST_ADDRESS)
    router.send_frames(CONTROL_QUEUE, [bytes(request)])
    frames = router.receive_frames(CONTROL_QUEUE, lambda frames: any(ARP in Ether(frame) for frame in frames))
    return next(Ether(frame)[ARP].hwsrc for frame in frames if ARP in Ether(frame))


@pytest.mark.root
def test_full_syn_rings_cost_no_segment_and_no_control_frame(host, router):
    """The router takes no reply, and keeps the SYN ring full."""
    node = router.start_filter("--interface", TAP_INTERFACE)
    syn, ring = make_frame(make_syn(IPV4_SERVICE)), router.server.rings_to_client[SYN_QUEUE]
    segments = [make_segment(IPV4_SERVICE, sequence=index) for index in range(100)]
    for _ in range(10):
        router.send_frames(SYN_QUEUE, [syn] * (RING_SIZE // 2))
        router.send_frames(SYN_QUEUE, [syn] * ring.count_entries())
        assert router.exchange_frames(SEGMENT_QUEUE, list(map(make_frame, segments))) == [
            make_frame(segment, is_returned=True) for segment in segments]
        assert resolve_host_address(router) == FILTER_MAC
    assert node.get_counters()["transmit_drops"] > 0 and node.is_ready()


@pytest.mark.root
def test_the_host_exchanges_datagrams_through_the_tap(host, router):
    node = router.start_filter("--interface", TAP_INTERFACE)
    assert node.get_status()["max_mss"] == 1460
    resolve_host_address(router)
    with socket.socket(type=socket.SOCK_DGRAM) as peer:
        peer.settimeout(TIMEOUT_S)
        peer.bind((HOST_ADDRESS, 3784))
        datagram = IP(src=ROUTER_ADDRESS, dst=HOST_ADDRESS) / UDP(sport=49152, dport=3784) / bytes(1472)
        for queue_index in (SYN_QUEUE, SEGMENT_QUEUE, CONTROL_QUEUE):
            router.send_frames(queue_index, [make_frame(datagram)])
            peer.sendto(*peer.recvfrom(2000))
            router.receive_frames(CONTROL_QUEUE, lambda frames: 1514 in map(len, frames))


@pytest.mark.root
def test_frames_keep_their_order_among_other_families_tags_and_destinations(host, router):
    router.start_filter("--interface", TAP_INTERFACE)
    resolve_host_address(router)
    generator = random.Random(1)
    frames, expected_frames, expected_payloads = [], [], []
    for index in range(RING_SIZE // 2):
        segment = make_segment(generator.choice(SERVICES), sequence=index)
        tags, kind = generator.choice(TAG_STACKS), generator.choice(["segment", "host", "foreign"])
        if kind == "segment":
            frames.append(make_frame(segment, tags))
            expected_frames.append(make_frame(segment, tags, is_returned=True))
        elif kind == "host":
            expected_payloads.append(str(index).encode())
            frames.append(make_frame(IP(src=ROUTER_ADDRESS, dst=HOST_ADDRESS) / UDP(sport=49152, dport=3784)
                                     / expected_payloads[-1]))
        else:
            frames.append(bytearray(make_frame(segment, tags)))
            frames[-1][generator.randrange(6)] ^= 0x10
    with socket.socket(type=socket.SOCK_DGRAM) as peer:
        peer.settimeout(TIMEOUT_S)
        peer.bind((HOST_ADDRESS, 3784))
        router.send_frames(SEGMENT_QUEUE, frames)
        assert [peer.recv(100) for _ in expected_payloads] == expected_payloads
    assert router.receive_frames(
        SEGMENT_QUEUE, lambda received: len(received) >= len(expected_frames)) == expected_frames


# AddressSanitizer's shadow memory occupies DPDK's base address.
if not os.environ.get("SYNTICK_SANITIZERS"):
    def test_a_virtual_devices_memory_is_aligned_for_huge_pages(router):
        maps = pathlib.Path(f"/proc/{router.start_filter().process.pid}/maps").read_text()
        assert int(re.search(r"^(\w+)-.*memfd:nohuge", maps, re.M)[1], 16) % (2 << 20) == 0


@pytest.mark.root
def test_the_tap_keeps_the_ports_settings_and_must_be_up(host, router):
    node = router.start_filter("--interface", TAP_INTERFACE)
    host.run_ip(f"link set {TAP_INTERFACE} address 02:00:00:00:00:99 mtu 9000")
    wait_until(lambda: re.search(f"(?s)mtu 1500 .*{FILTER_MAC}", host.run_ip(f"link show {TAP_INTERFACE}")),
               "the port's MTU and MAC address")
    host.run_ip(f"link set {TAP_INTERFACE} down")
    wait_for_problem(node, f"run `ip link set {TAP_INTERFACE} up`")
    host.run_ip(f"link set {TAP_INTERFACE} up")
    node.wait_until_ready()


@pytest.mark.root
def test_a_second_filter_fails_and_leaves_the_first_in_place(host, router):
    node = router.start_filter("--interface", TAP_INTERFACE)
    errors = run_command(*router.make_command("--interface", TAP_INTERFACE), expected_code=1).stderr
    assert "another filter is running" in errors
    assert "is no TAP device" in run_command(*router.make_command("--interface=lo"), expected_code=2).stderr
    assert node.is_ready() and resolve_host_address(router) == FILTER_MAC


def test_an_idle_worker_sleeps_and_then_answers_a_whole_ring(router):
    node = router.start_filter()
    thread, = wait_until(lambda: [path for path in pathlib.Path(f"/proc/{node.process.pid}/task").iterdir()
                                  if (path / "comm").read_text() == "filter-0\n"], "the worker's thread")

    def count_sleeps():
        return int(re.search(r"^voluntary_ctxt_switches:\t(\d+)", (thread / "status").read_text(), re.M)[1])

    for _ in range(2):
        expected_count = count_sleeps() + 100
        wait_until(lambda: count_sleeps() > expected_count, "100 sleeps")
        router.exchange_frames(SYN_QUEUE, [make_frame(make_syn(IPV4_SERVICE))] * (RING_SIZE - 64))


def test_the_filter_is_not_ready_without_its_link(router):
    node = router.start_filter()
    router.server.close()
    wait_for_problem(node, "the link of net_memif0 is down")
    assert node.stop(signal.SIGTERM) == 0


def test_the_filter_is_not_ready_for_an_mss_above_its_mtu(router, keyring_path):
    keyring_path.unlink()
    run_syntick("keys", "init", "--keyring", keyring_path, "--mss", 2000)
    node = router.start_filter(wait_for_ready=False)
    wait_for_problem(node, "MSS 2000, but mtu allows at most 1460")


@pytest.mark.parametrize("options, expected_text", [
    ({"dpdk_port": "eth0"}, "neither a PCI address"),
    ({"dpdk_port": "ffff:ff:1f.7"}, "a card needs interface"),
    ({"interface": "a" * 16}, "more than 15 characters"),
    ({"cpus": "0-2", "workers": 2}, "list one CPU for each worker"),
    ({"cpus": "1,0-1", "workers": 3}, "CPU 1 is listed twice"),
    ({"cpus": "3-2"}, "filter.toml:"),
    ({"workers": 65}, "expected at most 64"),
    ({"ring_size": 1000}, "expected a power of 2"),
    ({"mtu": 1400}, "1500"),
    ({"tunnel_listen": "127.0.0.1:0"}, "tunnel_listen")])
def test_check_names_an_invalid_option(tmp_path, options, expected_text):
    write_config(path := tmp_path / "filter.toml", service=SERVICES, **{"dpdk_port": "net_memif0"} | options)
    assert expected_text in run_command(SYNTICK_DPDK, "check", path, expected_code=2).stderr


def test_the_host_check_names_a_missing_card_and_cpu(tmp_path, keyring_path):
    write_config(tmp_path / "filter.toml", service=SERVICES, keyring=str(keyring_path),
                 interface=TAP_INTERFACE, dpdk_port="ffff:ff:1f.7", cpus="1023")
    output = run_command(SYNTICK_DPDK, "check", "--host", tmp_path / "filter.toml", expected_code=1).stdout
    assert "no PCI device ffff:ff:1f.7; set dpdk_port" in output and "CPU 1023 is offline" in output


@pytest.mark.parametrize("port, flags, expected_code, expected_text", [
    ("net_absent0", [], 1, "install the port's librte-net-* package"),
    (format_memif_port("{directory}/absent"), [], 1, "start the memif server first"),
    (format_memif_port("{directory}/absent"), ["--mtu=9000"], 2, "lower mtu"),
    (format_memif_port("{directory}/absent"), ["--workers=32", "--ring-size=16384"], 2, "lower workers")],
    ids=["driver", "server", "mtu", "memory"])
def test_a_port_that_cannot_start_names_the_fix(tmp_path_factory, keyring_path, port, flags, expected_code,
                                                expected_text):
    port = port.format(directory=tmp_path_factory.mktemp("m"))
    result = run_command(SYNTICK_DPDK, "filter", "--service", IPV4_SERVICE, "--keyring", keyring_path,
                         "--admin-listen=127.0.0.1:0", "--dpdk-port", port, *flags,
                         expected_code=expected_code)
    assert expected_text in result.stderr


@pytest.mark.root
def test_syntick_announces_the_example_configuration(host, tmp_path):
    path = shutil.copy(REPOSITORY_ROOT / "packaging/dpdk/examples/filter.toml", tmp_path)
    run_command(SYNTICK_DPDK, "check", path)
    run_syntick("filter", "announce", "--config", path)
    assert "192.0.2.1" in host.run_ip("route show table 100")


def test_only_syntick_dpdk_links_dpdk():
    assert ["librte" in run_command("ldd", path).stdout for path in (SYNTICK, SYNTICK_DPDK)] == [False, True]

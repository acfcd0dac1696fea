"""`syntick filter` on a UDP tunnel, as its router sees it."""

import collections
import ipaddress
import os
import pathlib
import random
import re
import signal
import time

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP

from cookie_reference.packets import encode_packet
from harness.admin import parse_endpoint
from support.lab_programs import SynFlood
from support.processes import NodeLauncher, run_syntick
from support.routed_host import make_forged_syn
from support.tunnel import CLIENT_IPV4, make_reply, make_syn, split_datagram
from support.waiting import wait_until

IPV4_SERVICE, IPV6_SERVICE = NodeLauncher.SERVICES
SERVICE_ADDRESS, SERVICE_PORT = parse_endpoint(IPV4_SERVICE)


def edit_syn(layer, service=IPV4_SERVICE, **fields):
    syn = make_syn(service)
    for name, value in fields.items():
        setattr(syn[layer], name, value)
    return bytes(syn)


def make_syn_with_raw_options(options):
    return bytes(IP(src=CLIENT_IPV4, dst=SERVICE_ADDRESS)
                 / TCP(dport=SERVICE_PORT, flags="S", dataofs=5 + len(options) // 4) / options)


# Each is a whole IP packet, so a bundle continues after it.
REFUSED_PACKETS = [
    ("bad_checksum", edit_syn(TCP, chksum=1)),
    ("bad_checksum", edit_syn(TCP, IPV6_SERVICE, chksum=1)),
    ("bad_checksum", edit_syn(IP, chksum=1)),
    ("bad_ip_header", edit_syn(IP, ihl=4)),
    ("bad_tcp_header", edit_syn(TCP, dataofs=4)),
    ("bad_tcp_header", edit_syn(TCP, dataofs=15)),
    ("bad_flags", edit_syn(TCP, flags="SF")),
    ("bad_flags", edit_syn(TCP, IPV6_SERVICE, flags="SR")),
    ("bad_fragment", edit_syn(IP, flags="MF")),
    ("bad_options", make_syn_with_raw_options(b"\x02\x00\x05\xb4")),
    ("bad_options", make_syn_with_raw_options(b"\x01\x01\x01\x08")),
    ("bad_source", edit_syn(IP, src=SERVICE_ADDRESS)),
    ("bad_flags", edit_syn(TCP, flags="")),
    ("bad_flags", edit_syn(TCP, IPV6_SERVICE, flags="FPU")),
    ("syn_ack", edit_syn(TCP, flags="SA")),
    ("truncated", bytes(IP(src=CLIENT_IPV4, dst=SERVICE_ADDRESS, proto=6) / bytes(10))),
]


def count_outcomes(node):
    return {name: count for name, count in node.get_counters()["packets"].items() if count}


@pytest.mark.parametrize("is_bundled", [False, True])
def test_refused_packets_are_counted_and_do_not_affect_their_batch(nodes, connect_tunnel, is_bundled):
    node = nodes.start_filter()
    tunnel = connect_tunnel(node)
    ports = range(2000, 2000 + len(REFUSED_PACKETS))
    packets = []
    for port, (_, refused_packet) in zip(ports, REFUSED_PACKETS):
        packets += [refused_packet, make_syn(NodeLauncher.SERVICES[port % 2], source_port=port)]

    node.process.send_signal(signal.SIGSTOP)  # so that one receive call gets them all
    for datagram in [packets] if is_bundled else [[packet] for packet in packets]:
        tunnel.send_packets(*datagram)
    node.process.send_signal(signal.SIGCONT)

    assert [tunnel.receive_packet()[TCP].dport for _ in ports] == list(ports)
    expected = collections.Counter(reason for reason, _ in REFUSED_PACKETS)
    assert count_outcomes(node) == {"syn_answered": len(ports), **expected}


@pytest.mark.parametrize("service", NodeLauncher.SERVICES)
def test_syn_truncated_at_any_length_is_dropped(nodes, connect_tunnel, service):
    node = nodes.start_filter()
    tunnel = connect_tunnel(node)
    syn = bytes(make_syn(service))
    for size in range(1, len(syn)):
        tunnel.send_packets(make_syn(service, source_port=size), syn[:size])
        assert tunnel.receive_packet()[TCP].dport == size
    assert count_outcomes(node) == {"syn_answered": len(syn) - 1, "truncated": len(syn) - 1}


def test_corrupted_bundles_never_stop_the_filter(nodes, connect_tunnel):
    node = nodes.start_filter()
    noise, tunnel = connect_tunnel(node), connect_tunnel(node)
    generator = random.Random(1)
    bundle = b"".join(bytes(make_syn(service)) for service in NodeLauncher.SERVICES * 10)
    for port in range(1, 100):
        for _ in range(20):
            corrupted = bytearray(bundle[:generator.randrange(len(bundle)) + 1])
            for _ in range(10):
                corrupted[generator.randrange(len(corrupted))] = generator.randrange(256)
            noise.send_packets(corrupted)
        assert tunnel.exchange_packet(make_syn(IPV4_SERVICE, source_port=port))[TCP].dport == port


def test_everything_but_protected_syns_passes_unchanged(nodes, connect_tunnel):
    node = nodes.start_filter()
    tunnel = connect_tunnel(node)
    syn_ack = tunnel.exchange_packet(make_syn(IPV4_SERVICE))
    header = IP(src=CLIENT_IPV4, dst=SERVICE_ADDRESS)
    forged_completion = make_reply(syn_ack)
    forged_completion[TCP].ack ^= 1
    for packet in [make_reply(syn_ack, b"x" * 1448), forged_completion, make_reply(syn_ack, flags="R"),
                   edit_syn(TCP, options=[("MSS", 535)]), make_syn(f"{SERVICE_ADDRESS}:22"),
                   make_syn("192.0.2.9:443"), header / UDP(sport=2000, dport=SERVICE_PORT) / b"x",
                   header / ICMP(type=3, code=4) / syn_ack]:
        assert bytes(tunnel.exchange_packet(packet)) == bytes(packet)
    assert node.get_counters()["completions"] == {"valid": 1, "invalid": 1, "skipped": 0}


def test_syns_pass_while_there_is_no_keyring(nodes, connect_tunnel, tmp_path):
    node = nodes.start_filter(keyring=tmp_path / "absent.toml", wait_for_ready=False)
    syn = make_syn(IPV4_SERVICE)
    assert bytes(connect_tunnel(node).exchange_packet(syn)) == bytes(syn)


def test_plain_ip_in_udp_gets_one_packet_per_datagram(nodes, connect_tunnel):
    node = nodes.start_filter()
    tunnel = connect_tunnel(node)
    node.process.send_signal(signal.SIGSTOP)
    for service in NodeLauncher.SERVICES * 10:
        tunnel.send_packets(make_syn(service))
    node.process.send_signal(signal.SIGCONT)
    tunnel.socket.settimeout(30)
    assert [len(split_datagram(tunnel.socket.recv(65535))) for _ in range(20)] == [1] * 20


@pytest.mark.parametrize("listen", ["127.0.0.1:0", "[::1]:0"])
def test_every_worker_answers(nodes, connect_tunnel, listen):
    node = nodes.start_filter("--workers", 3, "--tunnel-listen", listen)
    for _ in range(30):
        assert connect_tunnel(node).exchange_packet(make_syn(IPV6_SERVICE))[TCP].flags == "SA"
    assert count_outcomes(node) == {"syn_answered": 30}


@pytest.mark.slow
@pytest.mark.parametrize("has_idle_workers", [False, True], ids=["one_worker", "idle_workers"])
def test_long_queue_loses_no_packet_and_only_idle_workers_reorder_it(nodes, connect_tunnel, has_idle_workers):
    """The reordering is a limit."""
    node = nodes.start_filter("--workers", 4 if has_idle_workers else 1)
    syn_ack = connect_tunnel(node).exchange_packet(make_syn(IPV4_SERVICE))
    *segments, last_segment = (bytes(make_reply(syn_ack, b"%04d" % index)) for index in range(401))
    dropped_packets = edit_syn(TCP, flags="SF") * 1000

    is_reordered = False
    for _ in range(10):  # the scheduler may keep the order in one round
        tunnel = connect_tunnel(node)
        node.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
        for segment in segments:
            tunnel.send_packets(segment, dropped_packets)
        node.process.send_signal(signal.SIGCONT)

        indexes = []
        while not (packet := tunnel.receive_packet(0.1)) or bytes(packet) != last_segment:
            if packet:
                indexes.append(segments.index(bytes(packet)))
            else:
                tunnel.send_packets(last_segment)
        assert len(indexes) > 1
        while len(indexes) <= max(indexes):  # `last_segment` has overtaken some
            if (packet := bytes(tunnel.receive_packet())) != last_segment:
                indexes.append(segments.index(packet))
        assert sorted(indexes) == list(range(len(indexes)))
        is_reordered |= indexes != sorted(indexes)
    assert is_reordered == has_idle_workers


def test_unlisted_peer_gets_no_answer(nodes, connect_tunnel):
    node = nodes.start_filter("--tunnel-peer", "127.0.1.0/24")
    connect_tunnel(node).send_packets(make_syn(IPV4_SERVICE))
    wait_until(lambda: node.get_counters()["tunnel_datagrams_refused"] == 1, "the refusal")
    assert count_outcomes(node) == {}


def test_max_reply_rate_sheds_syns_but_no_segment(nodes, connect_tunnel):
    node = nodes.start_filter("--max-reply-rate", 100)
    flood, tunnel = connect_tunnel(node), connect_tunnel(node)
    start_s = time.monotonic()
    segment = make_reply(tunnel.exchange_packet(make_syn(IPV4_SERVICE)))
    syns = bytes(make_syn(IPV4_SERVICE, sequence=2000)) * 200
    for _ in range(50):
        flood.send_packets(syns)
        assert bytes(tunnel.exchange_packet(segment)) == bytes(segment)
    outcomes = count_outcomes(node)
    assert outcomes["syn_answered"] + outcomes["shed"] == 1 + 50 * 200
    assert 5 <= outcomes["syn_answered"] <= 5 + 100 * (time.monotonic() - start_s)


def test_overload_of_forged_acks_costs_a_session_a_retransmission(nodes, connect_tunnel):
    """A limit. Pausing the filter makes the flood exceed its capacity on any machine."""
    node = nodes.start_filter("--workers", 1)
    flood, session = connect_tunnel(node), connect_tunnel(node)
    syn_ack = session.exchange_packet(make_syn(IPV4_SERVICE))
    completion, request = make_reply(syn_ack), make_reply(syn_ack, b"request")
    session.exchange_packet(completion)
    forged_ack = IP(src="240.0.0.1", dst=SERVICE_ADDRESS) / TCP(dport=SERVICE_PORT, flags="A")

    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    # The bundles exceed the largest receive buffer, 64 MiB. The single packets fill what they leave.
    for datagram in [bytes(forged_ack / bytes(1460)) * 40] * 1200 + [bytes(forged_ack)] * 1200:
        flood.send_packets(datagram)
    session.send_packets(request)
    node.process.send_signal(signal.SIGCONT)

    # The filter keeps a session's order, so a later packet returns first only if `request` is lost.
    first_packet = wait_until(lambda: session.send_packets(completion) or session.receive_packet(0.1),
                              "a packet of the session")
    assert bytes(first_packet) == bytes(completion)
    session.send_packets(request)
    wait_until(lambda: bytes(session.receive_packet()) == bytes(request), "the retransmission")
    assert node.get_counters()["queue_overflows"] > 0


def test_standby_answers_only_during_a_flood_and_its_hold_time(nodes, connect_tunnel):
    node = nodes.start_filter("--standby-rate", 1000, "--standby-hold-s", 2, "--workers", 3)
    client, floods = connect_tunnel(node), [connect_tunnel(node) for _ in range(6)]
    syn = bytes(make_syn(IPV6_SERVICE))
    for _ in range(2):
        for packet in (syn, edit_syn(TCP, options=[(4, b"xx")])):
            assert bytes(client.exchange_packet(packet)) == packet
        end_s = time.monotonic()
        for flood in floods:
            flood.send_packets(syn * 400)
        wait_until(lambda: client.exchange_packet(syn)[TCP].flags == "SA", "the filter's own SYN-ACK")
        wait_until(lambda: bytes(client.exchange_packet(syn)) == syn, "the return to standby")
        assert time.monotonic() - end_s >= 2


def test_filter_remembers_only_the_syns_that_it_has_passed(nodes, connect_tunnel):
    """Linux may have answered those with a number of its own, as for Fast Open."""
    def exchange_syn(source_port):
        tunnel, syn = connect_tunnel(node), make_syn(IPV4_SERVICE, source_port=source_port)
        return wait_until(lambda: tunnel.send_packets(syn) or tunnel.receive_packet(1))[TCP].flags

    node = nodes.start_filter("--standby-rate", 1000, "--standby-hold-s", 600, "--workers", 1)
    assert exchange_syn(2000) == "S"
    flood = connect_tunnel(node)
    syns = b"".join(bytes(make_syn(IPV4_SERVICE, source_port=port)) for port in range(3000, 3400))
    wait_until(lambda: flood.send_packets(syns) or "syn_answered" in count_outcomes(node), "a cookie")
    assert [exchange_syn(port) for port in (2000, 2001, 2001)] == ["S", "SA", "SA"]


def test_listed_and_completed_sources_are_answered_beyond_the_cap(nodes, connect_tunnel, tmp_path):
    path = tmp_path / "sources"
    path.write_text("198.18.7.1\r\n198.18.8.0/24\r\n", encoding="utf-8-sig")
    node = nodes.start_filter("--max-unproven-reply-rate", 1, "--proven-sources", path)
    flood, client = connect_tunnel(node), connect_tunnel(node)
    client.exchange_packet(make_reply(client.exchange_packet(make_syn(IPV4_SERVICE, source="198.18.9.1"))))
    forged_syns = bytes(make_syn(IPV4_SERVICE, source="240.0.0.1")) * 100
    syns = [bytes(make_syn(IPV4_SERVICE, source=f"198.18.{network}.1", sequence=2000))
            for network in (7, 8, 9)]
    start_s = time.monotonic()
    for round_index in range(10):
        time.sleep(0.02)
        flood.send_packets(forged_syns)
        for syn in syns * (round_index >= 3):  # the shares follow the load after two updates
            assert client.exchange_packet(syn)[TCP].flags == "SA"
    assert count_outcomes(node)["shed"] >= 1000 - 5 - (time.monotonic() - start_s)


@pytest.mark.slow
@pytest.mark.parametrize("has_proven_flood", [False, True], ids=["control", "has_proven_flood"])
def test_proven_sources_get_at_most_half_of_the_replies(nodes, connect_tunnel, tmp_path, has_proven_flood):
    """Either way, the other sources send enough SYNs for half of the replies."""
    def make_syns(network, count):
        return [encode_packet(make_forged_syn(network, SERVICE_ADDRESS)) for _ in range(count)]

    proven_network, other_network = map(ipaddress.ip_network, ("198.18.0.0/16", "240.0.0.0/8"))
    (path := tmp_path / "sources").write_text(f"{proven_network}\n")
    node = nodes.start_filter("--max-reply-rate", 500, "--proven-sources", path, "--workers", 1)
    tunnel, segment = connect_tunnel(node), edit_syn(TCP, flags="A")
    proven_count = 180 if has_proven_flood else 1
    bundles = [make_syns(proven_network, proven_count) + make_syns(other_network, 200 - proven_count)
               for _ in range(100)]
    generator, are_replies_proven = random.Random(1), []
    for syns in bundles:
        time.sleep(0.02)
        generator.shuffle(syns)
        tunnel.send_packets(*syns, segment)
        while (reply := tunnel.receive_packet())[TCP].flags == "SA":
            are_replies_proven.append(ipaddress.ip_address(reply[IP].dst) in proven_network)
    proven_share = sum(are_replies_proven) / len(are_replies_proven)
    assert proven_share < 0.6


def test_bad_lines_of_proven_sources_are_named(keyring_path, tmp_path):
    path = tmp_path / "sources"
    path.write_text("198.18.0.1\nplayer one\n")
    result = run_syntick("filter", "--keyring", keyring_path, "--service", IPV4_SERVICE, "--tunnel-listen",
                         "127.0.0.1:0", "--proven-sources", path, expected_code=2)
    assert f"{path}:2: expected an IP address" in result.stderr and '"player one"' in result.stderr


def test_idle_workers_sleep(nodes):
    node = nodes.start_filter("--workers", 2)
    initial_cpu_s = node.get_status()["cpu_seconds"]
    time.sleep(1)
    assert node.get_status()["cpu_seconds"] - initial_cpu_s < 0.2


@pytest.mark.slow
def test_memory_is_the_same_after_a_billion_syns_as_after_a_million(nodes, tmp_path):
    node = nodes.start_filter()

    def measure_memory_after(syn_count):
        wait_until(lambda: count_outcomes(node).get("syn_answered", 0) >= syn_count or time.sleep(1),
                   f"{syn_count} answered SYNs", timeout_s=1800)
        # Without the pages of code, which are read from the binary when a flood is first named.
        status = pathlib.Path(f"/proc/{node.process.pid}/status").read_text()
        return 1024 * sum(int(size) for size in re.findall(r"Rss(?:Anon|Shmem):\s+(\d+) kB", status))

    with SynFlood(tmp_path, node.tunnel, 10_000_000, 1800, "--packets-per-datagram", 24):
        initial_size = measure_memory_after(10**6)
        final_size = measure_memory_after(10**9)
    # Status requests and keyring reads move the heaps by a few pages, with or without traffic.
    assert 0 < initial_size and final_size - initial_size <= 64 * 1024

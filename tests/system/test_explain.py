"""`syntick explain` on captures of handshakes with a real filter."""

import gzip
import json
import random
import struct
import time

import pytest
from scapy.layers.inet import IP, TCP, UDP, in4_pseudoheader
from scapy.layers.inet6 import IPv6, IPv6ExtHdrHopByHop, Jumbo, in6_pseudoheader
from scapy.layers.l2 import ARP, CookedLinux, CookedLinuxV2, Dot1AD, Dot1Q, Ether, Loopback
from scapy.packet import Raw
from scapy.utils import PcapWriter, checksum

from support.processes import NodeLauncher, run_command, run_syntick
from support.tunnel import make_ip_header, make_reply, make_syn

MACS = {"src": "02:00:00:00:00:01", "dst": "02:00:00:00:00:02"}
RAW_IP = 101
LINK_LAYERS = {
    "ethernet": (1, lambda packet: Ether(**MACS) / packet),
    "vlan": (1, lambda packet: Ether(**MACS) / Dot1Q(vlan=5) / packet),
    "two_vlans": (1, lambda packet: Ether(**MACS) / Dot1AD(vlan=4) / Dot1Q(vlan=5) / packet),
    "cooked": (113, lambda packet: CookedLinux() / packet),
    "cooked_v2": (276, lambda packet: CookedLinuxV2() / packet),
    "loopback": (0, lambda packet: Loopback() / packet),
    "raw": (RAW_IP, lambda packet: packet),
}


@pytest.fixture(params=NodeLauncher.SERVICES, ids=["ipv4", "ipv6"])
def handshake(request, nodes, connect_tunnel):
    syn = make_syn(request.param)
    syn_ack = connect_tunnel(nodes.start_filter()).exchange_packet(syn)
    return [syn, syn_ack, make_reply(syn_ack)]


@pytest.fixture
def capture_path(tmp_path):
    return tmp_path / "capture.pcap"


def write_capture(path, packets, link_type=RAW_IP, time_offset_s=0):
    with PcapWriter(str(path), linktype=link_type, snaplen=262144) as writer:
        writer.write_header(None)
        for packet in packets:
            writer.write_packet(bytes(packet), sec=int(time.time()) + time_offset_s, usec=0)


def run_explain(path, keyring_path, *arguments, **options):
    services = [word for service in NodeLauncher.SERVICES for word in ("--service", service)]
    return run_syntick("explain", "--keyring", keyring_path, *services, path, *arguments, **options)


def explain_capture(path, keyring_path, *arguments):
    return [
        json.loads(line) for line in run_explain(path, keyring_path, "--json", *arguments).stdout.splitlines()
    ]


def change_segment(packet, **fields):
    """A copy of `packet` with other TCP fields, and new lengths and checksums."""
    segment = packet[TCP].copy()
    for name, value in {"dataofs": None, "chksum": None, **fields}.items():
        setattr(segment, name, value)
    return make_ip_header(packet.src, packet.dst) / segment


def summarize_rows(rows):
    return [(row["verdict"], row["reason"], row.get("cookie", {}).get("status")) for row in rows]


HANDSHAKE_SUMMARY = [
    ("reply", "syn_answered", None),
    ("outbound", "syn_ack", "valid"),
    ("pass", "segment", "valid"),
]


def test_reads_every_link_layer_and_file_format(handshake, capture_path, keyring_path, tmp_path):
    for name, (link_type, add_link_layer) in LINK_LAYERS.items():
        write_capture(capture_path, map(add_link_layer, handshake), link_type)
        assert summarize_rows(explain_capture(capture_path, keyring_path)) == HANDSHAKE_SUMMARY, name
        for file_format in ("pcapng", "nsecpcap"):
            run_command("editcap", "-F", file_format, capture_path, tmp_path / "converted")
            assert summarize_rows(explain_capture(tmp_path / "converted", keyring_path)) == HANDSHAKE_SUMMARY


def test_reads_interfaces_with_different_link_types(handshake, capture_path, keyring_path, tmp_path):
    names = ("vlan", "cooked_v2", "raw")
    for name, packet in zip(names, handshake):
        link_type, add_link_layer = LINK_LAYERS[name]
        write_capture(tmp_path / name, [add_link_layer(packet)], link_type)
    run_command("mergecap", "-a", "-w", capture_path, *names, cwd=tmp_path)
    with open(capture_path, "rb") as capture:
        output = run_explain("-", keyring_path, "--json", stdin=capture).stdout
    assert summarize_rows(map(json.loads, output.splitlines())) == HANDSHAKE_SUMMARY


def make_pcapng_section(byte_order, packet, tick_count, options=()):
    """One raw IP interface with `options`, each a code, a struct format and a value, and one packet."""
    def pack(layout, *values):
        data = struct.pack(byte_order + layout, *values)
        return data + bytes(-len(data) % 4)

    def make_block(block_type, body):
        return pack("II", block_type, len(body) + 12) + body + pack("I", len(body) + 12)

    option_bytes = b"".join(
        pack("HH" + layout, code, struct.calcsize(layout), value) for code, layout, value in options)
    size = len(packet)
    return (make_block(0x0A0D0D0A, pack("IHHq", 0x1A2B3C4D, 1, 0, -1))
            + make_block(1, pack("HHI", RAW_IP, 0, 0) + option_bytes)
            + make_block(6, pack(f"5I{size}s", 0, *divmod(tick_count, 2**32), size, size, bytes(packet))))


def test_reads_pcapng_byte_orders_and_time_options(capture_path, keyring_path):
    syn, time_s = make_syn(NodeLauncher.SERVICES[0]), 1_800_000_000
    capture_path.write_bytes(
        make_pcapng_section("<", syn, time_s * 10**6 + 500_000)
        + make_pcapng_section(">", syn, time_s * 10**9 + 500_000_000, [(2, "5s", b"eth10"), (9, "B", 9)])
        + make_pcapng_section("<", syn, 512, [(9, "B", 0x80 | 10), (14, "q", time_s)]))
    rows = explain_capture(capture_path, keyring_path)
    assert [(row["unix_time_us"], row["reason"]) for row in rows] == [
        (time_s * 10**6 + 500_000, "syn_answered")] * 3


def test_damaged_pcapng_is_explained_or_refused(capture_path, keyring_path):
    intact = make_pcapng_section("<", make_syn(NodeLauncher.SERVICES[0]), 10**15, [(9, "B", 6), (14, "q", 0)])
    generator = random.Random(1)
    exit_codes = set()
    for offset in range(0, len(intact), 4):
        damaged = bytearray(intact)
        damaged[offset:offset + 4] = generator.choice([bytes(4), b"\xff" * 4, generator.randbytes(4)])
        capture_path.write_bytes(damaged)
        exit_codes.add(run_explain(capture_path, keyring_path, expected_code=None).returncode)
    assert exit_codes == {0, 2}


def test_shows_the_key_slot_and_options(handshake, capture_path, keyring_path):
    write_capture(capture_path, handshake)
    cookie = explain_capture(capture_path, keyring_path)[2]["cookie"]
    assert cookie["key"] in run_syntick("keys", "show", "--keyring", keyring_path).stdout
    assert time.time() // 70 - cookie["slot"] in (0, 1)
    expected = {
        "mss": 1460 if IP in handshake[0] else 1440,
        "window_scale": 7,
        "sack": True,
        "timestamps": True,
        "ecn": False,
    }
    assert {key: cookie[key] for key in expected} == expected
    assert "cookie valid: key " + cookie["key"] in run_explain(capture_path, keyring_path).stdout


def test_names_the_cause_of_each_failure(handshake, capture_path, keyring_path):
    def diagnose_completion(time_offset_s=0, **fields):
        completion = change_segment(handshake[2], **fields)
        write_capture(capture_path, [completion], time_offset_s=time_offset_s)
        return explain_capture(capture_path, keyring_path)[0]["cookie"]["status"]

    assert diagnose_completion(time_offset_s=300) == "expired"
    assert diagnose_completion(time_offset_s=-3600) == "from_future"
    assert diagnose_completion(seq=handshake[2].seq + 100) == "later_segment"
    assert diagnose_completion(options=[("Timestamp", (1, 1))]) == "bad_timestamp"
    assert diagnose_completion(sport=40001) == "unknown"
    assert diagnose_completion(chksum=0) == "valid"
    for step in (["stage"], ["activate"], ["retire", "--rotation-time-ms", int(time.time() * 1000)]):
        run_syntick("keys", *step, "--keyring", keyring_path)
    assert diagnose_completion() == "valid"
    assert diagnose_completion(time_offset_s=130) == "retired_key"


def test_reads_a_short_snapshot_length(handshake, capture_path, keyring_path, tmp_path):
    write_capture(capture_path, [handshake[2] / Raw(b"x" * 1000)])
    run_command("editcap", "-s", 96, capture_path, tmp_path / "short")
    assert summarize_rows(explain_capture(tmp_path / "short", keyring_path)) == HANDSHAKE_SUMMARY[2:]


@pytest.mark.parametrize("snapshot_length, expected_reason", [
    (10, "headers_not_captured"), (42, "headers_not_captured"), (44, "small_mss")])
def test_gives_a_verdict_only_with_all_headers(capture_path, keyring_path, tmp_path, snapshot_length,
                                               expected_reason):
    write_capture(capture_path, [make_syn(NodeLauncher.SERVICES[0], options=[("MSS", 100)]) / Raw(b"data")])
    run_command("editcap", "-s", snapshot_length, capture_path, tmp_path / "short")
    assert explain_capture(tmp_path / "short", keyring_path)[0]["reason"] == expected_reason


@pytest.mark.parametrize("service", NodeLauncher.SERVICES)
def test_checksum_offload_does_not_hide_the_reason(capture_path, keyring_path, service):
    offloaded, corrupt = (make_syn(service, options=[("MSS", 100)]) for _ in range(2))
    build_pseudo_header = in4_pseudoheader if IP in offloaded else in6_pseudoheader
    pseudo_header = build_pseudo_header(6, offloaded, len(offloaded[TCP]))
    offloaded[TCP].chksum = checksum(bytes(pseudo_header)) ^ 0xFFFF
    corrupt[TCP].chksum = 1
    write_capture(capture_path, [offloaded, corrupt])
    assert [row["reason"] for row in explain_capture(capture_path, keyring_path)] == [
        "small_mss", "bad_checksum"]


@pytest.mark.parametrize("payload_size", [3000, 150_000])
@pytest.mark.parametrize("service", NodeLauncher.SERVICES)
def test_aggregate_with_an_ip_length_of_zero_passes(capture_path, keyring_path, service, payload_size):
    syn = make_syn(service)
    segment = change_segment(syn, flags="A", options=[])
    aggregates = [segment]
    if IPv6 in segment:
        aggregates.append(IPv6(src=segment.src, dst=segment.dst)
                          / IPv6ExtHdrHopByHop(options=[Jumbo(jumboplen=payload_size + 28)]) / segment[TCP])
    frames = []
    length_offset = 4 if IPv6 in segment else 2
    sizes = [payload_size] * (len(aggregates) + 1) + [4]
    for data, size in zip(map(bytes, [*aggregates, syn, segment]), sizes):
        frames.append(data[:length_offset] + bytes(2) + data[length_offset + 2:] + b"x" * size)
    write_capture(capture_path, frames)
    rows = explain_capture(capture_path, keyring_path)
    assert [row["verdict"] for row in rows] == ["pass"] * len(aggregates) + ["drop"] * 2


def test_checksums_that_offloads_leave_are_not_judged(handshake, capture_path, keyring_path):
    first_segment = handshake[2] / Raw(b"x" * 1400)
    aggregate = handshake[2] / Raw(b"x" * 2800)
    aggregate[TCP].chksum = type(first_segment)(bytes(first_segment))[TCP].chksum
    unfinished = change_segment(make_syn(NodeLauncher.SERVICES[0]), flags="A", chksum=0)
    unfinished[IP].chksum = 0
    write_capture(capture_path, [aggregate, unfinished])
    assert [row["reason"] for row in explain_capture(capture_path, keyring_path)] == ["segment"] * 2


def test_summary_says_where_each_handshake_stopped(handshake, capture_path, keyring_path):
    syn, syn_ack, completion = handshake
    response, reset = (change_segment(syn_ack, flags=flags, options=[]) for flags in ("A", "R"))
    foreign_syn_ack = change_segment(syn_ack, seq=syn_ack.seq ^ 1)
    rewritten_completion = change_segment(completion, ack=completion.ack ^ 1)
    for packets, expected_result in [
        ([rewritten_completion, response, reset], "no_handshake"),
        ([change_segment(syn, options=[(2, b"x")])], "syn_dropped"),
        ([change_segment(syn, options=[("MSS", 100)])], "syn_unanswered"),
        ([syn], "syn_unanswered"),
        ([syn, foreign_syn_ack, make_reply(foreign_syn_ack), reset], "invalid_syn_ack"),
        ([syn, syn_ack, syn], "no_completion"),
        ([syn, syn_ack, rewritten_completion, reset], "invalid_completion"),
        (handshake, "completion_unanswered"),
        ([*handshake, reset], "reset"),
        ([*handshake, response, reset], "established"),
    ]:
        # `tcpdump -i any` on a router records each packet on both of its interfaces.
        write_capture(capture_path, [packet for packet in packets for _ in range(2)])
        assert [row["result"] for row in explain_capture(capture_path, keyring_path, "--summary")] == [
            expected_result]


def test_summary_separates_the_connections_of_one_tuple(handshake, capture_path, keyring_path):
    write_capture(capture_path, [*handshake, change_segment(handshake[0], seq=5, options=[(2, b"x")])])
    first, cookie, second = run_explain(capture_path, keyring_path, "--summary").stdout.splitlines()
    assert "completion_unanswered" in first and "cookie valid" in cookie
    assert second.split()[0] == "4" and second.endswith("bad_options")


def test_warns_of_syns_for_another_service(capture_path, keyring_path):
    write_capture(capture_path, [make_syn("192.0.2.9:80")])
    warnings = run_explain(capture_path, keyring_path).stderr
    assert "SYNs also went to 192.0.2.9:80" in warnings and "no packet is to or from a service" in warnings


def test_unwraps_tunnel_datagrams(handshake, capture_path, keyring_path):
    outer = IP(src="198.18.0.2", dst="198.18.0.3") / UDP(sport=5000, dport=4789)
    write_capture(capture_path, [outer / Raw(b"".join(map(bytes, handshake)) + bytes(7))])
    assert (
        summarize_rows(explain_capture(capture_path, keyring_path, "--tunnel-port", 4789))
        == HANDSHAKE_SUMMARY
    )


def test_reports_drops_and_selects_one_client(capture_path, keyring_path):
    service = NodeLauncher.SERVICES[0]
    packets = [
        ARP(hwsrc=MACS["src"], psrc="198.18.0.2"),
        make_syn(service, options=[("MSS", 100)]),
        make_syn(service, source="198.18.0.9"),
    ]
    write_capture(capture_path, [Ether(**MACS) / packet for packet in packets], link_type=1)
    assert [row["reason"] for row in explain_capture(capture_path, keyring_path)] == [
        "other_traffic",
        "small_mss",
        "syn_answered",
    ]
    assert [
        row["frame"] for row in explain_capture(capture_path, keyring_path, "--client", "198.18.0.9")
    ] == [3]


def test_explains_the_frames_before_a_truncation(capture_path, keyring_path):
    write_capture(capture_path, [make_syn(NodeLauncher.SERVICES[0])] * 2)
    capture_path.write_bytes(capture_path.read_bytes()[:-5])
    result = run_explain(capture_path, keyring_path, expected_code=2)
    assert result.stdout.count("syn_answered") == 1
    assert "frame 2" in result.stderr


def test_refuses_other_files(capture_path, keyring_path):
    assert "as a pcap or pcapng file" in run_explain(keyring_path, keyring_path, expected_code=2).stderr
    capture_path.write_bytes(gzip.compress(b""))
    assert "zcat" in run_explain(capture_path, keyring_path, expected_code=2).stderr
    write_capture(capture_path, [bytes(60)], link_type=105)
    assert "802.11" in run_explain(capture_path, keyring_path, expected_code=2).stderr

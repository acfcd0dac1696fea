"""`syntick explain` on captures of handshakes with a real filter."""

import json
import time

import pytest
from scapy.layers.inet import IP, TCP, UDP
from scapy.layers.l2 import ARP, CookedLinux, CookedLinuxV2, Dot1AD, Dot1Q, Ether, Loopback
from scapy.packet import Raw
from scapy.utils import PcapWriter

from support.processes import NodeLauncher, run_command, run_syntick
from support.tunnel import make_reply, make_syn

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
    with PcapWriter(str(path), linktype=link_type) as writer:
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
        completion = handshake[2].copy()
        for name, value in fields.items():
            setattr(completion[TCP], name, value)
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
        "mss_too_small",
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
    write_capture(capture_path, [bytes(60)], link_type=105)
    assert "802.11" in run_explain(capture_path, keyring_path, expected_code=2).stderr

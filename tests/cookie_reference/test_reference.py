"""Checks the reference implementation against published vectors, Scapy and the committed file."""

import json
from pathlib import Path

from scapy.layers.inet import IP, TCP
from scapy.layers.inet6 import IPv6

from cookie_reference import reference
from cookie_reference.generate import generate_vectors

VECTORS = [json.loads(line) for line in Path(__file__).with_name("vectors.jsonl").read_text().splitlines()]


def test_siphash_matches_the_example_in_its_paper():
    assert reference.compute_siphash_2_4(bytes(range(16)), bytes(range(15))) == 0xA129CA6149BE45E5


def test_hkdf_matches_test_case_3_of_rfc_5869():
    assert reference.compute_hkdf_sha256(b"\x0b" * 22, b"", 42).hex() == (
        "8da4e775a563c18f715f802a063c5a31b8a11f5c5ee1879ec3454e5f3c738d2d9d201395faa4b61a96c8")


def test_reference_generates_the_committed_vectors():
    assert list(generate_vectors()) == VECTORS


def test_scapy_computes_the_same_checksums():
    packets = [bytes.fromhex(vector["syn_ack"]) for vector in VECTORS if vector.get("syn_ack")]
    assert packets
    for data in packets:
        packet = IP(data) if data[0] >> 4 == 4 else IPv6(data)
        del packet[TCP].chksum
        if IP in packet:
            del packet[IP].chksum
        assert bytes(packet) == data


def test_default_slot_is_live_for_exactly_210_seconds():
    results = {vector["name"]: vector.get("options") is not None for vector in VECTORS}
    names = [f"ipv4, default key, slot live for {duration_ms} ms" for duration_ms in [-1, 0, 209999, 210000]]
    assert [results[name] for name in names] == [False, True, True, False]

"""Prints vectors.jsonl. In tests/, run:

    python3 -m cookie_reference.generate > cookie_reference/vectors.jsonl

Each line has a `type`: `key` defines a key that later lines name, `slot_key` is one derived key, `syn` is a
SYN with its SYN-ACK or null, and `completion` is a segment with its connection's options or null.
"""

import itertools
import json
import random
from dataclasses import asdict, replace
from ipaddress import ip_network

from cookie_reference import reference
from cookie_reference.packets import ACK, CWR, ECE, FIN, PSH, RST, SYN, Segment, encode_packet
from cookie_reference.reference import MASK_32, Key

KEYS = {
    "default": Key(bytes(range(32))),
    "jumbo": Key(bytes(range(32, 64)), 2047, 65535, 14, validity_s=3600, max_clock_skew_s=300),
    "small": Key(bytes(range(64, 96)), 1240, 2048, 0, validity_s=1, max_clock_skew_s=1),
}
RESTRICTED_KEYS = {
    f"no {', '.join(names)}": replace(KEYS["default"], **dict.fromkeys(names, False))
    for names in [["timestamps"], ["ecn"], ["window_scaling"], ["timestamps", "ecn", "window_scaling"]]
}
ALL_KEYS = KEYS | RESTRICTED_KEYS
UNIX_TIME_MS = 1_800_000_000_000
SERVICE_PORT = 443
# Clients' network, and the service's address.
NETWORKS = {
    "ipv4": (ip_network("198.18.0.0/15"), ip_network("192.0.2.0/24")[1]),
    "ipv6": (ip_network("2001:db8:1::/48"), ip_network("2001:db8::/64")[1]),
}


def make_completion(syn, syn_ack):
    return replace(
        syn, flags=ACK, sequence_number=syn_ack.acknowledgement_number,
        acknowledgement_number=(syn_ack.sequence_number + 1) & MASK_32,
        mss=None, window_scale=None, has_sack=False, payload=b"",
        timestamps=syn_ack.timestamps and ((syn.timestamps[0] + 1) & MASK_32, syn_ack.timestamps[0]))


def make_completion_vector(name, completion, key_names=("default",), unix_time_ms=UNIX_TIME_MS):
    options = reference.validate_completion([ALL_KEYS[key] for key in key_names], unix_time_ms, completion)
    return {"type": "completion", "name": name, "keys": list(key_names), "unix_time_ms": unix_time_ms,
            "packet": encode_packet(completion).hex(), "options": options and asdict(options)}


def generate_handshake(name, syn, key_name="default", unix_time_ms=UNIX_TIME_MS):
    syn_ack = reference.answer_syn(ALL_KEYS[key_name], unix_time_ms, syn)
    yield {"type": "syn", "name": name, "keys": [key_name], "unix_time_ms": unix_time_ms,
           "packet": encode_packet(syn).hex(), "syn_ack": syn_ack and encode_packet(syn_ack).hex()}
    if syn_ack:
        yield make_completion_vector(name, make_completion(syn, syn_ack), [key_name], unix_time_ms)


class FamilyVectors:
    """The packet vectors of one address family."""

    def __init__(self, family):
        self.network, self.service_address = NETWORKS[family]
        self.random = random.Random(family)

    def make_syn(self, has_timestamps=True, **fields):
        """A SYN from a new client, with Linux's options unless `fields` overrides them."""
        syn = Segment(
            self.network[self.random.getrandbits(self.network.max_prefixlen - self.network.prefixlen)],
            self.service_address, 32768 + self.random.getrandbits(15), SERVICE_PORT,
            self.random.getrandbits(32), mss=1460, window_scale=7, has_sack=True,
            timestamps=(self.random.getrandbits(32), 0) if has_timestamps else None)
        return replace(syn, **fields)

    def generate_profiles(self):
        for (index, profile), has_timestamps in itertools.product(enumerate(reference.PROFILES), [0, 1]):
            # Only the jumbo key's server MSS lets IPv6 reach floors above 1440.
            key_name = "jumbo" if profile.mss_floor > 1440 and self.network.version == 6 else "default"
            syn = self.make_syn(has_timestamps, mss=profile.mss_floor + 3 * has_timestamps,
                                window_scale=profile.window_scale, has_sack=profile.has_sack)
            name = f"profile {index}, timestamps {has_timestamps}"
            if syn.mss == 536 and syn.has_sack:
                yield from generate_handshake(f"{name}, SACK declined", syn, key_name)
                syn = replace(syn, mss=537)
            yield from generate_handshake(name, syn, key_name)

    def generate_offers(self):
        offers = {
            **{f"MSS {mss}": {"mss": mss} for mss in [None, 0, 535, 1219, 1359, 65535]},
            **{f"window scale {scale}": {"window_scale": scale} for scale in [*range(16), 255]},
            **{f"window scale {scale} without timestamps": {"window_scale": scale, "timestamps": None}
               for scale in [0, 1, 3, 4, 11, 13, 14]},
            **{f"window scale {scale} without SACK": {"window_scale": scale, "has_sack": False}
               for scale in [7, 14, 15]},
            **{f"window scale {scale}, MSS 1212": {"window_scale": scale, "mss": 1212} for scale in [7, 10]},
            "ECN": {"flags": SYN | ECE | CWR},
            "ECN without timestamps": {"flags": SYN | ECE | CWR, "timestamps": None},
            "ECE alone": {"flags": SYN | ECE},
            "TSval zero": {"timestamps": (0, 0)},
            "payload": {"payload": b"GET"},
            "sequence number wraps": {"sequence_number": MASK_32},
        }
        for name, fields in offers.items():
            yield from generate_handshake(name, self.make_syn(**fields))
        for key_name in KEYS:
            yield from generate_handshake(f"MSS 8960, {key_name} key", self.make_syn(mss=8960), key_name)
            yield from generate_handshake(f"MSS 8960 without SACK, {key_name} key",
                                          self.make_syn(mss=8960, has_sack=False), key_name)

    def generate_altered_completions(self):
        syn = self.make_syn(mss=1400, flags=SYN | ECE | CWR)
        genuine = make_completion(syn, reference.answer_syn(KEYS["default"], UNIX_TIME_MS, syn))
        value, echo = genuine.timestamps
        low = (genuine.acknowledgement_number - 1) ^ reference.select_profile(syn.mss, syn) << 27
        changes = {
            **{f"flags {flags:#x}": {"flags": flags}
               for flags in [ACK | PSH, ACK | FIN, ACK | RST, ACK | SYN, PSH]},
            **{f"{field} + 1": {field: getattr(genuine, field) + 1}
               for field in ["source_address", "source_port", "sequence_number", "acknowledgement_number"]},
            **{f"profile replaced by {index}": {"acknowledgement_number": (low ^ index << 27) + 1}
               for index in [0, 29, 30, 31]},
            **{f"MSS replaced by {mss}": {"timestamps": (value, echo ^ (syn.mss ^ mss) << 21)}
               for mss in [0, 2047]},
            **{f"TSecr bit {bit} inverted": {"timestamps": (value, echo ^ 1 << bit)}
               for bit in [0, 5, 6, 10, 11, 19, 20]},
            "cookie bit 26 inverted":
                {"acknowledgement_number": ((genuine.acknowledgement_number - 1) ^ 1 << 26) + 1},
            "TSecr zero": {"timestamps": (value, 0)},
            "no timestamps": {"timestamps": None},
            "payload": {"payload": b"hello"},
        }
        for name, fields in changes.items():
            yield make_completion_vector(name, replace(genuine, **fields))
        for key_names in [["jumbo"], ["jumbo", "default"], ["default", "small"], ["small", "jumbo"]]:
            yield make_completion_vector(f"validated with {' and '.join(key_names)}", genuine, key_names)

    def generate_altered_refinements(self):
        for scale in [None, 1, 4, 14]:
            syn = self.make_syn(window_scale=scale)
            genuine = make_completion(syn, reference.answer_syn(KEYS["default"], UNIX_TIME_MS, syn))
            value, echo = genuine.timestamps
            echoes = {"zero": 0, "+ 1": (echo + 1) & MASK_32, "+ 2^15": (echo + 2**15) & MASK_32,
                      **{f"refinement XOR {bits}": echo ^ bits << 15 ^ bits for bits in [4, 5, 16]}}
            for name, altered_echo in echoes.items():
                yield make_completion_vector(f"window scale {scale}, TSecr {name}",
                                             replace(genuine, timestamps=(value, altered_echo)))

    def generate_slot_edges(self):
        for key_name, key in KEYS.items():
            slot_length_ms = reference.get_slot_length_ms(key)
            start_ms = reference.get_slot(key, UNIX_TIME_MS) * slot_length_ms
            syn = self.make_syn()
            for offset_ms in [-1, 0]:
                name = f"{key_name} key, issued at slot start {offset_ms:+} ms"
                yield from generate_handshake(name, syn, key_name, start_ms + offset_ms)
            completion = make_completion(syn, reference.answer_syn(key, start_ms, syn))
            first_live_ms = start_ms - 2000 * key.max_clock_skew_s
            for edge_ms, offset_ms in itertools.product([0, 3 * slot_length_ms], [-1, 0]):
                name = f"{key_name} key, slot live for {edge_ms + offset_ms} ms"
                unix_time_ms = first_live_ms + edge_ms + offset_ms
                yield make_completion_vector(name, completion, [key_name], unix_time_ms)

    def generate_disabled_options(self):
        for (key_name, key), scale in itertools.product(RESTRICTED_KEYS.items(), [1, 4, 7]):
            name = f"{key_name}, window scale {scale}"
            syn = self.make_syn(mss=1400, window_scale=scale, flags=SYN | ECE | CWR)
            yield from generate_handshake(name, syn, key_name)
            # The cookie's holder claims every option.
            low, high = reference.compute_hash_halves(key, reference.get_slot(key, UNIX_TIME_MS), syn,
                                                      syn.sequence_number)
            altered = replace(syn, flags=ACK, sequence_number=syn.sequence_number + 1,
                              acknowledgement_number=(low ^ 29 << 27) + 1, timestamps=(1, high ^ 1 << 20),
                              mss=None, window_scale=None, has_sack=False)
            yield make_completion_vector(f"{name}, every option claimed", altered, [key_name])


def generate_vectors():
    for name, key in ALL_KEYS.items():
        yield {"type": "key", "name": name, **asdict(key), "secret": key.secret.hex()}
        for slot in [-1, 0, 1, reference.get_slot(key, UNIX_TIME_MS), 2**32]:
            yield {"type": "slot_key", "name": f"{name} key, slot {slot}", "key": name, "slot": slot,
                   "slot_key": reference.derive_slot_key(key, slot).hex()}
    for family in NETWORKS:
        vectors = FamilyVectors(family)
        for vector in itertools.chain(vectors.generate_profiles(), vectors.generate_offers(),
                                      vectors.generate_altered_completions(),
                                      vectors.generate_altered_refinements(), vectors.generate_slot_edges(),
                                      vectors.generate_disabled_options()):
            yield {**vector, "name": f"{family}, {vector['name']}"}


if __name__ == "__main__":
    for generated_vector in generate_vectors():
        print(json.dumps(generated_vector, separators=(",", ":")))

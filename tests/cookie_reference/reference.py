"""The cookie format, implemented from docs/cookie-format.md alone. It shares no code with src/."""

import hashlib
import hmac
import struct
from dataclasses import dataclass, replace

from cookie_reference.packets import ACK, CWR, ECE, RST, SYN, Segment

MASK_32 = 2**32 - 1
MASK_64 = 2**64 - 1


@dataclass(frozen=True)
class Key:
    secret: bytes
    mss: int = 1460
    window: int = 16384
    window_scale: int = 7
    validity_s: int = 120
    max_clock_skew_s: int = 5
    timestamps: bool = True
    ecn: bool = True
    window_scaling: bool = True


@dataclass(frozen=True)
class Profile:
    window_scale: int | None
    has_sack: bool
    mss_floor: int


@dataclass(frozen=True)
class ConnectionOptions:
    mss: int
    window_scale: int | None
    has_sack: bool
    has_timestamps: bool
    has_ecn: bool


PROFILES = [
    Profile(window_scale, has_sack, mss_floor)
    for window_scale, has_sack, mss_floors in [
        (None, False, [536, 1220, 1360, 1460]),
        (None, True, [536, 1220, 1360, 1460]),
        (2, True, [1220, 1360, 1460]),
        (7, True, [1220, 1360, 1460]),
        (5, True, [1220]),
        (6, True, [1220]),
        (9, True, [1220]),
        (10, True, [1220]),
        (8, True, [536, 1220, 1240, 1280, 1340, 1360, 1380, 1400, 1412, 1440, 1452, 1460]),
        (0, False, [536]),
        (12, True, [1220]),
    ]
    for mss_floor in mss_floors
]
ANY_SCALE_PROFILE = 30


def compute_hkdf_sha256(input_key, info, length):
    """RFC 5869 without a salt."""
    pseudorandom_key = hmac.digest(bytes(hashlib.sha256().digest_size), input_key, "sha256")
    output = block = b""
    while len(output) < length:
        block_number = len(output) // hashlib.sha256().digest_size + 1
        block = hmac.digest(pseudorandom_key, block + info + bytes([block_number]), "sha256")
        output += block
    return output[:length]


def rotate_left(value, bit_count):
    return (value << bit_count | value >> (64 - bit_count)) & MASK_64


def run_sip_rounds(state, round_count):
    for _ in range(round_count):
        for target, source, bit_count, swaps_halves in [
            (0, 1, 13, True), (2, 3, 16, False), (0, 3, 21, False), (2, 1, 17, True),
        ]:
            state[target] = (state[target] + state[source]) & MASK_64
            state[source] = rotate_left(state[source], bit_count) ^ state[target]
            if swaps_halves:
                state[target] = rotate_left(state[target], 32)


def compute_siphash_2_4(key, message):
    constants = struct.unpack(">4Q", b"somepseudorandomlygeneratedbytes")
    state = [constant ^ half for constant, half in zip(constants, struct.unpack("<2Q", key) * 2)]
    padded_message = message + bytes(7 - len(message) % 8) + bytes([len(message) % 256])
    for (word,) in struct.iter_unpack("<Q", padded_message):
        state[3] ^= word
        run_sip_rounds(state, 2)
        state[0] ^= word
    state[2] ^= 0xFF
    run_sip_rounds(state, 4)
    return state[0] ^ state[1] ^ state[2] ^ state[3]


def get_slot_length_ms(key):
    return (key.validity_s + 4 * key.max_clock_skew_s) * 1000 // 2


def get_slot(key, unix_time_ms):
    return unix_time_ms // get_slot_length_ms(key)


def get_live_slots(key, unix_time_ms):
    margin_ms = 2 * key.max_clock_skew_s * 1000
    first_slot = get_slot(key, unix_time_ms - key.validity_s * 1000 - margin_ms)
    return range(first_slot, get_slot(key, unix_time_ms + margin_ms) + 1)


def derive_slot_key(key, slot):
    disabled_options = "".join(f" {name}=0" for name in ("timestamps", "ecn", "window_scaling")
                               if not getattr(key, name))
    info = (f"syntick v1 mss={key.mss} window={key.window} window_scale={key.window_scale} "
            f"validity_s={key.validity_s} max_clock_skew_s={key.max_clock_skew_s}"
            f"{disabled_options} slot={slot}")
    return compute_hkdf_sha256(key.secret, info.encode("ascii"), 16)


def compute_hash_halves(key, slot, segment, initial_sequence_number):
    """Returns the low and the high 32 bits of the hash."""
    message = segment.source_address.packed + segment.destination_address.packed + struct.pack(
        "!HHI", segment.source_port, segment.destination_port, initial_sequence_number & MASK_32)
    value = compute_siphash_2_4(derive_slot_key(key, slot), message)
    return value & MASK_32, value >> 32


def get_minimum_mss(segment):
    return 536 if segment.is_ipv4 else 1220


def get_server_mss(key, segment):
    return key.mss if segment.is_ipv4 else key.mss - 20


def select_profile(mss, syn):
    candidates = [(profile.window_scale, index) for index, profile in enumerate(PROFILES)
                  if profile.mss_floor <= mss and profile.has_sack == syn.has_sack]
    if syn.window_scale is not None and syn.window_scale <= 14:
        scale, index = max([(scale, index) for scale, index in candidates
                            if scale is not None and scale <= syn.window_scale],
                           default=(0, ANY_SCALE_PROFILE))
        if syn.timestamps is not None or (index != ANY_SCALE_PROFILE and syn.window_scale - scale <= 2):
            return index
    return max(index for scale, index in candidates if scale is None)


def compute_refinement(profile_index, syn):
    scale = PROFILES[profile_index].window_scale
    if profile_index != ANY_SCALE_PROFILE and scale in (None, syn.window_scale):
        return 0
    return syn.window_scale + 1 + 16 * syn.has_sack


def answer_syn(key, unix_time_ms, syn):
    """Returns the SYN-ACK, or None if the SYN gets no reply."""
    syn = replace(syn, timestamps=syn.timestamps if key.timestamps else None,
                  flags=syn.flags if key.ecn else SYN,
                  window_scale=syn.window_scale if key.window_scaling else None)
    client_mss = get_minimum_mss(syn) if syn.mss is None else syn.mss
    if client_mss < get_minimum_mss(syn):
        return None
    if client_mss == 536 and syn.timestamps is None:
        syn = replace(syn, has_sack=False)
    mss = min(client_mss, get_server_mss(key, syn))
    profile_index = select_profile(mss, syn)
    if profile_index == ANY_SCALE_PROFILE:
        mss = min(mss, 1535)
    refinement = compute_refinement(profile_index, syn)
    has_ecn = syn.flags & (ECE | CWR) == ECE | CWR and syn.timestamps is not None
    low, high = compute_hash_halves(key, get_slot(key, unix_time_ms), syn, syn.sequence_number)
    return Segment(
        source_address=syn.destination_address,
        destination_address=syn.source_address,
        source_port=syn.destination_port,
        destination_port=syn.source_port,
        sequence_number=low ^ profile_index << 27,
        acknowledgement_number=(syn.sequence_number + 1) & MASK_32,
        flags=SYN | ACK | (ECE if has_ecn else 0),
        window=key.window,
        mss=get_server_mss(key, syn),
        window_scale=None if PROFILES[profile_index].window_scale is None else key.window_scale,
        has_sack=syn.has_sack,
        timestamps=syn.timestamps and (
            high ^ mss // 2 << 22 ^ has_ecn << 20 ^ refinement << 15 ^ (syn.timestamps[0] & 0x7C0 | 0x20)
            ^ refinement, syn.timestamps[0]))


def validate_with_slot(key, slot, completion):
    if not key.timestamps:
        completion = replace(completion, timestamps=None)
    low, high = compute_hash_halves(key, slot, completion, completion.sequence_number - 1)
    bits = (completion.acknowledgement_number - 1) & MASK_32 ^ low
    echo = completion.timestamps[1] if completion.timestamps else 0
    extra = echo ^ high if echo else 0
    refinement = extra % 32
    syn_timestamp = extra & 0x7E0 if extra & 0x20 else 0
    if bits % 2**27 or extra % 2**20 != refinement << 15 | syn_timestamp | refinement:
        return None
    profile = PROFILES[bits >> 27]
    if refinement:
        window_scale = refinement % 16 - 1
        if profile.window_scale is None or window_scale < profile.window_scale:
            return None
        profile = Profile(window_scale, refinement >= 16, profile.mss_floor)
    mss = max(extra >> 21, profile.mss_floor, get_minimum_mss(completion))
    return ConnectionOptions(
        mss=min(mss, get_server_mss(key, completion)),
        window_scale=profile.window_scale if key.window_scaling else None,
        has_sack=profile.has_sack,
        has_timestamps=completion.timestamps is not None,
        has_ecn=key.ecn and bool(extra >> 20 & 1))


def validate_completion(keys, unix_time_ms, completion):
    """Returns the connection's options, or None if the segment has no valid cookie."""
    if completion.flags & (SYN | RST | ACK) != ACK:
        return None
    results = (validate_with_slot(key, slot, completion)
               for key in keys for slot in get_live_slots(key, unix_time_ms))
    return next(filter(None, results), None)

"""SYNs of the probes that `syntick watch` sends, as src/probe/format.hpp describes them."""

import dataclasses
import hmac
import struct
import time
import tomllib

from cookie_reference.reference import compute_hkdf_sha256, compute_siphash_2_4
from support.forged_packets import forge_syns

PROBE_WINDOW = 0xfa4d
KEY_PARAMETERS = ("mss", "window", "window_scale", "validity_s", "max_clock_skew_s")


def generate_probe_syns(keyring_path):
    """Yield (packet, destination) pairs of both address families, each with a new stamp."""
    def sign_syn(syn):
        stamp = (time.time_ns() << 20) // 10**9 % 2**32
        mac = compute_siphash_2_4(probe_key, struct.pack("<Q", stamp << 2))
        return dataclasses.replace(syn, sequence_number=probe_key[3] << 24 | mac & 0xfffff8,
                                   window=PROBE_WINDOW, window_scale=None, timestamps=(stamp, 0))

    [key] = tomllib.loads(keyring_path.read_text())["key"]
    parameters = " ".join(f"{name}={key[name]}" for name in KEY_PARAMETERS)
    info = f"syntick v1 {parameters} status".encode()
    status_key = compute_hkdf_sha256(bytes.fromhex(key["secret"]), info, 32)
    probe_key = hmac.digest(status_key, b"probe\0", "sha256")[:16]
    while True:
        yield from forge_syns(2, sign_syn)


def imitate_probe_syns(count):
    """What needs no key."""
    return forge_syns(count, lambda syn: dataclasses.replace(syn, window=PROBE_WINDOW))

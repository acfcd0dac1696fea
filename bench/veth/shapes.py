"""The shapes of SYN that an attacker may choose, as the fields of frame-flood's "shape" command."""

import random

MSS, NOP, SCALE, SACK, END = [2, 4, 5, 180], [1], [3, 3, 7], [4, 2], [0]
TIMESTAMPS = [8, 10, 0, 0, 0, 1, 0, 0, 0, 0]
MULTIPATH, FAST_OPEN, UNKNOWN = [30, 4, 1, 1], [34, 2], [254, 2]
LINUX = MSS + SACK + TIMESTAMPS + NOP + SCALE
MAX_OPTIONS_SIZE = 40

# Real clients send these, and the XDP program's fast path does not take them.
RARE_LAYOUTS = [MSS + NOP * 2 + SACK, MSS + NOP * 2 + SACK + NOP + SCALE, MSS + SACK + NOP + SCALE + END * 2,
                MSS + NOP + SCALE, MSS + SACK + TIMESTAMPS, MSS + NOP + SCALE + NOP * 2 + TIMESTAMPS,
                NOP * 2 + TIMESTAMPS, SACK + TIMESTAMPS + MSS + NOP + SCALE, LINUX + MULTIPATH,
                LINUX + FAST_OPEN + NOP * 2, MSS + NOP + SCALE + SACK + NOP * 4 + TIMESTAMPS]


def draw_longest_layout(generator: random.Random) -> list[int]:
    """Many short options in an order that no branch predictor can learn."""
    options: list[int] = []
    while len(options) < MAX_OPTIONS_SIZE:
        option = generator.choice([NOP, NOP, UNKNOWN, SACK, SCALE, MSS])
        if len(options + option) <= MAX_OPTIONS_SIZE:
            options += option
    return options


def make_shapes() -> dict[str, dict[str, object]]:
    generator = random.Random()
    return {"no_options": {"tcp_options": [[]]},
            "padded_options": {"tcp_options": [LINUX + NOP * (MAX_OPTIONS_SIZE - len(LINUX))]},
            "random_options": {"tcp_options": [draw_longest_layout(generator) for _ in range(4096)]},
            "ip_options": {"ip_options_size": 40},
            "payload": {"payload_size": 120},
            "rare_layouts": {"tcp_options": RARE_LAYOUTS}}

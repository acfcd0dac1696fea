"""Fleet parameters that put the next change of the slot where a test needs it."""

import time

SHORT_SLOT_OPTIONS = ("--validity-s", 1, "--max-clock-skew-s", 1)


def get_remaining_slot_s(slot_length_s):
    return -time.time() % slot_length_s


def make_long_slot_options():
    """With these, the slot does not change in the next ten minutes."""
    validity_s = next(value for value in range(3000, 3600) if get_remaining_slot_s(value / 2 + 2) > 600)
    return "--validity-s", validity_s, "--max-clock-skew-s", 1

"""Offsets a node's wall clock from outside, with libfaketime."""

import os
import pathlib


def make_clock_environment(offset_s):
    """The environment variables that shift CLOCK_REALTIME, and no other clock, by `offset_s`."""
    library = next(pathlib.Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return {"LD_PRELOAD": str(library), "FAKETIME": f"{offset_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}

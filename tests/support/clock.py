"""Offsets and steps a node's wall clock from outside, with libfaketime."""

import os

from runner.clock import find_libfaketime


class FakeClock:
    """`environment` shifts a process's CLOCK_REALTIME, and no other clock, by the offset stored in `path`."""

    def __init__(self, path, offset_s=0):
        self._path = path
        self.set_offset(offset_s)
        self.environment = {
            "LD_PRELOAD": str(find_libfaketime()),
            "FAKETIME_TIMESTAMP_FILE": str(path), "FAKETIME_NO_CACHE": "1", "NO_FAKE_STAT": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}

    def set_offset(self, offset_s):
        temporary_path = self._path.with_suffix(".new")
        temporary_path.write_text(f"{offset_s:+}\n")
        temporary_path.replace(self._path)

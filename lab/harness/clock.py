"""Offsets and steps a process's wall clock from outside, with libfaketime."""

import functools
import os
from pathlib import Path

from harness.errors import LabError


def write_atomically(path: Path, content: bytes) -> None:
    temporary_path = path.with_suffix(".new")
    with open(temporary_path, "wb", opener=functools.partial(os.open, mode=0o600)) as file:
        file.write(content)
    temporary_path.replace(path)


@functools.cache
def _find_libfaketime() -> Path:
    for pattern in ("*/faketime/libfaketimeMT.so.1", "faketime/libfaketimeMT.so.1"):
        for path in Path("/usr/lib").glob(pattern):
            return path
    raise LabError("libfaketimeMT.so.1 is not under /usr/lib; install the package libfaketime")


class FakeClock:
    """`environment` shifts a process's CLOCK_REALTIME, and no other clock, by the offset stored in `path`.

    A new offset applies at once, or with `is_cached` from the next whole second. A clock read costs 6 us, or
    0.7 us with `is_cached`.
    """

    def __init__(self, path: Path, offset_s: float = 0, is_cached: bool = False) -> None:
        self.is_cached = is_cached
        self._path = path
        self.set_offset(offset_s)
        self.environment = {
            "LD_PRELOAD": str(_find_libfaketime()), "FAKETIME_TIMESTAMP_FILE": str(path), "NO_FAKE_STAT": "1",
            **({"FAKETIME_CACHE_DURATION": "0"} if is_cached else {"FAKETIME_NO_CACHE": "1"}),
            "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}

    def set_offset(self, offset_s: float) -> None:
        write_atomically(self._path, f"{offset_s:+.6f}\n".encode())

    def make_command_prefix(self) -> list[str]:
        return ["env", *(f"{name}={value}" for name, value in self.environment.items())]


def remove_libfaketime_files(pid: int) -> None:
    """libfaketime creates these at start-up, needs them only for children, and leaves them if killed."""
    for name in (f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"):
        Path("/dev/shm", name).unlink(missing_ok=True)

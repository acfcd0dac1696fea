"""The binaries, cores and loopback addresses of this machine."""

import ipaddress
import os
import resource
from pathlib import Path

from harness.errors import LabError

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("SYNTICK_BIN_DIRECTORY", REPOSITORY_ROOT / "build/bin"))


def get_binary(name: str) -> str:
    path = BIN_DIRECTORY / name
    if not path.is_file():
        raise LabError(f"{path} does not exist; run `make build`, or set SYNTICK_BIN_DIRECTORY")
    return str(path)


def get_usable_core_count() -> int:
    """The cores in the affinity mask, or fewer under a cgroup quota."""
    core_count = len(os.sched_getaffinity(0))
    try:
        quota, period = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        return max(1, min(core_count, int(quota) // int(period)))
    except (OSError, ValueError):  # no cgroup v2, or a quota of "max"
        return core_count


def get_own_loopback_address() -> str:
    """Unique to this process, so that no other program takes the ports of a node while it is down."""
    return str(ipaddress.IPv4Address("127.64.0.0") + os.getpid())  # process ids have at most 22 bits


def raise_file_limit() -> None:
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))

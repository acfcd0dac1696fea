"""The binaries, cores and loopback addresses of this machine."""

import ipaddress
import os
import resource
from collections.abc import Collection
from pathlib import Path

from harness.errors import LabError

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("SYNTICK_BIN_DIRECTORY", REPOSITORY_ROOT / "build/bin"))
# A failed run is invalid if the hypervisor withheld more than this share of a machine's CPU time.
MAX_STOLEN_SHARE = 0.1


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


def _read_cpu_seconds(cpus: Collection[int], column_index: int) -> float:
    """The time since boot in one column of /proc/stat: the mean over `cpus`, or over the affinity mask."""
    names = {f"cpu{cpu}" for cpu in cpus or os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    tick_count = sum(int(row[column_index]) for row in rows if row[0] in names)
    return tick_count / len(names) / os.sysconf("SC_CLK_TCK")


def read_idle_seconds(cpus: Collection[int]) -> float:
    return _read_cpu_seconds(cpus, 4)


def read_stolen_seconds(cpus: Collection[int] = ()) -> float:
    """The time that the hypervisor withheld."""
    return _read_cpu_seconds(cpus, 8)


def get_own_loopback_address() -> str:
    """Unique to this process, so that no other program takes the ports of a node while it is down."""
    return str(ipaddress.IPv4Address("127.64.0.0") + os.getpid())  # process ids have at most 22 bits


def raise_file_limit() -> None:
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))

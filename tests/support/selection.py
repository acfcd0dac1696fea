"""Which rows of a matrix `make test`, each sanitizer and the guest run, and the order of the tests."""

import collections
import fnmatch
import os
import zlib

# The tests of the BPF programs, whose results depend on the kernel's release.
GUEST_PATHS = ("tests/linux/kernel/", "tests/linux/test_xdp_", "tests/linux/test_session_forwarding.py")
# Each row in these starts its own daemons, which takes up to one CPU second.
SAMPLED_PATHS = (*GUEST_PATHS, "tests/system/test_admission.py")
# The rows of these modules differ only in what the BPF programs and the firewall see, which no sanitizer
# instruments.
BPF_MATRIX_MODULES = {f"test_kernel_{name}" for name in (
    "admission", "connections", "firewall", "negotiation", "paths", "resets", "segment_floods",
    "two_issuers")}
# Patterns of test ids, longest test first. A long test that starts last keeps every other worker idle.
LONGEST_TESTS = [
    "test_older_kernel.py", "test_fleet_scale.py*600", "scaled_down?large-fleet", "scaled_down?rotation",
    "scaled_down?forged-completions", "a_billion_syns", "scaled_down?faults-at-peak", "block_a_rotation",
    "does_not_depend_on_speed", "test_machines_that_run_apart", "twice_the_capacity",
    "detach_outlasts_the_cookies", "an_endless_stall", "stall_ends_after_its_last", "ignores_challenges",
    "nodes_have_no_lease", "held_request_*deadline", "reboot_of_every_server", "test_routing_units.py",
    "test_package.py", "test_filter_faults.py", "scaled_down", "test_calibration", "test_dpdk_fleet.py",
    "test_the_loaded_program_passes", "test_rules_judge_and_count"]


def sample_matrices(items):
    """Mark all but one row `slow`, in each test of SAMPLED_PATHS and each that is marked `sampled`."""
    matrices = collections.defaultdict(list)
    for item in items:
        is_sampled = item.nodeid.startswith(SAMPLED_PATHS) or item.get_closest_marker("sampled")
        if is_sampled and not any(map(item.get_closest_marker, ("slow", "drivers"))):
            matrices[item.nodeid.partition("[")[0]].append(item)
    for name, rows in matrices.items():
        # Without a flood, the mode "auto" leaves the handshake to Linux.
        candidates = [row for row in rows if len(rows) > 1 and row.callspec.params.get("mode") == "always"]
        candidates = candidates or rows
        # The hash varies the other parameters, such as the address family, from one test to the next.
        rows.remove(candidates[zlib.crc32(name.encode()) % len(candidates)])
        for row in rows:
            row.add_marker("slow")
            if row.path.stem not in BPF_MATRIX_MODULES:
                row.add_marker("address_sanitized")


def sample_thread_rows(items):
    """Mark the first row of each `sanitized` test `thread_sanitized`. The others run the same threads."""
    first_rows = {item.nodeid.partition("[")[0]: item for item in reversed(items)
                  if item.get_closest_marker("sanitized")}
    for row in first_rows.values():
        row.add_marker("thread_sanitized")


def sample_guest_rows(items):
    """Mark one row `guest` in each module of GUEST_PATHS that has none: its first short one, if possible."""
    modules = collections.defaultdict(list)
    for item in items:
        if item.nodeid.startswith(GUEST_PATHS):
            modules[item.path].append(item)
    for rows in modules.values():
        if not any(row.get_closest_marker("guest") for row in rows):
            min(rows, key=lambda row: [row.get_closest_marker(name) is not None
                                       for name in ("xfail", "exclusive", "slow")]).add_marker("guest")


def get_start_rank(item):
    """Several workers mix the other tests. Deleting a namespace holds the kernel's RTNL lock for about 0.1 s,
    so a run of short tests would saturate it."""
    rank = next((rank for rank, pattern in enumerate(LONGEST_TESTS)
                 if fnmatch.fnmatchcase(item.nodeid, f"*{pattern}*")), None)
    if rank is not None:
        return rank, 0
    is_parallel = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)) > 1
    return len(LONGEST_TESTS), zlib.crc32(item.nodeid.encode()) if is_parallel else 0

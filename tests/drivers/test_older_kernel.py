"""Runs the other directories' tests that are marked `guest` on Linux 6.12, whose verifier is stricter."""

import sys

import pytest

from harness.host import REPOSITORY_ROOT
from support.processes import run_command

pytestmark = [pytest.mark.root, pytest.mark.drivers]

SHARD_COUNT = 12
TIMEOUT_S = 900
# A test's clients and its flood each keep an emulated CPU busy while a server starts.
CPU_COUNT = 3
# Otherwise a test that sets conntrack's sysctls would depend on an earlier test's rules to load the module.
WITH_CONNTRACK = ("sh", "-ec", '/sbin/modprobe nf_conntrack; exec "$@"', "sh")


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
def test_marked_tests_pass_on_linux_6_12(shard_index):
    pytest_command = [sys.executable, "-m", "pytest", "--quiet", "--tb=short"]
    collection = run_command(*pytest_command, "--collect-only", "-m", "guest", cwd=REPOSITORY_ROOT)
    test_ids = [line for line in collection.stdout.splitlines() if "::" in line][shard_index::SHARD_COUNT]
    assert test_ids
    result = run_command(REPOSITORY_ROOT / "tests/drivers/run-in-guest", "--kernel", "6.12", "--cpus",
                         CPU_COUNT, *WITH_CONNTRACK, *pytest_command, *test_ids, cwd=REPOSITORY_ROOT,
                         expected_code=None, timeout_s=TIMEOUT_S)
    assert result.returncode == 0, result.stdout + result.stderr

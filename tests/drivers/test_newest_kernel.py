"""Debian's newest kernel has conntrack as a module, whose BTF may differ from a development machine's."""

import sys

import pytest

from harness.host import REPOSITORY_ROOT
from support.processes import run_command

pytestmark = [pytest.mark.root, pytest.mark.drivers]

TEST_ID = "tests/linux/kernel/test_kernel_firewall.py::test_marked_and_translated_entries_are_served"


def test_host_with_nat_serves_cookies():
    result = run_command(REPOSITORY_ROOT / "tests/drivers/run-in-guest", "--kernel", "newest", sys.executable,
                         "-m", "pytest", "--tb=short", TEST_ID, cwd=REPOSITORY_ROOT, expected_code=None,
                         timeout_s=900)
    assert result.returncode == 0, result.stdout + result.stderr

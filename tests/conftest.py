"""Fixtures for tests on real processes, and the policy for skipped tests."""

import functools
import os
import random
import re
import subprocess

import pytest

pytest.register_assert_rewrite("support")

from support.fleet import Fleet  # noqa: E402
from support.processes import NodeLauncher, run_syntick  # noqa: E402
from support import selection  # noqa: E402
from support.tunnel import TunnelClient  # noqa: E402

MIN_KERNEL_VERSION = (6, 9)


@pytest.fixture(autouse=True)
def seed_random_numbers(monkeypatch):
    """The seed is in a failed test's output, and SYNTICK_TEST_SEED repeats it."""
    seed = int(os.environ.get("SYNTICK_TEST_SEED") or random.SystemRandom().getrandbits(32))
    monkeypatch.setenv("SYNTICK_TEST_SEED", str(seed))  # for the audit's client processes
    print(f"SYNTICK_TEST_SEED={seed}")
    random.seed(seed)


@pytest.fixture
def keyring_path(tmp_path):
    """A new keyring file."""
    path = tmp_path / "keyring.toml"
    run_syntick("keys", "init", "--keyring", path)
    return path


@pytest.fixture
def nodes(tmp_path, keyring_path):
    """A NodeLauncher whose nodes stop with the test."""
    launcher = NodeLauncher(tmp_path, keyring_path)
    yield launcher
    launcher.stop_nodes()


@pytest.fixture
def fleet(tmp_path, nodes):
    """A Fleet of one filter and two servers, whose keys have a 2 s window."""
    fleet = Fleet(tmp_path, nodes)
    for name in ("filter1", "server1", "server2"):
        fleet.start_node(name)
    return fleet


@pytest.fixture
def connect_tunnel():
    """A function that opens a TunnelClient to a node."""
    clients = []

    def connect(node):
        clients.append(TunnelClient(node.tunnel))
        return clients[-1]

    yield connect
    for client in clients:
        client.socket.close()


@functools.cache
def find_root_skip_reason():
    release = os.uname().release
    if os.geteuid() != 0:
        return "needs root"
    if tuple(int(number) for number in re.findall(r"\d+", release)[:2]) < MIN_KERNEL_VERSION:
        return f"needs Linux 6.9 or newer; this is {release}"
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        return "needs permission to create network namespaces"
    return None


@pytest.hookimpl(tryfirst=True)  # before -m reads the markers
def pytest_collection_modifyitems(items):
    selection.sample_matrices(items)
    selection.sample_thread_rows(items)
    selection.sample_guest_rows(items)
    items.sort(key=selection.get_start_rank)
    for item in items:
        if item.nodeid.startswith("tests/linux/"):
            item.add_marker("linux")
        if item.get_closest_marker("root") and (reason := find_root_skip_reason()):
            item.add_marker(pytest.mark.skip(reason=reason))


def fail_if_skipped_in_ci(report):
    if os.environ.get("CI") == "true" and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"a skip is a failure when CI=true: {report.longrepr[2]}"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    fail_if_skipped_in_ci((yield).get_result())


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    fail_if_skipped_in_ci((yield).get_result())

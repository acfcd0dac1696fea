import contextlib

import pytest

from harness.host import raise_file_limit
from support.kernel_host import KernelHost
from support.routed_host import MODES, RoutedHost

ROUND_TRIP_S = 0.03


@pytest.fixture
def host(nodes, keyring_path):
    with KernelHost(nodes, keyring_path) as host:
        yield host
        nodes.stop_nodes()  # while their interfaces exist


@pytest.fixture(params=MODES)
def mode(request):
    return request.param


@pytest.fixture
def create_routed_host(nodes, keyring_path):
    """A function that takes a mode. The test's thread moves to the newest server's namespace."""
    raise_file_limit()
    with contextlib.ExitStack() as stack:
        yield lambda mode, **options: stack.enter_context(RoutedHost(mode, nodes, keyring_path, **options))
        nodes.stop_nodes()


@pytest.fixture
def create_testbed(mode, create_routed_host):
    return lambda **options: create_routed_host(mode, **options)


@pytest.fixture
def testbed(create_testbed):
    """A RoutedHost in each mode."""
    return create_testbed()


@pytest.fixture
def relayed_testbed(create_testbed):
    """The same, with clients behind a PacketRelay that has a round-trip time."""
    return create_testbed(round_trip_s=ROUND_TRIP_S)

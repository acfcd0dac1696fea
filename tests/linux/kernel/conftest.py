import contextlib

import pytest

from linux.namespace import Namespace
from support.kernel_host import KernelHost


@pytest.fixture
def host(nodes, keyring_path):
    with Namespace() as gateway, Namespace() as server, server.enter(), contextlib.ExitStack() as exit_stack:
        yield KernelHost(gateway, server, nodes, keyring_path, exit_stack)

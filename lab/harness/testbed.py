"""The base of every topology in the labs, the benchmarks and the tests."""

import contextlib
import functools
import pathlib
import tempfile

from harness.launcher import Launcher
from harness.namespace import Namespace, add_veth
from harness.subnets import configure_subnet


class Testbed(contextlib.ExitStack):
    """Owns namespaces, links and processes, which end with the `with` block in reverse order."""

    __test__ = False  # for pytest

    def __init__(self, log_directory: pathlib.Path | None = None) -> None:
        """The processes' logs go to `log_directory`, or else to `directory`."""
        super().__init__()
        self._log_directory = log_directory

    @functools.cached_property
    def directory(self) -> pathlib.Path:
        """A temporary directory, unless a subclass assigns another."""
        return pathlib.Path(self.enter_context(tempfile.TemporaryDirectory(prefix="syntick-")))

    @functools.cached_property
    def launcher(self) -> Launcher:
        directory = self.directory  # first, so that it outlives the processes
        return self.enter_context(Launcher(self._log_directory or directory))

    def create_namespace(self) -> Namespace:
        namespace = self.enter_context(Namespace())
        for scope in ("all", "default"):  # inherited from the machine
            namespace.set_sysctl(f"net.ipv4.conf.{scope}.rp_filter", 0)
        return namespace

    def create_linked_namespace(self, router: Namespace, router_interface: str, interface: str,
                                queue_count: int = 1, tcp_table_size: int = 0) -> Namespace:
        """With `tcp_table_size`, it has a TCP hash table of its own instead of the machine's."""
        router.set_sysctl("net.ipv4.tcp_child_ehash_entries", tcp_table_size)
        with router.enter():
            namespace = self.create_namespace()
        add_veth(router, router_interface, namespace, interface, queue_count)
        return namespace

    def create_routed_namespace(self, router: Namespace, router_interface: str, interface: str,
                                subnet: int) -> Namespace:
        """Return host 1 of `subnet`, for which `router` forwards."""
        namespace = self.create_linked_namespace(router, router_interface, interface)
        configure_subnet(subnet, namespace, interface, router, router_interface)
        router.enable_forwarding()
        return namespace

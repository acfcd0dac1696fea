"""Isolated network namespaces and the veth links between them.

A namespace has no name. It exists only while this process, or a socket or process inside it, does, so
concurrent runs cannot collide and a killed run leaves nothing behind.
"""

import contextlib
import ctypes
import ipaddress
import os
import pathlib
import socket
from collections.abc import Iterator

from harness.errors import LabError
from harness.processes import run_command

LAB_NETWORKS = [ipaddress.ip_network(network)
                for network in ("198.18.0.0/15", "240.0.0.0/4", "192.0.2.0/24", "2001:db8::/32")]

_CLONE_NEWNET = 0x40000000
_THREAD_NAMESPACE_PATH = "/proc/thread-self/ns/net"
_libc = ctypes.CDLL(None, use_errno=True)


def _call_libc(function_name: str, *arguments: int) -> None:
    if getattr(_libc, function_name)(*arguments) != 0:
        error = ctypes.get_errno()
        raise OSError(error, f"{function_name}: {os.strerror(error)}")


@contextlib.contextmanager
def _restore_namespace() -> Iterator[None]:
    with open(_THREAD_NAMESPACE_PATH) as original:
        try:
            yield
        finally:
            _call_libc("setns", original.fileno(), _CLONE_NEWNET)


class Namespace:
    """A new network namespace whose only link is its loopback device. Use it in a `with` statement."""

    def __init__(self) -> None:
        with _restore_namespace():
            _call_libc("unshare", _CLONE_NEWNET)
            self._descriptor = os.open(_THREAD_NAMESPACE_PATH, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"
        # Of the commands that wrap_command returns. The defaults leave them as the caller's.
        self.cpus: list[int] = []
        self.niceness = 0
        self.run_ip("link set lo up")
        self.set_sysctl("net.ipv6.conf.default.accept_dad", 0)  # addresses are usable at once

    def __enter__(self) -> "Namespace":
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            # The orphan sockets of a detached server, or of a stopped 0.3.0, would keep the namespace alive.
            self.run_command("ss", "--kill", "--tcp", "state", "fin-wait-1", "src", "127.0.0.1")
        finally:
            os.close(self._descriptor)

    @contextlib.contextmanager
    def enter(self) -> Iterator[None]:
        """Move the calling thread here. The sockets, threads and processes that it creates stay here."""
        with _restore_namespace():
            _call_libc("setns", self._descriptor, _CLONE_NEWNET)
            yield

    def list_thread_ids(self) -> list[int]:
        """Return the threads of every process that runs here."""
        namespace_id = os.readlink(self.path)
        thread_ids: list[int] = []
        for directory in pathlib.Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):  # the process has ended
                if int(directory.name) != os.getpid() and os.readlink(directory / "ns/net") == namespace_id:
                    thread_ids += map(int, os.listdir(directory / "task"))
        return thread_ids

    def wrap_command(self, *command: object) -> list[str]:
        """Return a command line that executes `command` here, in the same process."""
        affinity = ["taskset", "--cpu-list", ",".join(map(str, self.cpus))] if self.cpus else []
        priority = ["nice", "-n", str(self.niceness)] if self.niceness else []
        return [*affinity, *priority, "nsenter", f"--net={self.path}", *map(str, command)]

    def run_command(self, *command: object, standard_input: str = "", timeout_s: float = 60) -> str:
        """Return the output of `command`, or raise LabError with its error message."""
        with self.enter():
            return run_command(*command, input=standard_input, timeout_s=timeout_s).stdout

    def run_ip(self, *commands: str) -> str:
        """Run `ip` commands, such as "route add default via 198.18.0.1", in one batch."""
        try:
            return self.run_command("ip", "-batch", "-", standard_input="\n".join(commands) + "\n")
        except LabError as error:
            raise LabError(f"{error}; the batch was {commands}") from None

    def add_addresses(self, interface: str, *addresses: str) -> None:
        """Add addresses with prefix lengths. Only the lab's address ranges are accepted."""
        for address in addresses:
            if not any(ipaddress.ip_interface(address).ip in network for network in LAB_NETWORKS):
                raise ValueError(f"{address} is outside the lab's networks {[*map(str, LAB_NETWORKS)]}")
        # Without nodad, an IPv6 address is tentative until a kernel work queue has run.
        self.run_ip(*(f"address add {address} dev {interface}" + (" nodad" if ":" in address else "")
                      for address in addresses))

    def add_neighbours(self, interface: str, mac_address: str, *addresses: str) -> None:
        self.run_ip(*(f"neighbour replace {address} lladdr {mac_address} dev {interface}"
                      for address in addresses))

    def set_default_routes(self, *gateways: str) -> None:
        self.run_ip(*(f"route replace default via {gateway}" for gateway in gateways))

    def enable_forwarding(self) -> None:
        for family in ("ipv4", "ipv6"):
            self.set_sysctl(f"net.{family}.conf.all.forwarding", 1)

    def set_link_loss(self, interface: str, drops_frames: bool) -> None:
        """Drop every frame that `interface` sends, while its carrier stays up."""
        action = "replace dev {} root pfifo limit 0" if drops_frames else "delete dev {} root"
        self.run_command("tc", "qdisc", *action.format(interface).split())

    def count_received_frames(self, interface: str) -> int:
        with self.enter():
            rows = map(str.split, pathlib.Path("/proc/thread-self/net/dev").read_text().splitlines())
        return next(int(row[2]) for row in rows if row[0] == f"{interface}:")

    def set_sysctl(self, name: str, value: object) -> None:
        """Set a per-namespace sysctl. Linux makes the global ones read-only or absent here."""
        if not name.startswith("net."):
            raise ValueError(f"sysctl {name} is not per network namespace")
        with self.enter():
            pathlib.Path("/proc/sys", *name.split(".")).write_text(f"{value}\n")

    def create_socket(self, family: int, kind: int = socket.SOCK_STREAM, protocol: int = 0) -> socket.socket:
        with self.enter():
            return socket.socket(family, kind, protocol)

    def get_mac_address(self, interface: str) -> str:
        return self.run_command("ip", "-brief", "link", "show", interface).split()[2]


def add_veth(left: Namespace, left_interface: str, right: Namespace, right_interface: str,
             queue_count: int = 1, left_index: int = 0) -> None:
    """Link two namespaces and bring both ends up. Linux chooses the interface index if `left_index` is 0."""
    queues = f"numtxqueues {queue_count} numrxqueues {queue_count}"
    index = f"index {left_index}" if left_index else ""
    left.run_ip(f"link add {left_interface} {index} {queues} type veth "
                f"peer name {right_interface} {queues} netns {right.path}",
                f"link set {left_interface} up")
    right.run_ip(f"link set {right_interface} up")

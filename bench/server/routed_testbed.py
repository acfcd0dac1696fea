"""One server core behind an XDP router, so that every variant receives XDP frames, as from a card.

  lab-flood   --- port-flood   \\
                                router --- port-server --- lab-server
  the clients --- port-clients /       \\-- port-check  --- lab-check

The router drops replies to any MAC address but the gateway's, which no sender has.
"""

import ctypes
import os
import pathlib
import struct

from harness.host import BIN_DIRECTORY
from harness.namespace import add_veth
from linux.napi import defer_polling, start_polling_threads, start_receive_threads
from linux.network import CLIENT_PREFIXES, GENERATOR_INTERFACE
from server_testbed import SERVER_INTERFACE, SERVER_PORT, Testbed

SERVER_MAC, CLIENT_MAC, GATEWAY_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02", "02:00:00:00:00:fe"
MODERATION_NS = 30_000
RECEIVE_NICENESS = -10


class RoutedTestbed(Testbed):
    reply_sample_interval = 32  # kSampleInterval in router.bpf.cpp
    reply_interface = "lab-check"

    def __init__(self, syntick: pathlib.Path, cpus: list[int], is_busy_polling: bool) -> None:
        """A busy-polling thread receives in the time that syntick's process leaves on its core."""
        self.cpu_counts = (1, min(len(cpus) - 6, 10), 2, 2)
        super().__init__(syntick, cpus)
        [reply_thread_id], _ = start_polling_threads(self._generator, SERVER_PORT)
        os.sched_setaffinity(reply_thread_id, self._switch.cpus[:1])
        for namespace, interface in ((self.clients, GENERATOR_INTERFACE), (self._generator, "lab-check")):
            [thread_id] = start_receive_threads(namespace, interface)
            os.sched_setaffinity(thread_id, self._switch.cpus[1:])
        if is_busy_polling:
            [thread_id], _ = start_polling_threads(self.server, SERVER_INTERFACE)
            os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
        else:
            [thread_id] = start_receive_threads(self.server, SERVER_INTERFACE)
            defer_polling(self.server, SERVER_INTERFACE, MODERATION_NS)
            _preempt_like_softirq(thread_id)
        os.sched_setaffinity(thread_id, self.server.cpus)

    def _create_links(self) -> None:
        router = self._generator
        links = [(SERVER_PORT, self.server, SERVER_INTERFACE, 1, 100, "forward_reply"),
                 ("port-clients", self.clients, GENERATOR_INTERFACE, 1, 101, "forward_inbound"),
                 ("port-check", router, self.reply_interface, 1, 102, None),
                 ("port-flood", router, "lab-flood", len(router.cpus), 110, "forward_inbound")]
        for port, namespace, interface, queue_count, index, program in links:
            add_veth(router, port, namespace, interface, queue_count, index)
            self.callback(router.run_ip, f"link delete {port}")  # ends its NAPI threads
            if program:
                router.run_ip(f"link set {port} xdpdrv object {BIN_DIRECTORY / 'bench-server.bpf.o'} "
                              f"program {program}")
        for namespace, interface, mac_address, gateway_mac, number in (
                (self.server, SERVER_INTERFACE, SERVER_MAC, GATEWAY_MAC, 1),
                (self.clients, GENERATOR_INTERFACE, CLIENT_MAC, SERVER_MAC, 2)):
            namespace.run_ip(f"link set {interface} address {mac_address}")
            namespace.run_command("ethtool", "-K", interface, "tx", "off", "gro", "on")
            namespace.add_addresses(interface, f"192.0.2.{number}/32", f"2001:db8::{number}/128")
            for gateway in ("192.0.2.254", "2001:db8::fe"):
                namespace.run_ip(f"neighbour add {gateway} lladdr {gateway_mac} dev {interface}",
                                 f"route add default via {gateway} dev {interface} onlink")
        router.run_command("ethtool", "-K", self.reply_interface, "gro", "on")  # provides a NAPI instance
        self.clients.run_ip(*(f"route add local {prefix} dev {GENERATOR_INTERFACE}"
                              for prefix in CLIENT_PREFIXES))
        # Frame by frame, the generator's cores would contend for the lock of the server's ring.
        defer_polling(router, "port-flood", MODERATION_NS)


def _preempt_like_softirq(thread_id: int) -> None:
    """A waking thread with the shortest time slice preempts the running one."""
    sched_setattr = {"x86_64": 314, "aarch64": 274}[os.uname().machine]
    attributes = struct.pack("IIQiIQQQ", 48, os.SCHED_OTHER, 0, RECEIVE_NICENESS, 0, 100_000, 0, 0)
    if ctypes.CDLL(None, use_errno=True).syscall(sched_setattr, thread_id, attributes, 0) != 0:
        raise OSError(ctypes.get_errno(), f"sched_setattr failed for thread {thread_id}")

"""A filter or server on a Linux host of its own: a network namespace, whose veth ends at a gateway."""

import asyncio
import collections
import contextlib
import math
import os
import resource

from harness.admin import parse_endpoint
from harness.frames import prepare_filter_link
from harness.host import get_binary
from harness.processes import run_command
from harness.subnets import GATEWAY_NUMBER, get_subnet_addresses
from harness.supervisor import Process, Supervisor, format_options
from harness.testbed import Testbed
from linux.napi import start_receive_threads
from linux.network import GENERATOR_INTERFACE, NODE_INTERFACE, SERVER_LINK
from linux.placement import set_transmit_cpus
from runner.admin_relay import AdminRelay
from runner.announcements import ANNOUNCE_TABLE
from runner.clock import NodeClock
from runner.keyrings import KeyringSource
from runner.nodes import Node
from runner.placement import Machine, NodePlacement
from runner.records import RunSettings

# The same as in lab/src/gateway/router_table.hpp.
DEFAULT_GATEWAY_MAC = "02:00:00:00:00:00"
NODE_MAC = "02:01:00:00:00:00"
# As on a host with 16 GiB. In a shared table, each server's socket dump would walk every other's sockets.
TCP_HASH_TABLE_SIZE = 131_072
# Leaves room for an uneven hash.
MAX_DESCRIPTOR_DEVIATIONS = 7
KERNEL_COUNTERS = ("RetransSegs", "OutRsts", "ListenOverflows", "SyncookiesSent", "TCPSynRetrans")


class LinuxNode(Node):
    """Events act on its syntick process. The host, its BPF programs and its application outlive that."""

    gateway: Process
    receive_thread_ids: list[int]

    def __init__(
        self,
        name: str,
        placement: NodePlacement,
        options: dict[str, object],
        clock: NodeClock,
        source: KeyringSource,
        settings: RunSettings,
        machine: Machine,
    ) -> None:
        super().__init__(name, placement, options, clock, source)
        self.has_daemon = self.role == "filter" or settings.scenario.lab.servers != "stock"
        self.has_announcements = len(settings.inventory.machine) == 1 and any(
            (self.role, self.index) in event.get_nodes()
            for event in settings.scenario.list_membership_events()
        )
        if self.has_announcements:
            options["announce-table"] = ANNOUNCE_TABLE
        self._scenario = settings.scenario
        self._inventory = settings.inventory
        self._machine = machine
        self._queue_count = machine.filter_workers if self.role == "filter" else machine.server_queues
        self._applications: list[Process] = []
        self._stats_lock = asyncio.Lock()
        self._drain_lock = asyncio.Lock()

    async def start_host(self, supervisor: Supervisor, resources: contextlib.ExitStack) -> None:
        """Call once, before `start`. The namespaces and the admin address end with `resources`."""
        self._create_network(resources.enter_context(Testbed()))
        await self._start_gateway(supervisor)
        options = format_options({
            "service": self._scenario.fleet.service_endpoints,
            "max-connections": self._scenario.fleet.max_connections,
            "count-file": self.source.path.with_name(f"{self.name}.connections"),
        })
        for _ in range(self._count_application_processes()):
            command = self.host.wrap_command(get_binary("syntick-lab"), "application", *options)
            process = await supervisor.start_process(f"{self.name}-application", "application", command)
            self._applications.append(process)
            await process.wait_for_event("listening")
        self._relay = AdminRelay(self.host if self.has_daemon else None)
        self.admin_endpoint = await self._relay.start(self._machine, self.admin_endpoint, resources)

    def assign_transmit_queues(self, cpus: list[int]) -> None:
        """Makes `cpus[i]` send on queue i, as a card's driver does.

        The sender's CPU empties a veth's ring, and cannot while it retransmits thousands of SYN-ACKs. If
        those went to every ring, the other CPUs' XDP replies would be dropped meanwhile.
        """
        if len(cpus) > 1:
            self.host.run_command("tc", "qdisc", "replace", "dev", NODE_INTERFACE, "root", "mq")
            set_transmit_cpus(self.host, NODE_INTERFACE, cpus)

    async def set_draining(self, is_draining: bool) -> None:
        """`drain` exits with 1 while sessions remain, and the drain goes on. The judge checks the effect."""
        arguments = ["drain", "--timeout=0"] if is_draining else ["resume"]
        command = self.host.wrap_command(get_binary("syntick"), "server", *arguments)
        async with self._drain_lock:
            await asyncio.to_thread(run_command, *command, expected_code=None if is_draining else 0)

    async def destroy(self) -> None:
        """The gateway only stops, because a closed port would tell the routers at once."""
        async with self._stats_lock:
            self.gateway.pause()
        if self.has_daemon:
            await super().destroy()

    async def read_host_counters(self) -> dict[str, float]:
        """Of the gateway, the application and the kernel. Empty once the node is destroyed."""
        counters: dict[str, float] = collections.defaultdict(int)
        async with self._stats_lock:
            if self.gateway.is_paused:
                return {}
            for process in (self.gateway, *self._applications):
                process.send_command("stats")
            for process in (self.gateway, *self._applications):
                for name, value in (await process.wait_for_event("stats"))["counters"].items():
                    counters[f"{process.role}.{name}"] += value
        if self._applications:
            statistics = self._read_tcp_statistics(self._applications[0].pid)
            counters |= {f"kernel.{name}": statistics[name] for name in ("CurrEstab", *KERNEL_COUNTERS)}
        return dict(counters)

    @staticmethod
    def _read_tcp_statistics(pid: int) -> dict[str, int]:
        statistics: dict[str, int] = {}
        for file_name in ("snmp", "netstat"):
            with open(f"/proc/{pid}/net/{file_name}") as file:
                names, values = (line.split()[1:] for line in file if line.startswith("Tcp"))
            statistics.update(zip(names, map(int, values)))
        return statistics

    async def start(self, supervisor: Supervisor, usage_role: str | None = None) -> None:
        if self.has_daemon:
            command = self._make_command(
                "syntick", {"interface": NODE_INTERFACE, "admin-listen": self._relay.daemon_endpoint}
            )
            await self._start_process(supervisor, self.role, self.host.wrap_command(*command))

    def _create_network(self, testbed: Testbed) -> None:
        link = self._link = testbed.create_namespace()
        host = self.host = testbed.create_linked_namespace(
            link, GENERATOR_INTERFACE, NODE_INTERFACE, self._queue_count, TCP_HASH_TABLE_SIZE
        )
        host.run_ip(f"link set {NODE_INTERFACE} address {NODE_MAC}")
        prepare_filter_link(link, GENERATOR_INTERFACE, host, NODE_INTERFACE)
        host.run_command("ethtool", "-K", NODE_INTERFACE, "gro", "on")
        for namespace, interface in ((link, GENERATOR_INTERFACE), (host, NODE_INTERFACE)):
            # With a qdisc, a full ring stops the sender instead of dropping its frames.
            namespace.run_command("tc", "qdisc", "add", "dev", interface, "root", "pfifo_fast")
        # Without threads, the node's work would count as the gateway's. Linux lists the last queue first.
        self.receive_thread_ids = start_receive_threads(host, NODE_INTERFACE)[::-1]
        for thread_id in self.receive_thread_ids:
            os.sched_setaffinity(thread_id, os.sched_getaffinity(0))
        # No subnet: a client may have any lab address, and one in the node's subnet would get no reply.
        gateways = get_subnet_addresses(SERVER_LINK, GATEWAY_NUMBER)
        host.run_ip(*(f"route add default via {gateway} dev {NODE_INTERFACE} onlink" for gateway in gateways))
        host.add_neighbours(NODE_INTERFACE, DEFAULT_GATEWAY_MAC, *gateways)
        if self.role == "server":
            endpoints = self._scenario.fleet.service_endpoints
            host.add_addresses("lo", *{parse_endpoint(endpoint)[0] for endpoint in endpoints})

    async def _start_gateway(self, supervisor: Supervisor) -> None:
        settings = self._scenario.lab
        server_round_us = settings.server_round_us if self.role == "server" else None
        options = {
            "listen": self.tunnel_endpoint,
            "namespace": self._link.path,
            "interface": GENERATOR_INTERFACE,
            "client-host": self._inventory.list_client_hosts(),
            "workers": self._queue_count,
            "flush-interval-us": max(settings.router_round_us, server_round_us or 0),
            "packets-per-datagram": settings.packets_per_datagram,
            "bundle-size": settings.bundle_size,
            "datagrams-per-send": settings.datagrams_per_send,
        }
        command = [get_binary("syntick-lab"), "gateway", *format_options(options)]
        self.gateway = await supervisor.start_process(f"{self.name}-gateway", "gateway", command)
        self.tunnel_endpoint = (await self.gateway.wait_for_event("listening"))["tunnel"]

    def _count_application_processes(self) -> int:
        """Each holds no more connections than its descriptor limit allows."""
        if self.role == "filter":
            return 0
        scenario = self._scenario
        server_count = min(count for _, _, count in scenario.list_server_counts())
        connection_count = scenario.estimate_connection_count() / server_count
        connection_count = min(connection_count, scenario.fleet.max_connections or math.inf)
        limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        descriptor_count = limit - MAX_DESCRIPTOR_DEVIATIONS * math.sqrt(limit)
        return max(1, math.ceil(connection_count / descriptor_count))

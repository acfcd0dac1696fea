"""The audited deployments. Each keeps the calling thread in the clients' network namespace."""

import json
import math
import os
import shutil
import signal
import threading
import time

from harness.admin import parse_endpoint
from harness.daemons import format_service_flags
from harness.frames import FrameFlood
from harness.inventory import write_inventory
from harness.plans import make_flood_plan
from harness.testbed import Testbed
from linux.fleet import add_service_addresses
from linux.network import FLOOD_PREFIXES, GENERATOR_INTERFACE, NODE_INTERFACE, SERVICE_ADDRESSES, Network
from linux.placement import assign_cpus
from linux.router import FILTER_TABLE, configure_router, load_sysctls
from harness.clock import FakeClock, remove_libfaketime_files

from audit.scheduling import CLIENT_NICENESS, start_pinned
from audit.socket_clients import serve_slowly
from support.kernel_host import SERVICE_PORT, Application, open_listener
from support.lab_programs import LabProgram, start_tun_router
from support.processes import SYNTICK, SYNTICK_LAB, NodeLauncher, run_syntick
from support.waiting import TIMEOUT_S

# No host owns this address, so no kernel answers the replies to raw packets.
RAW_CLIENT_ADDRESS = "198.18.9.1"
FILTER = "filter1"
SERVERS = ("server1", "server2", "server3")
CLOCK_OFFSETS_S = {FILTER: 2.4, "server1": -2.4, "server2": 0, "server3": 2.4}
SYN_RATE = int(os.environ.get("SYNTICK_AUDIT_SYN_RATE", 100_000))
MAX_FLOOD_DURATION_S = 600
BFD_DETECTION_S = 0.15
TUNNEL_SYN_RATE_PER_WORKER = 2_500_000
SLOW_SERVICE_BACKLOG = 4
DRAIN_TIME_S = 3


def make_audit_flood_plan(services, syn_rate=SYN_RATE):
    return make_flood_plan(services, MAX_FLOOD_DURATION_S, {"syn": syn_rate, "ack": syn_rate // 20},
                           ipv6_fraction=0.2, source_prefixes=FLOOD_PREFIXES)


def start_frame_flood(network, plan, *flags):
    network.flood.namespace.niceness = CLIENT_NICENESS
    flood = FrameFlood(network.flood.namespace, SYNTICK_LAB, plan, "--interface", GENERATOR_INTERFACE,
                       "--gateway-mac", network.router.get_mac_address("flood"), *flags)
    flood.start_flood()
    return flood


class Deployment(Testbed):
    SLOW_SERVICE = None  # its application accepts fewer connections than the clients open

    def __init__(self, directory, launcher, keyring_path):
        super().__init__()
        self.nodes = {}
        self.slow_service_requests = []
        self.clocks = {name: FakeClock(directory / f"{name}.clock", offset_s)
                       for name, offset_s in CLOCK_OFFSETS_S.items()}
        self._inventory_path = directory / "inventory.toml"
        self.fleet_flags = ["--keyring", keyring_path, "--inventory", self._inventory_path]
        self._directory = directory
        self._launcher = launcher
        self._keyring_path = keyring_path

    def get_source_path(self, name):
        return self._directory / f"{name}.keyring"

    def start_node(self, name, wait_for_ready=True):
        services = filter(None, [*NodeLauncher.SERVICES, self.SLOW_SERVICE])
        command = [*self._make_command(name), "--keyring", self.get_source_path(name),
                   *format_service_flags(services)]
        self.nodes[name] = self._launcher.start_command(*command, wait_for_ready=wait_for_ready)
        self.callback(remove_libfaketime_files, self.nodes[name].process.pid)

    def kill_node(self, name):
        self.nodes[name].stop(signal.SIGKILL)

    def _start_nodes(self):
        for name in CLOCK_OFFSETS_S:
            shutil.copy(self._keyring_path, self.get_source_path(name))
            self.start_node(name)
        publish_command = (f'cd {self._directory} && for name in $SYNTICK_NODES; do '
                           'cp "$SYNTICK_KEYRING" $name.copy && mv $name.copy $name.keyring; done')
        tables = [{"name": name, "role": name[:-1], "admin": node.admin} for name, node in self.nodes.items()]
        write_inventory(self._inventory_path, tables, publish_command=publish_command)


class TunnelDeployment(Deployment):
    """The lab's router with a TUN device, a tunnel filter and simulated servers."""

    HAS_LINUX_NODES = False
    WORKER_COUNT = math.ceil(SYN_RATE / TUNNEL_SYN_RATE_PER_WORKER)

    def start_fleet(self):
        prefixes = ("198.18.0.0/16", "2001:db8:1::/64")
        self._router = start_tun_router(self, prefixes, "--workers", self.WORKER_COUNT)
        self.callback(lambda: print(f"router: {self._router.get_counters()}"))
        self._start_nodes()
        self._router.run_command("set_servers", endpoints=[self.nodes[name].tunnel for name in SERVERS])
        self._router.run_command("set_filters", endpoints=[self.nodes[FILTER].tunnel])

    def start_flood(self):
        plan_path = self._directory / "flood-plan.json"
        plan_path.write_text(json.dumps(make_audit_flood_plan(NodeLauncher.SERVICES)))
        edge_flags = [f"--router={edge}" for edge in self._router.listening["edges"]]
        self._flood = self.enter_context(
            LabProgram("flood", "--plan", plan_path, "--workers", self.WORKER_COUNT, *edge_flags))
        self._flood_start_ns = time.monotonic_ns()
        self._flood.send_command("start", monotonic_ns=self._flood_start_ns)

    def measure_flood_share(self):
        """Return the share of its scheduled packets that the flood has sent."""
        elapsed_s = (time.monotonic_ns() - self._flood_start_ns) / 1e9
        while (progress := self._flood.wait_for_event("progress"))["time_s"] < elapsed_s:
            pass
        return progress["packets_sent"] / sum(entry["scheduled"] for entry in progress["entries"])

    def set_filter_inserted(self, is_inserted):
        self._router.run_command("insert" if is_inserted else "remove", indexes=[0])

    def set_partitioned(self, name, is_partitioned):
        self._router.run_command("partition" if is_partitioned else "heal", role=name[:-1],
                                 indexes=[int(name[-1]) - 1])

    def _make_command(self, name):
        program = ([SYNTICK, "filter", "--workers", self.WORKER_COUNT] if name == FILTER
                   else [SYNTICK_LAB, "server", "--app", "echo"])
        number = list(CLOCK_OFFSETS_S).index(name)
        return [*self.clocks[name].make_command_prefix(), *program,
                "--tunnel-listen", f"127.0.0.1:{4000 + number}",
                "--admin-listen", f"127.0.0.1:{9000 + number}"]


class KernelDeployment(Deployment):
    """A Linux router with static routes, an XDP filter, and `syntick server` on each server."""

    HAS_LINUX_NODES = True
    SLOW_SERVICE = "192.0.2.1:444"
    STOCK_SLOW_SERVICE = "192.0.2.1:445"  # the same application on a port that no node protects

    def start_fleet(self):
        # `pin_thread` takes the last CPUs, and a sender of the flood must not preempt its threads.
        cpus = sorted(os.sched_getaffinity(0))
        placement = self._placement = assign_cpus(cpus[:max(1, len(cpus) * 3 // 4)])
        network = self._network = self.enter_context(Network(len(SERVERS), placement))
        self._hosts = {FILTER: network.filter, **dict(zip(SERVERS, network.servers))}
        configure_router(network.router)
        for index, address in enumerate(SERVICE_ADDRESSES):
            nexthops = " ".join(f"nexthop via {server.addresses[index]}" for server in network.servers)
            network.router.run_ip(f"route add {address} {nexthops}")
        network.router.run_ip(f"route add {RAW_CLIENT_ADDRESS} via {network.clients.addresses[0]}")
        network.clients.namespace.run_ip(f"route add blackhole {RAW_CLIENT_ADDRESS}")
        for server in network.servers:
            server.set_cpus(placement.server_cpus)
            load_sysctls(server.namespace, "node-sysctl.conf")
            add_service_addresses(server.namespace)
            start_pinned(Application, open_listener(self, server.namespace, SERVICE_PORT, 4096), "echo")
            for service in (self.SLOW_SERVICE, self.STOCK_SLOW_SERVICE):
                _, port = parse_endpoint(service)
                listener = open_listener(self, server.namespace, port, SLOW_SERVICE_BACKLOG)
                thread = threading.Thread(target=serve_slowly, args=[listener, self.slow_service_requests])
                start_pinned(thread.start)
        self.enter_context(network.clients.namespace.enter())
        self._start_nodes()

    def start_flood(self):
        plan = make_audit_flood_plan(NodeLauncher.SERVICES)
        cpus = self._placement.router_cpus
        self._flood = self.enter_context(
            start_frame_flood(self._network, plan, "--workers", len(cpus), "--cpu", *cpus))

    def measure_flood_share(self):
        report = self._flood.request_report()
        return report["packets_sent"] / report["packets_scheduled"]

    def detach_server(self, name):
        with self._hosts[name].namespace.enter():
            run_syntick("server", "detach", "--interface", NODE_INTERFACE, "--drain-time-s", DRAIN_TIME_S)
        self.nodes[name].process.wait(TIMEOUT_S)

    def set_filter_inserted(self, is_inserted):
        action = "replace" if is_inserted else "delete"
        self._network.router.run_ip(*(
            f"route {action} {service} via {gateway} table {FILTER_TABLE}"
            for service, gateway in zip(SERVICE_ADDRESSES, self._network.filter.addresses)))

    def set_partitioned(self, name, is_partitioned):
        if name == FILTER:
            self._network.set_filter_link_loss(is_partitioned)
            time.sleep(BFD_DETECTION_S)
            self.set_filter_inserted(not is_partitioned)
            return
        self._network.router.set_link_loss(f"port{name[-1]}", is_partitioned)

    def _make_command(self, name):
        host = self._hosts[name]
        # The raw clients hold their SYN-ACKs, which only a cookie allows. test_operations.py covers `auto`.
        server_flags = ["--syn-cookies=always"]
        return host.namespace.wrap_command(*self.clocks[name].make_command_prefix(), SYNTICK, name[:-1],
                                           "--interface", NODE_INTERFACE,
                                           "--admin-listen", f"{host.addresses[0]}:9765",
                                           *([] if name == FILTER else server_flags))

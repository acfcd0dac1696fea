"""One server with nginx, whose only interface is shared by a flood and by real clients.

  lab-flood   --- port-flood   \\
                                bridge --- port-server --- lab-server
  the clients --- port-clients /

Each direction of the server's link is received on its own cores, so that no core of the server is charged
for another host's work.
"""

import collections
import contextlib
import itertools
import os
import pathlib
import time
from collections.abc import Iterator, Sequence

import harness.testbed
from harness.admin import DEFAULT_ADMIN_PORT
from harness.daemons import make_daemon_command
from harness.frames import FrameFlood
from harness.host import BIN_DIRECTORY
from harness.namespace import add_veth
from harness.plans import make_flood_plan
from harness.processes import run_command
from harness.waiting import wait_until
from linux.attempts import IPV6_FRACTION
from linux.network import CLIENT_PREFIXES, FLOOD_PREFIXES, GENERATOR_INTERFACE, SERVICES
from linux.placement import set_receive_cpus

HOST_CPU_COUNT = 3  # of the server, for nginx, the receive path and syntick together
GENERATOR_CPU_COUNT = 3
RETURN_CPU_COUNT = 4
MIN_CLIENT_CPU_COUNT, MAX_CLIENT_CPU_COUNT = 4, 8
MIN_CPU_COUNT = HOST_CPU_COUNT + GENERATOR_CPU_COUNT + RETURN_CPU_COUNT + MIN_CLIENT_CPU_COUNT
MAX_FLOOD_DURATION_S = 600
ADMIN_ENDPOINT = f"127.0.0.1:{DEFAULT_ADMIN_PORT}"
SERVER_INTERFACE, SERVER_PORT = "lab-server", "port-server"
NGINX_CONFIGURATION = """
daemon off; pid nginx.pid; worker_processes {}; worker_rlimit_nofile 16384;
events {{ worker_connections 8192; }}
http {{
  access_log off; client_max_body_size 0;
  server {{
    listen 80 reuseport backlog=4096; listen [::]:80 reuseport backlog=4096;
    location ~ ^/echo/(.*) {{ return 200 "$1 $remote_addr"; }}
  }}
}}
"""


class Testbed(harness.testbed.Testbed):
    """`syntick` is the program to measure. The load comes from the `syntick-lab` of BIN_DIRECTORY."""

    cpu_counts = (HOST_CPU_COUNT, GENERATOR_CPU_COUNT, RETURN_CPU_COUNT, MAX_CLIENT_CPU_COUNT)
    reply_sample_interval = 1  # the generator sees one in so many replies to its flood
    reply_interface = "lab-flood"

    def __init__(self, syntick: pathlib.Path, cpus: list[int]) -> None:
        super().__init__()
        self._syntick = syntick
        self.failure_counts = collections.Counter[str]()  # of connections, by outcome
        self.busy_shares: list[float] = []  # of the server's cores, in each run of clients
        self._keyring_path = self.directory / "keyring.toml"
        run_command(syntick, "keys", "init", "--keyring", self._keyring_path)
        self.server, self.clients, self._generator, self._switch = (self.create_namespace() for _ in range(4))
        remaining_cpus = iter(cpus[::-1])  # the first CPUs take the machine's own interrupts
        self.server.cpus, self._generator.cpus, self._switch.cpus, self.clients.cpus = (
            list(itertools.islice(remaining_cpus, count)) for count in self.cpu_counts)
        os.sched_setaffinity(0, list(remaining_cpus) or self.clients.cpus)
        self._create_links()
        (self.directory / "nginx.conf").write_text(NGINX_CONFIGURATION.format(len(self.server.cpus)))
        nginx = self.launcher.start_process("nginx", self.server, "nginx", "-p", self.directory,
                                            "-c", "nginx.conf", "-e", "stderr")
        self.callback(self.launcher.stop_process, nginx)  # a killed master would leave its workers
        wait_until(lambda: self.server.run_command("ss", "-ltnH"), "nginx listens")

    @contextlib.contextmanager
    def run_syntick(self, *arguments: str) -> Iterator[None]:
        process = self.launcher.start_process("syntick", self.server, *make_daemon_command(
            self._syntick, "server", SERVER_INTERFACE, self._keyring_path, SERVICES, *arguments,
            admin_endpoint=ADMIN_ENDPOINT))
        self.launcher.wait_until_ready(self.server, ADMIN_ENDPOINT)
        yield
        self.launcher.stop_process(process)
        self.server.run_command(self._syntick, "server", "detach", "--interface", SERVER_INTERFACE, "--force")

    @contextlib.contextmanager
    def run_flood(self, kind: str, rate_pps: float, warm_up_s: float,
                  steps: Sequence[tuple[float, float]] = ()) -> Iterator[FrameFlood]:
        """Each of `steps` is a later time in seconds, and the rate from then on."""
        plan = make_flood_plan(SERVICES, MAX_FLOOD_DURATION_S, {kind: rate_pps}, ipv6_fraction=IPV6_FRACTION)
        plan["seed"] = int.from_bytes(os.urandom(4), "little")
        plan["flood"] = [
            plan["flood"][0] | {"source_prefixes": FLOOD_PREFIXES, "interval_s": [start_s, end_s],
                                "rate_pps": rate}
            for (start_s, rate), (end_s, _) in itertools.pairwise(
                [(0, rate_pps), *steps, (MAX_FLOOD_DURATION_S, 0)])]
        with FrameFlood(self._generator, BIN_DIRECTORY / "syntick-lab", plan,
                        "--interface", "lab-flood", "--reply-interface", self.reply_interface,
                        "--keyring", self._keyring_path,
                        "--gateway-mac", self.server.get_mac_address(SERVER_INTERFACE),
                        "--workers", len(self._generator.cpus), "--cpu", *self._generator.cpus) as flood:
            flood.start_flood()
            time.sleep(warm_up_s)
            yield flood

    def read_received_frame_count(self) -> int:
        """The frames that the server's link has taken. It drops the others when its queue is full."""
        return self.server.count_received_frames(SERVER_INTERFACE)

    def read_busy_time_s(self) -> float:
        """CPU time of the server's cores, kernel included, from an arbitrary origin."""
        lines = pathlib.Path("/proc/stat").read_text().splitlines()
        rows = {name: fields for name, *fields in map(str.split, lines)}
        # Linux measures the idle time exactly, and only samples the others.
        idle_ticks = sum(int(rows[f"cpu{cpu}"][index]) for cpu in self.server.cpus for index in (3, 4))
        return len(self.server.cpus) * time.monotonic() - idle_ticks / os.sysconf("SC_CLK_TCK")

    def _create_links(self) -> None:
        self._switch.run_ip("link add bridge type bridge", "link set bridge up")
        links = [(self.server, SERVER_INTERFACE, SERVER_PORT, 1),
                 (self.clients, GENERATOR_INTERFACE, "port-clients", 1),
                 (self._generator, "lab-flood", "port-flood", GENERATOR_CPU_COUNT)]
        for namespace, interface, port, queue_count in links:
            add_veth(namespace, interface, self._switch, port, queue_count)
            self._switch.run_ip(f"link set {port} master bridge")
            self.callback(self._switch.run_ip, f"link delete {port}")  # ends its NAPI threads
            self._switch.run_command("ethtool", "-K", port, "tso", "off")
        self.clients.run_command("ethtool", "-K", GENERATOR_INTERFACE, "tso", "off")
        self.server.run_command("ethtool", "-K", SERVER_INTERFACE, "tx", "off")  # the flood checks checksums
        self.server.add_addresses(SERVER_INTERFACE, "192.0.2.1/24", "2001:db8::1/64")
        self.clients.add_addresses(GENERATOR_INTERFACE, "192.0.2.2/24", "2001:db8::2/64")
        self.clients.run_ip(*(f"route add local {prefix} dev {GENERATOR_INTERFACE}"
                              for prefix in CLIENT_PREFIXES))
        for namespace, interface, prefixes, gateways in (
                (self.clients, GENERATOR_INTERFACE, CLIENT_PREFIXES, ("192.0.2.2", "2001:db8::2")),
                (self._generator, "lab-flood", FLOOD_PREFIXES, ("192.0.2.254", "2001:db8::fe"))):
            mac_address = namespace.get_mac_address(interface)
            for prefix, gateway in zip(prefixes, gateways):
                self.server.run_ip(f"neighbour add {gateway} lladdr {mac_address} dev {SERVER_INTERFACE}",
                                   f"route add {prefix} via {gateway}")
        # Receive in softirqs on all the server's cores, as with a NIC's queues. There is no GRO.
        for namespace, interface in ((self.server, SERVER_INTERFACE), (self._switch, SERVER_PORT)):
            set_receive_cpus(namespace, interface, namespace.cpus)

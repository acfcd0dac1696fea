"""One server with nginx, whose only interface is shared by a flood and by real clients.

  lab-flood   --- port-flood   \\
                                bridge --- port-server --- lab-server
  lab-clients --- port-clients /

The server's receive path and the bridge's return path have NAPI threads on their own cores, so that no core
of the server is charged for another host's work.
"""

import contextlib
import http.client
import json
import os
import pathlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from typing import Any

from linux.namespace import Namespace, add_veth
from linux.napi import start_polling_threads
from linux.xdp import FrameFlood

PORT = 443
SERVICES = (f"192.0.2.1:{PORT}", f"[2001:db8::1]:{PORT}")
IPV6_FRACTION = 0.1
START_TIMEOUT_S = 10
NGINX_CONFIGURATION = f"""
daemon off; pid nginx.pid; worker_processes 2;
events {{ worker_connections 8192; }}
http {{
  access_log off; keepalive_timeout 0;
  server {{ listen [::]:{PORT} ipv6only=off reuseport backlog=4096; return 200 "ok"; }}
}}
"""


@contextlib.contextmanager
def run_process(namespace: Namespace, cpus: list[int], *command: object) -> Iterator[subprocess.Popen[str]]:
    pinned_command = namespace.wrap_command("taskset", "--cpu-list", ",".join(map(str, cpus)), *command)
    with subprocess.Popen(pinned_command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


class Testbed(contextlib.ExitStack):
    def __init__(self, bin_directory: pathlib.Path, cpus: list[int], queue_count: int,
                 generator_count: int, process_cpu_count: int = 1) -> None:
        """`queue_count` is the number of receive queues of the server, each with a core."""
        super().__init__()
        self.receive_cpus, bridge_cpus = cpus[:queue_count], cpus[queue_count:2 * queue_count]
        other_cpus = cpus[2 * queue_count:]
        self.process_cpus, load_cpus = other_cpus[:process_cpu_count], other_cpus[process_cpu_count:]
        self._generator_cpus = load_cpus[:generator_count]
        self.client_cpus = load_cpus[generator_count:-2]
        os.sched_setaffinity(0, self.client_cpus)
        self._bin_directory = bin_directory
        self._directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory()))
        self._keyring_path = self._directory / "keyring.toml"
        subprocess.run([bin_directory / "syntick", "keys", "init", "--keyring", self._keyring_path],
                       stdout=subprocess.DEVNULL, check=True)
        self.server, self.clients, self._generator, self._switch = (
            self.enter_context(Namespace()) for _ in range(4))
        self._create_links(queue_count)
        self._receive_thread_ids = self._pin_napi(self.server, "lab-server", self.receive_cpus)
        self._pin_napi(self._switch, "port-server", bridge_cpus)
        (self._directory / "nginx.conf").write_text(NGINX_CONFIGURATION)
        self.enter_context(run_process(self.server, load_cpus[-2:], "nginx", "-p", self._directory,
                                       "-c", "nginx.conf", "-e", "stderr"))

    @contextlib.contextmanager
    def run_syntick(self, cpus: list[int]) -> Iterator[None]:
        command = [self._bin_directory / "syntick", "server"]
        with run_process(self.server, cpus, *command, "--interface", "lab-server", "--keyring",
                         self._keyring_path, *(f"--service={service}" for service in SERVICES)):
            self._wait_until_ready()
            yield
        self.server.run_command(*command, "detach", "--interface", "lab-server", "--force")

    @contextlib.contextmanager
    def lower_receive_priority(self) -> Iterator[None]:
        """On a shared core, leave the receive path only the time that the process does not use."""
        [thread_id] = self._receive_thread_ids
        os.sched_setscheduler(thread_id, os.SCHED_IDLE, os.sched_param(0))
        yield
        os.sched_setscheduler(thread_id, os.SCHED_OTHER, os.sched_param(0))

    def get_status(self) -> Any:
        with self.server.enter(), contextlib.closing(http.client.HTTPConnection("127.0.0.1:9765")) as admin:
            admin.request("GET", "/status")
            return json.load(admin.getresponse())

    @contextlib.contextmanager
    def run_flood(self, kind: str, rate_pps: float) -> Iterator[FrameFlood]:
        plan = {"seed": int.from_bytes(os.urandom(4), "little"), "duration_s": 600,
                "fleet": {"service_endpoints": SERVICES}, "clients": {"ipv6_fraction": IPV6_FRACTION},
                "flood": [{"kind": kind, "interval_s": [0, 600], "rate_pps": rate_pps}]}
        with FrameFlood(self._generator, self._bin_directory / "syntick-lab", plan,
                        "--interface", "lab-flood", "--keyring", self._keyring_path,
                        "--gateway-mac", self.server.get_mac_address("lab-server"),
                        "--workers", len(self._generator_cpus), "--cpu", *self._generator_cpus) as flood:
            flood.start_flood()
            time.sleep(0.3)
            yield flood

    def _wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                if self.get_status()["ready"]:
                    return
            time.sleep(0.02)
        raise TimeoutError(f"syntick server was not ready within {START_TIMEOUT_S} s")

    def _pin_napi(self, namespace: Namespace, interface: str, cpus: list[int]) -> list[int]:
        namespace.run_command("ethtool", "-K", interface, "gro", "on")  # gives a veth a NAPI instance
        thread_ids, _ = start_polling_threads(namespace, interface)
        for thread_id, cpu in zip(thread_ids, cpus, strict=True):
            os.sched_setaffinity(thread_id, [cpu])
            os.setpriority(os.PRIO_PROCESS, thread_id, -10)  # like a softirq, ahead of ordinary tasks
        return thread_ids

    def _create_links(self, queue_count: int) -> None:
        self._switch.run_ip("link add bridge type bridge", "link set bridge up")
        hosts = [("server", self.server, queue_count), ("clients", self.clients, 1),
                 ("flood", self._generator, len(self._generator_cpus))]
        for name, namespace, link_queue_count in hosts:
            add_veth(namespace, f"lab-{name}", self._switch, f"port-{name}", link_queue_count)
            self._switch.run_ip(f"link set port-{name} master bridge")
            self.callback(self._switch.run_ip, f"link delete port-{name}")  # ends its NAPI threads
            namespace.run_command("ethtool", "-K", f"lab-{name}", "tx", "off")
            self._switch.run_command("ethtool", "-K", f"port-{name}", "tx", "off")
        self.server.add_addresses("lab-server", "192.0.2.1/24", "2001:db8::1/64")
        self.server.set_sysctl("net.ipv4.tcp_syncookies", 2)  # the baseline keeps no state either
        self.clients.add_addresses("lab-clients", "192.0.2.2/24", "2001:db8::2/64")
        self.clients.set_sysctl("net.ipv4.ip_local_port_range", "1024 65535")
        flood_mac = self._generator.get_mac_address("lab-flood")
        for gateway in ("192.0.2.254", "2001:db8::fe"):
            self.server.run_ip(f"neighbour add {gateway} lladdr {flood_mac} dev lab-server",
                               f"route add default via {gateway}")

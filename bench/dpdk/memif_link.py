"""A responder and the generator as two processes, joined by memif. Between trials both sleep."""

import contextlib
import dataclasses
import itertools
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

SERVICES = ("192.0.2.1:443", "[2001:db8::1]:443")
IPV6_FRACTION = 0.1
MSS_MIX = [[1460, 3], [1452, 1], [1440, 1], [1412, 1], [1400, 1], [1380, 1], [1360, 1]]
RING_SIZE = 2048  # the filter's default
WARM_UP_S = 0.2
MAX_WARM_UP_COUNT = 100
SESSION_LEAD_S = 0.01  # the sessions start first, and end a worker's sleep
PEER_COUNT = 12
SESSIONS_PER_PEER = 1_000_000
SNAPSHOT_TIMEOUT_S = 120
SEEDS = itertools.count(1)

Counts = dict[str, float]


@dataclasses.dataclass
class Placement:
    """One CPU of each list for each worker."""
    worker_cpus: Sequence[int]
    send_cpus: Sequence[int]
    receive_cpus: Sequence[int]


@dataclasses.dataclass
class MemifLink:
    generator: "subprocess.Popen[str]"
    placement: Placement
    is_steered: bool
    admin: str = ""  # of a filter with peers

    def get_status(self) -> Any:
        with urllib.request.urlopen(f"http://{self.admin}/status") as response:
            return json.load(response)

    def count_screened(self) -> int:
        return int(self.get_status()["counters"]["packets"]["screened"]) if self.admin else 0

    def wait_for_directory(self) -> None:
        deadline = time.monotonic() + SNAPSHOT_TIMEOUT_S
        while (screening := self.get_status()["screening"])["state"] == "incomplete":
            if time.monotonic() > deadline:
                sys.exit(f"bench/dpdk: the filter's directory is incomplete: {screening}")
            time.sleep(0.1)

    def read_line(self) -> Counts:
        assert self.generator.stdout
        line = self.generator.stdout.readline()
        if not line:
            sys.exit("bench/dpdk: the generator has exited")
        counts: Counts = json.loads(line)
        return counts

    def run_trial(self, duration_s: float, flood: Mapping[str, object] = {}, session_rate: float = 0,
                  ipv6_fraction: float = IPV6_FRACTION) -> Counts:
        """Without a rate_pps in `flood`, the generator keeps the rings full."""
        start_s = SESSION_LEAD_S if session_rate else 0
        end_s = start_s + duration_s
        floods: list[Mapping[str, object]] = [
            {**flood, "interval_s": [start_s, end_s]},
            {"kind": "ack", "rate_pps": session_rate, "interval_s": [0, end_s]}]
        plan = {"seed": next(SEEDS), "duration_s": end_s, "fleet": {"service_endpoints": SERVICES},
                "clients": {"ipv6_fraction": ipv6_fraction, "source_count": 1000, "mss_mix": MSS_MIX},
                "flood": floods}
        first_session_queue = len(self.placement.worker_cpus) if self.is_steered and session_rate else 0
        screened_count = self.count_screened()
        print(json.dumps({"plan": plan, "first_session_queue": first_session_queue,
                          **dataclasses.asdict(self.placement)}), file=self.generator.stdin, flush=True)
        counts = self.read_line()
        counts["screened"] = self.count_screened() - screened_count
        if counts["wrong"] or (counts["replies"] and not counts["valid_cookies"]):
            sys.exit(f"bench/dpdk: the responder returned wrong frames: {counts}")
        return counts


@contextlib.contextmanager
def start_process(*command: object, log_path: pathlib.Path) -> Iterator["subprocess.Popen[str]"]:
    with open(log_path, "a") as log, subprocess.Popen(
            list(map(str, command)), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log,
            env={**os.environ, "RUNTIME_DIRECTORY": str(log_path.parent)}) as process:
        try:
            yield process
        except SystemExit:
            print(log_path.read_text(), file=sys.stderr)
            raise
        finally:
            process.kill()


@contextlib.contextmanager
def start_link(binary_directory: pathlib.Path, placement: Placement, is_reflector: bool = False,
               is_steered: bool = True, ring_size: int = RING_SIZE,
               has_peers: bool = False) -> Iterator[MemifLink]:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        keyring, socket, log_path = (pathlib.Path(name, file) for file in ("keyring.toml", "memif", "log"))
        subprocess.run([binary_directory / "syntick", "keys", "init", "--keyring", keyring], check=True,
                       capture_output=True)
        generator = stack.enter_context(
            start_process(binary_directory / "bench-dpdk", socket, keyring, log_path=log_path))
        link = MemifLink(generator, placement, is_steered)
        link.read_line()
        port = (f"net_memif0,role=client,socket={socket},socket-abstract=no,mac=02:00:00:00:00:01,"
                f"rsize={ring_size.bit_length() - 1},zero-copy=yes")
        command: list[object] = [binary_directory / "bench-dpdk-reflector", port, placement.worker_cpus[0],
                                 ring_size]
        if not is_reflector:
            command = [binary_directory / "syntick-dpdk", "filter", "--keyring", keyring, "--dpdk-port", port,
                       *(f"--service={service}" for service in SERVICES), "--admin-listen=127.0.0.1:0",
                       "--workers", len(placement.worker_cpus), "--ring-size", ring_size,
                       "--cpus", ",".join(map(str, placement.worker_cpus)),
                       f"--steering={str(is_steered).lower()}"]
        if has_peers:
            # The publishers read the first one's feed, and open 1 session/s each.
            peers = [f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}.{1 + index}"
                     for index in range(PEER_COUNT)]
            stack.enter_context(start_process(binary_directory / "bench-directory", keyring, peers[0],
                                              SESSIONS_PER_PEER, 1, *peers, log_path=log_path))
            command += ["--directory-size-mib=256", *(f"--peer={peer}" for peer in peers)]
        responder = stack.enter_context(start_process(*command, log_path=log_path))
        link.read_line()
        if has_peers and responder.stdout:
            link.admin = json.loads(responder.stdout.readline())["admin"]
            link.wait_for_directory()
        if not any(link.run_trial(WARM_UP_S)["offered"] for _ in range(MAX_WARM_UP_COUNT)):
            sys.exit("bench/dpdk: the responder offers no receive buffers")
        yield link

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
from collections.abc import Iterator, Mapping, Sequence

SERVICES = ("192.0.2.1:443", "[2001:db8::1]:443")
IPV6_FRACTION = 0.1
MSS_MIX = [[1460, 3], [1452, 1], [1440, 1], [1412, 1], [1400, 1], [1380, 1], [1360, 1]]
RING_SIZE = 2048  # the filter's default
WARM_UP_S = 0.2
MAX_WARM_UP_COUNT = 100
SESSION_LEAD_S = 0.01  # the sessions start first, and end a worker's sleep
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
        print(json.dumps({"plan": plan, "first_session_queue": first_session_queue,
                          **dataclasses.asdict(self.placement)}), file=self.generator.stdin, flush=True)
        counts = self.read_line()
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
               is_steered: bool = True, ring_size: int = RING_SIZE) -> Iterator[MemifLink]:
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
        stack.enter_context(start_process(*command, log_path=log_path))
        link.read_line()
        if not any(link.run_trial(WARM_UP_S)["offered"] for _ in range(MAX_WARM_UP_COUNT)):
            sys.exit("bench/dpdk: the responder offers no receive buffers")
        yield link

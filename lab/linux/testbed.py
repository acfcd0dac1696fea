"""A running fleet, and the load that is applied to it."""

import contextlib
import dataclasses
import os
import pathlib
import secrets
import time
from collections.abc import Iterator
from typing import IO

import harness.testbed
from harness.frames import FrameFlood
from harness.host import get_binary, raise_file_limit
from harness.plans import make_flood_plan
from harness.processes import Message
from linux.attempts import (IPV6_FRACTION, MAX_DURATION_S, MIN_GENERATED_SHARE, AttemptSummary, Records,
                            SocketClients, summarize_attempts)
from linux.firewall_mix import load_firewall_mix
from linux.fleet import Fleet
from linux.network import FLOOD_PREFIXES, GENERATOR_INTERFACE, SERVICES, Network
from linux.placement import Placement
from linux.results import Results
from linux.xdp_router import attach_xdp_router


@dataclasses.dataclass(frozen=True)
class Rates:
    flood_rate: float  # 0 until it has been measured
    connection_rate: float


@dataclasses.dataclass
class Settings:
    server_count: int
    filtered_rates: Rates
    direct_rates: Rates  # for stages in which the servers receive the flood
    placement: Placement
    duration_s: float
    has_xdp_router: bool = False


@dataclasses.dataclass(frozen=True)
class FloodSummary:
    sent_rate: float
    sent_share: float  # of the scheduled frames
    syn_ack_rate: float
    wrong_count: int  # replies with a bad field, checksum or cookie

    @staticmethod
    def parse_event(event: Message) -> "FloodSummary":
        return FloodSummary(event["packets_sent"] / event["time_s"],
                            event["packets_sent"] / max(1, event["packets_scheduled"]),
                            event["replies"]["syn_ack"] / event["time_s"],
                            event["replies"]["wrong"] + event["cookies"]["invalid"])

    def __str__(self) -> str:
        return (f"{self.sent_rate:,.0f} frames/s ({self.sent_share:.1%} of the schedule), "
                f"{self.syn_ack_rate:,.0f} SYN-ACKs/s back")


class Load:
    """Has its attributes once the load has ended."""

    start_time: float  # of the flood's schedule; set at once
    flood: FloodSummary
    records: Records
    attempts: AttemptSummary

    def is_generated(self) -> bool:
        return self.flood.sent_share >= MIN_GENERATED_SHARE and self.attempts.is_on_schedule()


def create_flood(network: Network, rate: float, keyring_path: pathlib.Path | None, log: IO[bytes],
                 **flood_keys: object) -> FrameFlood:
    """With a worker on each CPU of the flood's namespace. With `keyring_path`, it checks the cookies."""
    plan = make_flood_plan(SERVICES, MAX_DURATION_S, {"syn": rate}, ipv6_fraction=IPV6_FRACTION,
                           source_prefixes=FLOOD_PREFIXES)
    plan["seed"] = secrets.randbits(63)
    plan["flood"][0] |= flood_keys
    cpus = network.flood.namespace.cpus
    return FrameFlood(network.flood.namespace, pathlib.Path(get_binary("syntick-lab")), plan,
                      "--interface", GENERATOR_INTERFACE, "--workers", len(cpus), "--cpu", *cpus,
                      "--gateway-mac", network.router.get_mac_address("flood"),
                      *(("--keyring", keyring_path) if keyring_path else ()), log=log)


class Testbed(harness.testbed.Testbed):
    def __init__(self, settings: Settings, results: Results, log_directory: pathlib.Path) -> None:
        super().__init__(log_directory)
        self.settings = settings
        self.results = results
        self.checked_bfd_failure_count = 0  # reported already, or caused by a stage on purpose
        self.checked_ejection_count = 0

    def start_hosts(self) -> None:
        settings = self.settings
        raise_file_limit()
        self.network = self.enter_context(Network(settings.server_count, settings.placement,
                                                  settings.has_xdp_router))
        if settings.has_xdp_router:
            attach_xdp_router(self.network, settings.placement)
        load_firewall_mix(self.network.servers)
        self._flood_log = self.enter_context(self.launcher.get_log_path("frame-flood").open("ab"))
        self.fleet = Fleet(self.network, self.launcher, self.directory)
        self.fleet.start_daemons()
        self.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, settings.placement.client_cpus)

    def start_flood(self, rate: float, is_filtered: bool = True, **flood_keys: object) -> FrameFlood:
        """With `is_filtered`, the filter must answer the whole flood, so each reply must hold a cookie.

        `flood_keys` are those of a scenario's flood entry.
        """
        self.network.set_server_replies_blocked(is_filtered)
        flood = create_flood(self.network, rate, self.fleet.keyring_path if is_filtered else None,
                             self._flood_log, **flood_keys)
        flood.start_flood()
        return flood

    @contextlib.contextmanager
    def apply_load(self, rates: Rates, is_filtered: bool = True, **flood_keys: object) -> Iterator[Load]:
        """Run the flood and the socket clients."""
        load = Load()
        with self.start_flood(rates.flood_rate, is_filtered, **flood_keys) as flood:
            load.start_time = time.monotonic()
            clients = SocketClients(self.launcher, self.network.clients.namespace, self.directory,
                                    rates.connection_rate)
            yield load
            load.flood = FloodSummary.parse_event(flood.request_report())
            load.records = clients.finish_attempts()
        load.attempts = summarize_attempts(load.records)
        self.launcher.check_processes()

    def measure_load(self, duration_s: float, rates: Rates, is_filtered: bool = True,
                     **flood_keys: object) -> Load:
        with self.apply_load(rates, is_filtered, **flood_keys) as load:
            time.sleep(duration_s)
        return load

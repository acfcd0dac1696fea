"""One core of a responder between a generator and reply checkers, all on their own cores.

  generator cores                      responder core           distributor core         checker cores
  lab-flood ==> lab-relay --> lab-link ==> lab-filter ==> lab-link --> lab-replyN ==> lab-checkN

The generator sends more than any responder can take. The excess is dropped on the generator's cores, when the
ring of lab-filter is full. Checking and freeing a reply costs about as much as making it, so one checker
would be the limit.
"""

import contextlib
import os
import pathlib
from collections.abc import Iterator, Mapping

import harness.testbed
from harness.admin import DEFAULT_ADMIN_PORT
from harness.daemons import make_daemon_command
from harness.frames import FrameFlood, prepare_filter_link
from harness.namespace import Namespace, add_veth
from harness.plans import make_flood_plan
from harness.processes import run_command
from linux.napi import defer_polling, start_polling_threads

LINK_INTERFACE_INDEX = 100  # kLinkInterfaceIndex in programs.bpf.cpp
CHECKER_COUNT = 3  # kCheckerCount in programs.bpf.cpp
CHECKER_INTERFACES = [f"lab-check{index}" for index in range(CHECKER_COUNT)]
REPLY_INTERFACES = ["lab-link", *CHECKER_INTERFACES]
SERVICES = ("192.0.2.1:443", "[2001:db8::1]:443")
IPV6_FRACTION = 0.1
MAX_DURATION_S = 600
START_TIMEOUT_S = 10
ADMIN_ENDPOINT = f"127.0.0.1:{DEFAULT_ADMIN_PORT}"
RELAY_INTERVAL_NS = 100_000

SYNPROXY_RULES = """
table inet bench {
  chain untrack {
    type filter hook prerouting priority raw
    tcp dport 443 tcp flags syn notrack
  }
  chain input {
    type filter hook input priority filter
    tcp dport 443 ct state invalid,untracked synproxy mss 1460 wscale 7 timestamp sack-perm
  }
}
"""


def make_plan(rates_pps: Mapping[str, float]) -> dict[str, object]:
    plan = make_flood_plan(SERVICES, MAX_DURATION_S, rates_pps, ipv6_fraction=IPV6_FRACTION,
                           source_prefixes=["240.0.0.0/5", "2001:db8:8000::/33"],
                           stack_mix={"windows": 55, "linux": 25, "apple": 12, "freebsd": 6, "mss_only": 2},
                           mss_mix=[[1460, 60], [1440, 15], [1400, 10], [1360, 10], [1240, 5]])
    return plan | {"seed": int.from_bytes(os.urandom(4), "little")}


class Testbed(harness.testbed.Testbed):
    def __init__(self, bin_directory: pathlib.Path, responder_cpu: int, reply_cpus: list[int],
                 generator_cpus: list[int], distributor: str = "distributor") -> None:
        """With "slow_distributor", the responder's core also runs the distributor, which spends 20 hashes on
        each returned frame. The filter's process then gets the distributor's core.
        """
        super().__init__()
        is_slowed = distributor == "slow_distributor"
        self._bin_directory = bin_directory
        self._generator_cpus = generator_cpus
        self._keyring_path = self.directory / "keyring.toml"
        run_command(bin_directory / "syntick", "keys", "init", "--keyring", self._keyring_path)
        self.generator = self.create_namespace()
        self._responder = self.create_namespace()
        self._responder.cpus = [reply_cpus[0] if is_slowed else responder_cpu]
        self._create_links(len(generator_cpus), distributor)
        self._configure_synproxy()
        self.filter_mac = self._responder.get_mac_address("lab-filter")
        # Deleting a link ends its polling threads at once.
        self.callback(self.generator.run_ip, *(f"link delete {name}" for name in REPLY_INTERFACES))
        [thread_id], _ = start_polling_threads(self._responder, "lab-filter")
        os.sched_setaffinity(thread_id, [responder_cpu])
        for name, cpu in list(zip(REPLY_INTERFACES, reply_cpus, strict=True))[is_slowed:]:
            [thread_id], self.is_busy_polling = start_polling_threads(self.generator, name)
            os.sched_setaffinity(thread_id, [cpu])

    @contextlib.contextmanager
    def run_flood(self, rates_pps: Mapping[str, float] | None = None) -> Iterator[FrameFlood]:
        """`rates_pps` is by flood kind. The default is more SYNs than any responder can take."""
        plan = make_plan(rates_pps or {"syn": 1e6 * len(self._generator_cpus)})
        with FrameFlood(self.generator, self._bin_directory / "syntick-lab", plan, "--interface", "lab-flood",
                        "--keyring", self._keyring_path, "--reply-interface", *CHECKER_INTERFACES,
                        "--gateway-mac", self.filter_mac, "--workers", len(self._generator_cpus),
                        "--cpu", *self._generator_cpus) as flood:
            flood.start_flood()
            yield flood

    @contextlib.contextmanager
    def run_baseline(self, program_name: str) -> Iterator[None]:
        self._attach_program(self._responder, "lab-filter", program_name)
        yield
        self._responder.run_ip("link set lab-filter xdpdrv off")

    @contextlib.contextmanager
    def run_filter(self, *arguments: object) -> Iterator[None]:
        """Run the filter's process; unless slowed, on the responder's core, beside the NAPI thread."""
        command = make_daemon_command(self._bin_directory / "syntick", "filter", "lab-filter",
                                      self._keyring_path, SERVICES, *arguments, admin_endpoint=ADMIN_ENDPOINT)
        # In this session's scheduling group, the filter would share its weight with the generator.
        process = self.launcher.start_process("filter", self._responder, *command, start_new_session=True,
                                              process_group=None)
        self.launcher.wait_until_ready(self._responder, ADMIN_ENDPOINT, START_TIMEOUT_S)
        yield
        self.launcher.stop_process(process)
        self._responder.run_ip("link set lab-filter xdpdrv off")

    def count_received_frames(self) -> int:
        """The frames that the responder has taken from its ring."""
        return self._responder.count_received_frames("lab-filter")

    def _attach_program(self, namespace: Namespace, interface: str, program_name: str) -> None:
        namespace.run_command("ip", "link", "set", interface, "xdpdrv", "object",
                              self._bin_directory / "bench-veth.bpf.o", "program", program_name)

    def _create_links(self, generator_count: int, distributor: str) -> None:
        add_veth(self.generator, "lab-flood", self.generator, "lab-relay", generator_count)
        add_veth(self.generator, "lab-link", self._responder, "lab-filter", left_index=LINK_INTERFACE_INDEX)
        for index, name in enumerate(CHECKER_INTERFACES):
            add_veth(self.generator, f"lab-reply{index}", self.generator, name,
                     left_index=LINK_INTERFACE_INDEX + 1 + index)
            self.generator.run_command("ethtool", "-K", name, "gro", "on")  # NAPI between floods
        prepare_filter_link(self.generator, "lab-link", self._responder, "lab-filter")
        self._responder.run_command("ethtool", "-K", "lab-filter", "gro", "on")  # NAPI without a program
        self._attach_program(self.generator, "lab-relay", "relay")
        self._attach_program(self.generator, "lab-link", distributor)
        # Frame by frame, the generator cores would contend for the lock of the responder's ring.
        defer_polling(self.generator, "lab-relay", RELAY_INTERVAL_NS)

    def _configure_synproxy(self) -> None:
        """Make synproxy answer whenever no XDP program is attached."""
        self._responder.add_addresses("lab-filter", "192.0.2.1/24", "2001:db8::1/64")
        link_mac = self.generator.get_mac_address("lab-link")
        for gateway in ("192.0.2.2", "2001:db8::2"):
            self._responder.run_ip(f"neighbour add {gateway} lladdr {link_mac} dev lab-filter")
            self._responder.run_ip(f"route add default via {gateway}")
        self._responder.run_command("nft", "--file", "-", standard_input=SYNPROXY_RULES)

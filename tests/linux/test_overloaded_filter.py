"""Whether the router keeps a filter whose receive ring overflows, on the shipped routing files."""

import json
import signal
import time

import pytest

from harness.frames import FrameFlood
from harness.plans import make_flood_plan
from harness.testbed import Testbed
from linux.fleet import Fleet
from linux.network import FLOOD_PREFIXES, GENERATOR_INTERFACE, NODE_INTERFACE, SERVICES, Network
from linux.placement import write_device_files
from support.known_issues import BrokenPromiseError, check_promise
from support.processes import SYNTICK_LAB
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

RING_SIZE = 256
POLL_INTERVAL_S = 0.05
CAPACITY = RING_SIZE / POLL_INTERVAL_S
FLOOD_DURATION_S = 6
SHIPPED_RECEIVE_INTERVAL = "rx interval 10 ms"


class FilterBed(Testbed):
    def start_fleet(self, tolerates_stalls):
        self.network = self.enter_context(Network(1))
        self.fleet = Fleet(self.network, self.launcher, self.directory, has_peers=False)
        self.fleet.start_daemons()
        self.router, self.host = self.fleet.router, self.network.filter.namespace
        if tolerates_stalls:  # of the filter's BIRD on a busy machine; the other direction stays as shipped
            text = self.router.configuration.read_text()
            self.router.configuration.write_text(text.replace(SHIPPED_RECEIVE_INTERVAL, "rx interval 100 ms"))
            self.router.reload_speaker()
        self.fleet.create_keyring()
        for node in self.fleet.nodes:
            node.wait_until_ready()
        self.router.wait_for_server_count(1)
        self.fleet.insert_filter()

    def get_bfd_timeout_s(self):
        """After which the router withdraws a silent filter."""
        rows = map(str.split, self.router.run_birdc("show bfd sessions").splitlines())
        return next((float(row[-1]) for row in rows if row[1:3] == ["filters", "Up"]), None)

    def count_forwarded_frames(self):
        """Return how many the router has sent to the filter, and to the server."""
        links = json.loads(self.network.router.run_command("ip", "-json", "-statistics", "link"))
        counts = {link["ifname"]: link["stats64"]["tx"] for link in links}
        return [counts[name]["packets"] + counts[name]["dropped"] for name in ("filters", "port1")]


@pytest.fixture
def bed(tmp_path):
    with FilterBed(tmp_path) as testbed:
        yield testbed


@pytest.mark.parametrize("ipv6_fraction", [0, 1], ids=["ipv4", "ipv6"])
def test_filter_at_ten_times_its_capacity_stays_in_the_path_and_answers(bed, ipv6_fraction):
    """Deferred polls limit the filter to one ring for each interval, on any machine."""
    bed.start_fleet(tolerates_stalls=True)
    # ARP and NDP then run through their cycle several times a second, instead of twice a minute.
    ends = ((bed.network.router, "filters"), (bed.host, NODE_INTERFACE))
    for namespace, interface in ends:
        for table in (f"net.{family}.neigh.{interface}" for family in ("ipv4", "ipv6")):
            for name, value in ("base_reachable_time_ms", 100), ("delay_first_probe_time", 0), (
                    "retrans_time_ms", 33):
                namespace.set_sysctl(f"{table}.{name}", value)
    monitors = [bed.launcher.start_process(f"{interface}-neighbours", namespace, "ip", "monitor", "neigh",
                                           "dev", interface) for namespace, interface in ends]
    write_device_files(bed.host, NODE_INTERFACE, {"gro_flush_timeout": round(POLL_INTERVAL_S * 1e9),
                                                  "napi_defer_hard_irqs": 1000})
    plan = make_flood_plan(SERVICES, 60, {"syn": 10 * CAPACITY}, ipv6_fraction=ipv6_fraction,
                           source_prefixes=FLOOD_PREFIXES)
    old_failure_count, old_counts = bed.router.count_bfd_failures(), bed.count_forwarded_frames()
    old_received_count = bed.host.count_received_frames(NODE_INTERFACE)
    with FrameFlood(bed.network.flood.namespace, SYNTICK_LAB, plan, "--interface", GENERATOR_INTERFACE,
                    "--gateway-mac", bed.network.router.get_mac_address("flood")) as flood:
        flood.start_flood()
        time.sleep(FLOOD_DURATION_S)
        received_count = bed.host.count_received_frames(NODE_INTERFACE) - old_received_count
        reply_count = flood.request_report()["replies"]["syn_ack"]
        filter_count, server_count = (new - old for new, old in zip(bed.count_forwarded_frames(), old_counts))
    print(f"{filter_count=} {received_count=} {reply_count=} {server_count=}")

    assert bed.router.count_bfd_failures() == old_failure_count
    assert server_count < 100  # BFD, BGP and ARP
    for _, interface in ends:
        log = bed.launcher.get_log_path(f"{interface}-neighbours").read_text()
        assert "PROBE" in log and "FAILED" not in log
    assert filter_count > 2 * received_count and reply_count > 0.9 * received_count
    assert all(monitor.poll() is None for monitor in monitors)


@pytest.mark.parametrize("overload_factor", [3, 10])
def test_watch_keeps_an_overloaded_filter(bed, overload_factor):
    """The ring has room only just after each poll, so probes are lost in bursts, and nothing counts them."""
    bed.start_fleet(tolerates_stalls=True)
    bed.fleet.start_watch()
    write_device_files(bed.host, NODE_INTERFACE, {"gro_flush_timeout": round(POLL_INTERVAL_S * 1e9),
                                                  "napi_defer_hard_irqs": 1000})
    plan = make_flood_plan(SERVICES, 60, {"syn": overload_factor * CAPACITY}, source_prefixes=FLOOD_PREFIXES)
    with FrameFlood(bed.network.flood.namespace, SYNTICK_LAB, plan, "--interface", GENERATOR_INTERFACE,
                    "--gateway-mac", bed.network.router.get_mac_address("flood")) as flood:
        flood.start_flood()
        wait_until(lambda: "probes_failing" in bed.launcher.get_log_path("watch").read_text(), "lost probes")
        time.sleep(2 * FLOOD_DURATION_S)
    assert bed.fleet.count_ejections() == 0, bed.launcher.get_log_path("watch").read_text()


def test_bgp_session_of_a_filter_needs_no_keepalive(bed):
    bed.start_fleet(tolerates_stalls=True)
    lines = bed.router.run_birdc('show protocols all "filter*"').splitlines()
    assert [line.split()[-1] for line in lines if "Hold timer" in line] == ["0.000/0"]


def test_filter_outlasts_a_gap_in_the_routers_bfd_but_leaves_when_it_receives_nothing(bed):
    bed.start_fleet(tolerates_stalls=True)
    old_failure_count = bed.router.count_bfd_failures()
    bed.network.router.set_link_loss("filters", True)
    time.sleep(0.5)
    bed.network.router.set_link_loss("filters", False)
    time.sleep(0.5)
    assert bed.router.count_bfd_failures() == old_failure_count
    bed.network.router.set_link_loss("filters", True)
    bed.router.wait_for_filter_route(is_expected=False)


def test_filter_stays_while_its_return_path_loses_four_of_five_bfd_packets(bed):
    bed.start_fleet(tolerates_stalls=True)
    old_failure_count = bed.router.count_bfd_failures()
    bed.network.router.run_command("nft", "--file", "-", standard_input="""table inet loss {
        chain input {
          type filter hook input priority 0
          iifname "filters" udp dport 3784 numgen inc mod 5 != 0 counter drop
        }
    }""")

    def count_drops():
        output = bed.network.router.run_command("nft", "list", "table", "inet", "loss")
        return int(output.partition("packets ")[2].split()[0])

    wait_until(lambda: count_drops() >= 12, "three runs of losses")
    assert bed.router.count_bfd_failures() == old_failure_count


def test_dead_filter_leaves_after_150_ms(bed):
    bed.start_fleet(tolerates_stalls=False)
    wait_until(lambda: bed.get_bfd_timeout_s() == 0.15, "the router's detection time of 150 ms")
    bed.router.wait_for_filter_route(is_expected=True)
    bed.fleet.filter.bird.send_signal(signal.SIGSTOP)
    try:
        bed.router.wait_for_filter_route(is_expected=False)
    finally:
        bed.fleet.filter.bird.send_signal(signal.SIGCONT)


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError,
                   reason="F7: BFD cannot tell a stall of the filter's BIRD from the death of its host")
def test_healthy_filter_outlasts_a_stall_of_its_bird(bed):
    bed.start_fleet(tolerates_stalls=False)
    wait_until(lambda: bed.get_bfd_timeout_s() == 0.15, "the router's detection time of 150 ms")
    old_failure_count = bed.router.count_bfd_failures()
    bed.fleet.filter.bird.send_signal(signal.SIGSTOP)
    time.sleep(2)
    bed.fleet.filter.bird.send_signal(signal.SIGCONT)
    bed.router.wait_for_filter_route(is_expected=True)
    check_promise(bed.router.count_bfd_failures() == old_failure_count, "the router withdrew the filter")


def test_filter_leaves_only_once_when_the_router_restarts_its_bgp_session(bed):
    """The router does so after each BFD timeout. The filter would reject a new BFD session."""
    def count_bgp_starts():
        return bed.launcher.get_log_path("router-bird").read_text().count(": BGP session established")

    bed.start_fleet(tolerates_stalls=True)
    bed.router.wait_for_sessions(2)
    old_count = count_bgp_starts()
    name = bed.router.run_birdc('show protocols "filter?"').splitlines()[-1].split()[0]
    bed.router.run_birdc(f"restart {name}")
    wait_until(lambda: count_bgp_starts() > old_count, "a new BGP session")
    bed.router.wait_for_sessions(2)
    bed.router.wait_for_filter_route(is_expected=True)
    assert count_bgp_starts() == old_count + 1

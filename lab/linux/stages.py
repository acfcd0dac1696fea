"""The stages of the demo. Each starts and ends with every server announced and the filter removed."""

import contextlib
import math
import signal
import time
from collections.abc import Callable, Iterator

from harness.host import get_binary
from harness.waiting import wait_until
from linux.attempts import measure_outage_ms
from linux.bans import check_ban
from linux.calibration import FULL_CONNECTION_RATE, calibrate_rates
from linux.checks import SETTLE_TIME_S, check_load, keep_sessions, restart_daemons, rotate_keys, start_daemons
from linux.fleet import ANNOUNCEMENT_TABLE, Server
from linux.negotiation import check_negotiation
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES
from linux.overload import run_starvation
from linux.testbed import Rates, Testbed

MAX_PROCESS_OUTAGE_MS = 100
MAX_HOST_OUTAGE_MS = 300
SERVER_DOWNTIME_S = 0.5
DRAIN_TIME_S = 8
BATCH_COUNT = 10  # of a rolling start
# Stock Linux keeps a request socket for some forged SYNs, and retransmits their SYN-ACKs.
STOCK_FLOOD_SHARE = 0.4
# One of 60 servers in a flood of 15 M SYN/s at the full connection rate.
SERVER_FLOOD_RATE = 250_000
SERVER_CONNECTION_RATE = 500


@contextlib.contextmanager
def _insert_filter(testbed: Testbed) -> Iterator[None]:
    testbed.fleet.insert_filter()
    yield
    testbed.fleet.remove_filter()


def _split_into_batches(servers: list[Server]) -> list[list[Server]]:
    size = math.ceil(len(servers) / BATCH_COUNT)
    return [servers[index:index + size] for index in range(0, len(servers), size)]


def start_fleet(testbed: Testbed) -> None:
    """every node starts without a keyring, on servers that are in the path already"""
    testbed.start_hosts()
    fleet, settings = testbed.fleet, testbed.settings
    wait_until(lambda: all(node.fetch_status() for node in fleet.nodes), "every daemon answers")
    for server in fleet.servers:
        server.host.namespace.run_ip(*(f"route replace blackhole {address} table {ANNOUNCEMENT_TABLE}"
                                       for address in SERVICE_ADDRESSES))
    fleet.router.wait_for_server_count(len(fleet.servers))
    ready_count = sum(node.fetch_status()["ready"] for node in fleet.nodes)
    with keep_sessions(testbed, "arrival of the keyring"):
        fleet.create_keyring()
        for node in fleet.nodes:
            node.wait_until_ready()
    fleet.start_watch()
    testbed.results.add_check("readiness", ready_count == 0,
                              f"{ready_count} nodes without the keyring, {len(fleet.nodes)} with it")
    if not settings.filtered_rates.flood_rate:
        calibrate_rates(testbed)


def run_curl(testbed: Testbed) -> None:
    """curl, and the options that the server's kernel reports"""
    with _insert_filter(testbed), testbed.start_flood(testbed.settings.filtered_rates.flood_rate):
        check_negotiation(testbed, is_filtered=True)
    with testbed.start_flood(testbed.settings.direct_rates.flood_rate, is_filtered=False):
        check_negotiation(testbed, is_filtered=False)


def run_connections(testbed: Testbed) -> None:
    """kernel sockets during the flood, and a ban on a client's SYNs"""
    with _insert_filter(testbed), testbed.apply_load(testbed.settings.filtered_rates) as load:
        check_ban(testbed)
    check_load(testbed, "with the filter", load, allows_refusals=True)


def run_faults(testbed: Testbed) -> None:
    """filter changes, crashes, pauses and link failures"""
    fleet, network = testbed.fleet, testbed.network
    limits: list[tuple[str, float, int, int]] = []

    def apply_event(name: str, action: Callable[[], object],
                    max_outage_ms: float = MAX_PROCESS_OUTAGE_MS) -> None:
        testbed.results.print_progress(name)
        start_ns = time.monotonic_ns()
        action()
        time.sleep(SETTLE_TIME_S)
        limits.append((name, max_outage_ms, start_ns, time.monotonic_ns()))

    def fail_link(name: str, set_failed: Callable[[bool], None]) -> None:
        def repair_link() -> None:
            set_failed(False)
            fleet.router.wait_for_filter_route(is_expected=True)

        old_count = fleet.router.count_bfd_failures()
        apply_event(f"loss of {name}", lambda: set_failed(True), MAX_HOST_OUTAGE_MS)
        testbed.checked_bfd_failure_count += min(1, fleet.router.count_bfd_failures() - old_count)
        apply_event(f"return of {name}", repair_link)

    def crash_server(server: Server) -> None:
        testbed.results.print_progress(f"SIGKILL and restart of syntick on {server.name}")
        testbed.launcher.kill_process(server.daemon)
        time.sleep(SERVER_DOWNTIME_S)
        start_daemons(server)
        time.sleep(SETTLE_TIME_S)

    rates = testbed.settings.direct_rates
    with (testbed.apply_load(rates, is_filtered=False) as load,
          keep_sessions(testbed, "all faults") as sessions):
        servers = [server for server in fleet.servers if server.name in sessions.transfer_server_names]
        apply_event("insertion", fleet.insert_filter)
        apply_event("SIGSTOP of the filter", lambda: fleet.filter.daemon.send_signal(signal.SIGSTOP))
        apply_event("SIGCONT of the filter", lambda: fleet.filter.daemon.send_signal(signal.SIGCONT))
        apply_event("SIGKILL of the filter", lambda: testbed.launcher.kill_process(fleet.filter.daemon))
        apply_event("restart of the filter", lambda: start_daemons(fleet.filter))
        fail_link("the filter's carrier", lambda is_failed: network.set_filter_carrier(not is_failed))
        fail_link("the filter's host", network.set_filter_link_loss)
        crash_server(servers[0])
        apply_event("removal", fleet.remove_filter)
        crash_server(servers[-1])
    for name, max_outage_ms, start_ns, end_ns in limits:
        outage_ms = measure_outage_ms(load.records, start_ns, end_ns)
        testbed.results.add_check(name, outage_ms <= max_outage_ms,
                                  f"outage of {outage_ms:.0f} ms (limit {max_outage_ms} ms)", is_speed=True)
    check_load(testbed, "all faults", load)


def run_maintenance(testbed: Testbed) -> None:
    """a rotation, and a rolling restart that replaces the BPF programs"""
    fleet, rates = testbed.fleet, testbed.settings.filtered_rates

    def get_program_ids() -> set[int]:
        link = fleet.filter.host.namespace.run_command("ip", "link", "show", NODE_INTERFACE)
        return {int(link.partition(" id ")[2].split()[0]),
                *(server.get_program_id() for server in fleet.servers)}

    with _insert_filter(testbed):
        with testbed.apply_load(rates) as load, keep_sessions(testbed, "rotation"):
            rotate_keys(testbed)
        check_load(testbed, "rotation", load)

        old_ids = get_program_ids()
        with (testbed.apply_load(rates, is_filtered=False) as load,
              keep_sessions(testbed, "rolling restart")):
            restart_daemons(testbed, fleet.filter)
            for batch in _split_into_batches(fleet.servers):
                restart_daemons(testbed, *batch)
        replaced_count = len(get_program_ids() - old_ids)
        testbed.results.add_check("rolling restart, programs", replaced_count == len(fleet.nodes),
                                  f"{replaced_count} of {len(fleet.nodes)} replaced")
        check_load(testbed, "rolling restart", load)


def run_rollout(testbed: Testbed) -> None:
    """detaching from loaded servers, and attaching to servers whose sessions predate syntick"""
    fleet = testbed.fleet
    rates = testbed.settings.direct_rates
    rates = Rates(STOCK_FLOOD_SHARE * rates.flood_rate, rates.connection_rate)
    for server in fleet.servers:  # without `peer`, which a rollback removes before `detach`
        server.write_config()
    restart_daemons(testbed, *fleet.servers)
    with testbed.apply_load(rates, is_filtered=False) as load, keep_sessions(testbed, "detach"):
        commands = [server.start_process("detach", get_binary("syntick"), "server", "detach", "--interface",
                                         NODE_INTERFACE, "--drain-time-s", DRAIN_TIME_S)
                    for server in fleet.servers]
        for process in commands + [server.daemon for server in fleet.servers]:
            testbed.launcher.wait_for_exit(process)
    check_load(testbed, "detach", load)

    for server in fleet.servers:
        server.set_peers(testbed.network.servers)
    with testbed.apply_load(rates, is_filtered=False) as load, keep_sessions(testbed, "attach"):
        for batch in _split_into_batches(fleet.servers):
            start_daemons(*batch)
    check_load(testbed, "attach", load)


def run_one_server(testbed: Testbed) -> None:
    """one server's share of the flood, without the filter"""
    fleet, settings = testbed.fleet, testbed.settings
    for server in fleet.servers[1:]:
        testbed.launcher.stop_process(server.bird)
    fleet.router.wait_for_server_count(1)
    fleet.servers[0].host.set_cpus(settings.placement.server_cpus)
    restart_daemons(testbed, fleet.servers[0])  # as if it had started with those CPUs
    connection_rate = settings.filtered_rates.connection_rate
    rates = Rates(SERVER_FLOOD_RATE * min(1, connection_rate / FULL_CONNECTION_RATE),
                  min(SERVER_CONNECTION_RATE, connection_rate))
    for kind in ("syn", "ack"):
        load = testbed.measure_load(settings.duration_s, rates, is_filtered=False, kind=kind)
        check_load(testbed, f"forged {kind.upper()}s", load, allows_refusals=True)


# "one-server" is last, because it leaves the other servers out of the path.
STAGES = {"curl": run_curl, "connections": run_connections, "faults": run_faults,
          "maintenance": run_maintenance, "rollout": run_rollout, "starvation": run_starvation,
          "one-server": run_one_server}

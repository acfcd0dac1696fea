"""The stages of the demo. Each starts and ends with every server announced and the filter removed."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator

from linux.attempts import measure_outage_ms
from linux.calibration import calibrate_rates, get_unlimited_rate
from linux.fleet import SERVICE_ROUTE, Node, Server
from linux.negotiation import check_negotiation
from linux.network import NODE_INTERFACE
from linux.processes import wait_until
from linux.sessions import COMPLETION_DELAY_S, Sessions
from linux.testbed import Load, Rates, Testbed
from runner.process import get_binary

MIN_SUCCESS_SHARE = 0.999
MAX_PROCESS_OUTAGE_MS = 100
MAX_HOST_OUTAGE_MS = 300
# Long enough for the handshakes that were in flight at an event to complete before the next.
SETTLE_TIME_S = 1.5 * COMPLETION_DELAY_S
SERVER_DOWNTIME_S = 0.5
DRAIN_TIME_S = 8
# Stock Linux keeps a request socket for some forged SYNs, and retransmits their SYN-ACKs.
STOCK_FLOOD_SHARE = 0.4
FULL_CONNECTION_RATE = 30_000
# One of 60 servers in a flood of 15 M SYN/s at the full connection rate.
SERVER_FLOOD_RATE = 250_000
SERVER_CONNECTION_RATE = 500


def _check_load(testbed: Testbed, name: str, load: Load, allows_refusals: bool = False) -> None:
    results, attempts = testbed.results, load.attempts
    results.add_check(f"{name}, load", load.is_generated(),
                      f"{load.flood}; {attempts.started_share:.1%} of the connections started on time",
                      is_speed=True, failure_verdict="invalid")
    results.add_check(f"{name}, connections", attempts.success_share >= MIN_SUCCESS_SHARE, attempts,
                      is_speed=True)
    # A timeout of connect() is a refusal. Every other failure breaks a promise at any speed.
    failures = {outcome: count for outcome, count in attempts.failures.items()
                if not (allows_refusals and outcome == "connect_timeout")}
    results.add_check(f"{name}, errors", not failures and not load.flood.wrong_count,
                      f"{sum(failures.values())} connections, {load.flood.wrong_count} replies to the flood")


@contextlib.contextmanager
def _keep_sessions(testbed: Testbed, name: str) -> Iterator[Sessions]:
    sessions = Sessions(testbed.network.workstation.namespace, testbed.settings.server_count)
    time.sleep(SETTLE_TIME_S)
    yield sessions
    time.sleep(SETTLE_TIME_S)
    summary = sessions.finish_sessions()
    testbed.results.add_check(f"{name}, sessions", not summary.errors, summary)


@contextlib.contextmanager
def _insert_filter(testbed: Testbed) -> Iterator[None]:
    testbed.fleet.insert_filter()
    yield
    testbed.fleet.remove_filter()


@contextlib.contextmanager
def _check_bfd(testbed: Testbed) -> Iterator[None]:
    old_count = testbed.fleet.router.count_bfd_failures()
    yield
    count = testbed.fleet.router.count_bfd_failures() - old_count
    testbed.results.add_check("BFD", count == 0, f"went down {count} times", is_speed=True)


def _restart_daemon(testbed: Testbed, node: Node) -> None:
    testbed.launcher.stop_process(node.daemon)
    node.start_daemon()
    node.wait_until_ready()


def start_fleet(testbed: Testbed) -> None:
    """every node starts without a keyring, and the servers are announced regardless"""
    testbed.start_hosts()
    fleet, settings = testbed.fleet, testbed.settings
    wait_until(lambda: all(node.fetch_status() for node in fleet.nodes), "every daemon answers")
    fleet.router.wait_for_group_size(len(fleet.servers))
    ready_count = sum(node.fetch_status()["ready"] for node in fleet.nodes)
    with _keep_sessions(testbed, "arrival of the keyring"):
        fleet.create_keyring()
        for node in fleet.nodes:
            node.wait_until_ready()
    testbed.results.add_check("readiness", ready_count == 0,
                              f"{ready_count} nodes without the keyring, {len(fleet.nodes)} with it")
    if not settings.filtered_rates.flood_rate:
        calibrate_rates(testbed)


def run_curl(testbed: Testbed) -> None:
    """curl, and the options that the server's kernel reports"""
    with _insert_filter(testbed), testbed.start_flood(testbed.settings.filtered_rates.flood_rate):
        check_negotiation(testbed, "with the filter")
    with testbed.start_flood(testbed.settings.direct_rates.flood_rate):
        check_negotiation(testbed, "without the filter")


def run_connections(testbed: Testbed) -> None:
    """kernel sockets during the flood"""
    with _insert_filter(testbed), _check_bfd(testbed):
        load = testbed.measure_load(testbed.settings.duration_s, testbed.settings.filtered_rates)
    _check_load(testbed, "with the filter", load, allows_refusals=True)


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

    def start_filter() -> None:
        fleet.filter.start_daemon()
        fleet.filter.wait_until_ready()

    def repair_link(action: Callable[[], None]) -> None:
        action()
        fleet.router.wait_for_filter_route(is_expected=True)

    def crash_server(server: Server) -> None:
        testbed.results.print_progress(f"SIGKILL and restart of syntick on {server.name}")
        testbed.launcher.kill_process(server.daemon)
        time.sleep(SERVER_DOWNTIME_S)
        server.start_daemon()
        server.wait_until_ready()
        time.sleep(SETTLE_TIME_S)

    rates = testbed.settings.direct_rates
    with testbed.apply_load(rates) as load, _keep_sessions(testbed, "all faults") as sessions:
        servers = [server for server in fleet.servers if server.name in sessions.transfer_server_names]
        apply_event("insertion", fleet.insert_filter)
        apply_event("SIGSTOP of the filter", lambda: fleet.filter.daemon.send_signal(signal.SIGSTOP))
        apply_event("SIGCONT of the filter", lambda: fleet.filter.daemon.send_signal(signal.SIGCONT))
        apply_event("SIGKILL of the filter", lambda: testbed.launcher.kill_process(fleet.filter.daemon))
        apply_event("restart of the filter", start_filter)
        apply_event("loss of the filter's carrier", lambda: network.set_filter_carrier(False),
                    MAX_HOST_OUTAGE_MS)
        apply_event("return of the carrier", lambda: repair_link(lambda: network.set_filter_carrier(True)))
        apply_event("silent loss of the filter's host", lambda: network.set_filter_link_loss(True),
                    MAX_HOST_OUTAGE_MS)
        apply_event("return of the host", lambda: repair_link(lambda: network.set_filter_link_loss(False)))
        crash_server(servers[0])
        apply_event("removal", fleet.remove_filter)
        crash_server(servers[-1])
    for name, max_outage_ms, start_ns, end_ns in limits:
        outage_ms = measure_outage_ms(load.records, start_ns, end_ns)
        testbed.results.add_check(name, outage_ms <= max_outage_ms,
                                  f"outage of {outage_ms:.0f} ms (limit {max_outage_ms} ms)", is_speed=True)
    _check_load(testbed, "all faults", load)


def run_maintenance(testbed: Testbed) -> None:
    """a rotation, and a rolling restart that replaces the BPF programs"""
    fleet, rates = testbed.fleet, testbed.settings.filtered_rates

    def get_program_ids() -> set[str]:
        outputs = [server.host.namespace.run_command("tc", "filter", "show", "dev", NODE_INTERFACE, "ingress")
                   for server in fleet.servers]
        outputs.append(fleet.filter.host.namespace.run_command("ip", "link", "show", NODE_INTERFACE))
        return {output.partition(" id ")[2].split()[0] for output in outputs}

    def get_generations() -> set[int]:
        return {node.fetch_status()["keyring"]["generation"] for node in fleet.nodes}

    with _insert_filter(testbed):
        old_generations = get_generations()
        with testbed.apply_load(rates) as load, _keep_sessions(testbed, "rotation"):
            fleet.run_syntick("keys", "rotate")
        generations = get_generations()
        testbed.results.add_check("rotation, keyring",
                                  min(generations) == max(generations) > max(old_generations),
                                  f"generation {old_generations} became {generations}")
        _check_load(testbed, "rotation", load)

        old_ids = get_program_ids()
        with testbed.apply_load(rates) as load, _keep_sessions(testbed, "rolling restart"):
            for node in fleet.nodes:
                _restart_daemon(testbed, node)
        replaced_count = len(get_program_ids() - old_ids)
        testbed.results.add_check("rolling restart, programs", replaced_count == len(fleet.nodes),
                                  f"{replaced_count} of {len(fleet.nodes)} replaced")
        _check_load(testbed, "rolling restart", load)


def run_rollout(testbed: Testbed) -> None:
    """detaching from loaded servers, and attaching to servers whose sessions predate syntick"""
    fleet = testbed.fleet
    rates = testbed.settings.direct_rates
    rates = Rates(STOCK_FLOOD_SHARE * rates.flood_rate, rates.connection_rate)
    # Stock Linux answers part of the flood, with its own cookies.
    with testbed.apply_load(rates, validates_cookies=False) as load, _keep_sessions(testbed, "detach"):
        commands = [server.start_process("detach", get_binary("syntick"), "server", "detach", "--interface",
                                         NODE_INTERFACE, "--drain-time-s", DRAIN_TIME_S)
                    for server in fleet.servers]
        for process in commands + [server.daemon for server in fleet.servers]:
            testbed.launcher.wait_for_exit(process)
    _check_load(testbed, "detach", load)

    with testbed.apply_load(rates, validates_cookies=False) as load, _keep_sessions(testbed, "attach"):
        for server in fleet.servers:
            server.start_daemon()
            server.wait_until_ready()
    _check_load(testbed, "attach", load)
    # Linux would retransmit SYN-ACKs to forged sources for another minute, into the next stage's flood.
    for server in fleet.servers:
        server.host.namespace.set_sysctl("net.ipv4.tcp_synack_retries", 0)


def run_overload(testbed: Testbed) -> None:
    """BFD on a saturated filter"""
    fleet, placement = testbed.fleet, testbed.settings.placement
    arguments, namespace = fleet.filter.arguments, fleet.filter.host.namespace
    fleet.filter.arguments = ("--workers", 1)  # the flood cannot saturate all of the usual workers
    if len(placement.router_cpus) == 1:
        namespace.cpus = placement.router_cpus  # one sender does not outrun a worker that has a faster CPU
    _restart_daemon(testbed, fleet.filter)
    with _insert_filter(testbed), _check_bfd(testbed), testbed.start_flood(get_unlimited_rate(testbed)):
        time.sleep(testbed.settings.duration_s)
    packets = fleet.filter.fetch_status()["counters"]["packets"]
    shed_share = packets["shed"] / (packets["shed"] + packets["syn_answered"])
    testbed.results.add_check("saturation", shed_share > 0, f"one worker shed {shed_share:.1%} of the SYNs",
                              is_speed=True, failure_verdict="invalid")
    fleet.filter.arguments, namespace.cpus = arguments, placement.filter_cpus
    _restart_daemon(testbed, fleet.filter)


def run_one_server(testbed: Testbed) -> None:
    """one server's share of the flood, without the filter"""
    fleet, settings = testbed.fleet, testbed.settings
    for server in fleet.servers[1:]:
        server.host.namespace.run_command(SERVICE_ROUTE, "withdraw", "--force")
    fleet.router.wait_for_group_size(1)
    fleet.servers[0].host.set_cpus(settings.placement.server_cpus)
    _restart_daemon(testbed, fleet.servers[0])  # its default number of workers depends on its CPUs
    connection_rate = settings.filtered_rates.connection_rate
    rates = Rates(SERVER_FLOOD_RATE * min(1, connection_rate / FULL_CONNECTION_RATE),
                  min(SERVER_CONNECTION_RATE, connection_rate))
    for kind in ("syn", "ack"):
        load = testbed.measure_load(settings.duration_s, rates, kind)
        _check_load(testbed, f"forged {kind.upper()}s", load, allows_refusals=True)


# "one-server" is last, because a server that rejoins a resilient group gets only idle buckets.
STAGES = {"curl": run_curl, "connections": run_connections, "faults": run_faults,
          "maintenance": run_maintenance, "rollout": run_rollout, "overload": run_overload,
          "one-server": run_one_server}

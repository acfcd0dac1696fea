"""The checks and steps that the stages share."""

import contextlib
import dataclasses
import time
from collections.abc import Iterator

from harness.host import MAX_STOLEN_SHARE, read_stolen_seconds
from linux.fleet import Node
from linux.sessions import COMPLETION_DELAY_S, Sessions
from linux.testbed import Load, Testbed

MIN_SUCCESS_SHARE = 0.999
# Long enough for the handshakes that were in flight at an event to complete before the next.
SETTLE_TIME_S = 1.5 * COMPLETION_DELAY_S


@contextlib.contextmanager
def check_stage(testbed: Testbed) -> Iterator[None]:
    """BFD and `watch` must leave the filter in the path, and the hypervisor must supply the CPUs."""
    cpus = {cpu for role_cpus in dataclasses.astuple(testbed.settings.placement) for cpu in role_cpus}
    start_time, old_stolen_s = time.monotonic(), read_stolen_seconds(cpus)
    yield
    count = testbed.fleet.router.count_bfd_failures() - testbed.checked_bfd_failure_count
    testbed.checked_bfd_failure_count += count
    testbed.results.add_check("BFD", count == 0, f"went down {count} times by itself", is_speed=True)
    has_stalled = count > 0  # BFD expires long before `watch` would take a stall for a fault
    count = testbed.fleet.count_ejections() - testbed.checked_ejection_count
    testbed.checked_ejection_count += count
    testbed.results.add_check("watch", count == 0, f"ejected the filter {count} times", is_speed=has_stalled)
    share = (read_stolen_seconds(cpus) - old_stolen_s) / (time.monotonic() - start_time)
    testbed.results.add_check("CPUs", share <= MAX_STOLEN_SHARE, f"{share:.1%} of their time was stolen",
                              is_speed=True, failure_verdict="invalid")


def check_load(testbed: Testbed, name: str, load: Load, allows_refusals: bool = False) -> None:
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
                      f"{failures or 0} connections, {load.flood.wrong_count} replies to the flood")


@contextlib.contextmanager
def keep_sessions(testbed: Testbed, name: str) -> Iterator[Sessions]:
    sessions = Sessions(testbed.network.workstation.namespace, testbed.settings.server_count)
    time.sleep(SETTLE_TIME_S)
    yield sessions
    time.sleep(SETTLE_TIME_S)
    summary = sessions.finish_sessions()
    testbed.results.add_check(f"{name}, sessions", not summary.errors, summary)


def start_daemons(*nodes: Node) -> None:
    for node in nodes:
        node.start_daemon()
    for node in nodes:
        node.wait_until_ready()


def restart_daemons(testbed: Testbed, *nodes: Node) -> None:
    for node in nodes:
        testbed.launcher.stop_process(node.daemon)
    start_daemons(*nodes)


def rotate_keys(testbed: Testbed, *options: object) -> None:
    def get_generations() -> set[int]:
        return {node.fetch_status()["keyring"]["generation"] for node in testbed.fleet.nodes}

    old_generations = get_generations()
    testbed.fleet.run_syntick("keys", "rotate", *options)
    generations = get_generations()
    testbed.results.add_check("rotation, keyring",
                              min(generations) == max(generations) > max(old_generations),
                              f"generation {old_generations} became {generations}")

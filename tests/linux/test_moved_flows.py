"""Whether the example router sends a session's packets, or its ICMP errors, to another server."""

import json
import runpy
import socket
import time

import pytest
from scapy.layers.inet import ICMP, IP, TCP

from harness.waiting import wait_until
from linux.fleet import SERVICE_ROUTE
from linux.network import SERVICE_ADDRESSES, SERVICE_PORT, WORKSTATION_ADDRESSES
from linux.router import EXAMPLE_DIRECTORY, SYNC_SERVER_GROUPS
from support.echo_fleet import flap_carrier, get_bucket_gateways
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.routed_host import get_network_statistics
from test_routing_recovery import directory, fleet, insert_filter, launcher, network

__all__ = ["directory", "fleet", "launcher", "network"]  # fixtures

pytestmark = [pytest.mark.root, pytest.mark.slow]

SESSION_COUNT = 100
PREVIOUS_IDLE_TIMER_S = 120
SEED_SYSCTL = "net.ipv4.fib_multipath_hash_seed"


def check_no_reset(fleet):
    try:
        fleet.check_sessions()
    except ConnectionResetError as error:
        raise BrokenPromiseError("a session was reset") from error


@parametrize_trigger("is_rebalanced", BrokenPromiseError, "R2: a router cannot move only new flows")
def test_sessions_survive_a_rebalance(network, fleet, is_rebalanced):
    network.servers[0].namespace.run_command(SERVICE_ROUTE, "withdraw")
    fleet.router.wait_for_group_size(2)
    fleet.open_sessions(SESSION_COUNT)
    fleet.use_every_bucket()
    network.servers[0].namespace.run_command(SERVICE_ROUTE, "announce")
    fleet.router.wait_for_group_size(3)
    if is_rebalanced:
        network.router.run_command(SYNC_SERVER_GROUPS, fleet.router.control_socket, "--rebalance")
    check_no_reset(fleet)


def test_silent_sessions_survive_the_return_of_a_server(network, fleet):
    network.servers[0].namespace.run_command(SERVICE_ROUTE, "withdraw")
    fleet.router.wait_for_group_size(2)
    fleet.open_sessions(SESSION_COUNT)
    time.sleep(PREVIOUS_IDLE_TIMER_S + 1)
    network.servers[0].namespace.run_command(SERVICE_ROUTE, "announce")
    fleet.router.wait_for_group_size(3)
    check_no_reset(fleet)


def test_silent_sessions_survive_a_join_of_a_restored_group_behind_a_filter(network, launcher, fleet,
                                                                            keyring_path):
    """No bucket has had a packet since its restoration, and a lookup of the service finds the filter."""
    network.servers[0].namespace.run_command(SERVICE_ROUTE, "withdraw")
    fleet.router.wait_for_group_size(2)
    fleet.open_sessions(SESSION_COUNT)
    insert_filter(network, launcher, keyring_path)
    flap_carrier(network, fleet.router)
    fleet.router.wait_for_group_size(2)
    network.servers[0].namespace.run_command(SERVICE_ROUTE, "announce")
    fleet.router.wait_for_group_size(3)
    check_no_reset(fleet)


def test_an_upgrade_replaces_the_idle_timer_and_moves_no_bucket(network, launcher, fleet):
    def read_idle_timers():
        groups = json.loads(network.router.run_command("ip", "-json", "nexthop", "show", "groups"))
        return {group["resilient_args"]["idle_timer"] for group in groups}

    launcher.kill_process(fleet.router.group_synchronizer)
    script = runpy.run_path(str(SYNC_SERVER_GROUPS))
    script["replace_group"].__globals__["IDLE_TIMER_S"] = PREVIOUS_IDLE_TIMER_S
    with network.router.enter():
        for group_id, members in script["read_nexthops"]()[2].items():
            script["replace_group"](group_id, members)
    assert read_idle_timers() == {PREVIOUS_IDLE_TIMER_S}
    gateways = get_bucket_gateways(fleet.router)
    fleet.router.start_group_synchronizer()
    wait_until(lambda: min(read_idle_timers()) >= 49 * 86400, "a timer of 49 days")
    assert get_bucket_gateways(fleet.router) == gateways


@parametrize_trigger("had_default_policy", BrokenPromiseError, "R2: `configure-router` changes the hash")
def test_sessions_survive_the_rollout_on_the_router(network, launcher, fleet, had_default_policy):
    launcher.kill_process(fleet.router.group_synchronizer)  # it would restore the policy
    network.router.set_sysctl("net.ipv4.fib_multipath_hash_policy", 0 if had_default_policy else 3)
    fleet.open_sessions(SESSION_COUNT)
    fleet.router.configure_host()
    check_no_reset(fleet)


def reset_hash_settings(network, seed=0):
    """As a boot does."""
    for name, value in [(SEED_SYSCTL, seed), ("net.ipv4.nexthop_compat_mode", 1),
                        ("net.ipv4.fib_multipath_hash_policy", 0), ("net.ipv6.fib_multipath_hash_policy", 0)]:
        network.router.set_sysctl(name, value)


def read_seed(network):
    return int(network.router.run_command("sysctl", "--values", SEED_SYSCTL))


@parametrize_trigger("had_random_seed", BrokenPromiseError, "R6: Linux does not reveal its own seed")
def test_sessions_survive_a_reboot_of_the_router(network, launcher, fleet, directory, had_random_seed):
    router = fleet.router
    if had_random_seed:  # as the previous release left it
        network.router.set_sysctl(SEED_SYSCTL, 0)
    fleet.open_sessions(SESSION_COUNT)
    wait_until(lambda: (path := directory / "buckets.json").exists() and path.read_text().count("servers")
               == len(get_bucket_gateways(router)), "the state is saved")
    launcher.kill_process(router.group_synchronizer)
    launcher.stop_process(router.bird)
    network.router.run_ip("nexthop flush")
    reset_hash_settings(network)
    router.start_daemons()
    if read_seed(network) == 0:  # Linux's own seed would differ after a real boot
        network.router.set_sysctl(SEED_SYSCTL, 1)
    router.wait_for_group_size(len(fleet.servers))
    check_no_reset(fleet)


def test_configure_router_keeps_a_seed_that_is_set_or_in_use(network):
    reset_hash_settings(network, seed=7)
    network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
    assert read_seed(network) == 7
    network.router.set_sysctl(SEED_SYSCTL, 0)  # as the previous release left it
    network.router.run_command(EXAMPLE_DIRECTORY / "configure-router")
    assert read_seed(network) == 0


@parametrize_trigger("uses_packet_hash", BrokenPromiseError, "R7: only `filter-route` checks the hash")
def test_sessions_survive_an_insertion_with_any_hash_policy(network, launcher, fleet, keyring_path,
                                                            uses_packet_hash):
    insert_filter(network, launcher, keyring_path)
    routes = [f"{address} via {gateway} table 100"
              for address, gateway in zip(SERVICE_ADDRESSES, network.filter.addresses)]
    network.router.run_ip(*(f"route delete {route}" for route in routes))
    launcher.kill_process(fleet.router.group_synchronizer)  # it would restore the policy
    network.router.set_sysctl("net.ipv4.fib_multipath_hash_policy", 1 if uses_packet_hash else 3)
    fleet.open_sessions(SESSION_COUNT)
    network.router.run_ip(*(f"route add {route}" for route in routes))
    check_no_reset(fleet)


@parametrize_trigger("exceeds_rate_limit", BrokenPromiseError,
                     "R8: the router broadcasts 1,000 errors a second")
def test_packet_too_big_reaches_every_server(network, fleet, exceeds_rate_limit):
    client, service = WORKSTATION_ADDRESSES[0], SERVICE_ADDRESSES[0]
    error = bytes(IP(src=client, dst=service) / ICMP(type=3, code=4, nexthopmtu=1280) /
                  IP(src=service, dst=client) / TCP(sport=SERVICE_PORT))
    error_count = 2000 if exceeds_rate_limit else 100
    fleet.open_sessions(SESSION_COUNT)  # resolves the neighbours
    with network.workstation.namespace.create_socket(socket.AF_INET, socket.SOCK_RAW,
                                                     socket.IPPROTO_RAW) as sender:
        for _ in range(error_count):
            sender.sendto(error, (service, 0))
    fleet.check_sessions()
    counts = [get_network_statistics(server.namespace)["IcmpInDestUnreachs"] for server in network.servers]
    check_promise(min(counts) >= error_count, f"the servers received {counts} of {error_count} errors")

"""packaging/examples/routing when a server fails or the router's BIRD restarts."""

import json
import time

import pytest

from linux.fleet import SERVICE_ROUTE, Fleet
from linux.network import Network
from linux.processes import Launcher, wait_until

pytestmark = pytest.mark.root

SERVER_COUNT = 3


@pytest.fixture
def lab(tmp_path, tmp_path_factory):
    directory = tmp_path_factory.mktemp("fleet")  # the path of a Unix socket must be short
    with Network(SERVER_COUNT) as network, Launcher(tmp_path) as launcher:
        fleet = Fleet(network, launcher, directory, filter_arguments=())
        fleet.create_keyring()
        fleet.wait_for_group_size(SERVER_COUNT)
        yield network, launcher, fleet


def get_bucket_gateways(router):
    gateways = {nexthop["id"]: nexthop.get("gateway")
                for nexthop in json.loads(router.run_command("ip", "-json", "nexthop", "show"))}
    buckets = json.loads(router.run_command("ip", "-json", "nexthop", "bucket", "show"))
    return [gateways[entry["bucket"]["nhid"]] for entry in buckets]


def test_a_dead_server_is_withdrawn_late_and_only_its_buckets_move(lab):
    network, launcher, fleet = lab
    server = fleet.servers[1]
    old_gateways = get_bucket_gateways(network.router)
    assert len(set(old_gateways)) == 2 * SERVER_COUNT

    kill_time = time.monotonic()
    launcher.kill_process(server.daemon)
    fleet.wait_for_group_size(SERVER_COUNT - 1)
    assert time.monotonic() - kill_time > 10
    new_gateways = get_bucket_gateways(network.router)
    assert {old for old, new in zip(old_gateways, new_gateways) if old != new} == set(server.host.addresses)

    server.start_daemon()
    fleet.wait_for_group_size(SERVER_COUNT)


def test_a_restart_of_the_routers_bird_moves_no_bucket(lab):
    network, launcher, fleet = lab
    old_gateways = get_bucket_gateways(network.router)
    # The server that announces last would otherwise lose its buckets.
    late_server = fleet.servers[0].host.namespace
    launcher.stop_process(fleet.router_bird)
    launcher.wait_for_exit(fleet.group_synchronizer, expected_status=1)
    late_server.run_command(SERVICE_ROUTE, "withdraw")
    fleet.start_router_daemons()
    wait_until(lambda: fleet.count_bgp_sessions() == len(fleet.nodes), "every BGP session is up")
    time.sleep(2)  # several polls of sync-server-groups
    assert get_bucket_gateways(network.router) == old_gateways


def test_announce_and_withdraw_are_safe_to_repeat(lab):
    _, _, fleet = lab
    for action in ("withdraw", "announce", "announce", "withdraw", "withdraw"):
        fleet.filter.host.namespace.run_command(SERVICE_ROUTE, action)
        fleet.wait_for_filter_route(is_expected=action == "announce")

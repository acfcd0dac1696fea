"""On any host the server either serves cookie clients, or is unready and leaves the handshakes to Linux."""

import contextlib
import json
import os
import random
import socket
import time

import pytest

from support import host_features
from support.daemons import write_config
from support.foreign_programs import TCX_DROP, attach_marking_program, attach_tcx_program, list_tcx_programs
from support.host_features import OBSTACLES, SKIP_STATIC_CHECKS, SUPPORTED_FEATURES, add_chain
from support.kernel_host import INTERFACE, SELF_TEST_ADDRESSES, SERVICE_PORT, SERVICES, check_echo
from support.linux_clients import run_clients
from support.processes import run_syntick
from support.routed_host import (ALWAYS, AUTO, CLIENT_ADDRESSES, CONTAINER_SUBNET, FILTER, FLOODED_BACKLOG,
                                 HOST_CHECK_TIMEOUT_S, SERVICE_ADDRESSES, STOCK, get_subnet_addresses,
                                 load_ruleset)
from support.waiting import wait_until

pytestmark = pytest.mark.root
under_flood_or_filter = pytest.mark.parametrize("mode", [STOCK, AUTO, FILTER])
with_own_cookies = pytest.mark.parametrize("mode", [ALWAYS])

SEED_COUNT = int(os.environ.get("SYNTICK_HOST_SEED_COUNT", 12))
QUICK_SEED_COUNT = 2
# An ingress shaper is no obstacle on Linux 6.12.
GUEST_OBSTACLES = [host_features.open_packet_sockets, host_features.publish_container_port]
# Stock Linux serves nobody with both features of a pair.
CONFLICTS = [{host_features.move_addresses_to_macvlan, host_features.enable_strict_reverse_path_filter}]


def wait_for_problem(testbed, text=""):
    """Each service must get the problem within the promised time."""
    wait_for_state(testbed, lambda problems: all(service in problems for service in SERVICES)
                   and problems.count(text) >= len(SERVICES))


def wait_for_state(testbed, is_expected=lambda problems: not problems):
    deadline = time.monotonic() + HOST_CHECK_TIMEOUT_S
    while not is_expected(problems := testbed.get_problems()):
        assert time.monotonic() < deadline, f"the problems are {problems!r}"
        time.sleep(0.05)


def check_host(testbed, tmp_path, expected_code):
    path = tmp_path / "server.toml"
    write_config(path, interface=INTERFACE, service=SERVICES, keyring=str(testbed.keyring_path))
    output = run_syntick("check", "--host", "--json", path, expected_code=expected_code).stdout
    return json.loads(output)["host"]


@under_flood_or_filter
@pytest.mark.parametrize("add_feature", SUPPORTED_FEATURES)
def test_supported_host_serves_cookie_clients(testbed, add_feature):
    add_feature(testbed)
    if add_feature is not host_features.redirect_port:
        testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    with testbed.use_cookies():
        cookie_flags = run_clients(testbed.request_echo)
    assert any(cookie_flags) == (testbed.mode != "stock")
    assert testbed.node is None or testbed.node.is_ready()


@pytest.mark.parametrize("mode", [STOCK, ALWAYS])
@pytest.mark.parametrize("add_obstacle", [
    pytest.param(obstacle, marks=[pytest.mark.guest] * (obstacle in GUEST_OBSTACLES))
    for obstacle in OBSTACLES])
@pytest.mark.exclusive
def test_server_that_starts_behind_an_obstacle_never_issues_a_cookie(testbed, tmp_path, add_obstacle):
    testbed.start_application(backlog=FLOODED_BACKLOG)
    add_obstacle(testbed)
    with testbed.run_flood(rate=200):
        if testbed.mode != "stock":
            for service in check_host(testbed, tmp_path, 1)["services"]:
                assert OBSTACLES[add_obstacle] in service["problems"][0]
            testbed.node = testbed.start_server(wait_for_ready=False, environment=SKIP_STATIC_CHECKS)
            wait_for_problem(testbed, OBSTACLES[add_obstacle])
        assert not any(run_clients(testbed.request_echo))
    assert testbed.node is None or testbed.node.get_counters()["packets"]["syn_answered"] == 0


@pytest.mark.parametrize("mode", [AUTO, FILTER])
@pytest.mark.parametrize("add_obstacle", OBSTACLES)
@pytest.mark.exclusive
def test_self_test_alone_follows_an_obstacle(testbed, add_obstacle):
    testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick(environment=SKIP_STATIC_CHECKS)
    with testbed.use_cookies():
        remove_obstacle = add_obstacle(testbed)
        wait_for_problem(testbed, OBSTACLES[add_obstacle])
        if testbed.mode == "auto":
            assert not any(run_clients(testbed.request_echo))
        remove_obstacle()
        wait_for_state(testbed)
        assert any(run_clients(testbed.request_echo))


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=[pytest.mark.slow] * (seed >= QUICK_SEED_COUNT))
                                  for seed in range(SEED_COUNT)])
@pytest.mark.exclusive
def test_random_host_serves_cookies_or_is_unready(create_routed_host, seed):
    generator = random.Random(seed)
    while True:
        obstacles = generator.sample([*OBSTACLES, host_features.open_unbound_packet_sockets], seed % 2)
        features = obstacles + generator.sample(SUPPORTED_FEATURES, generator.randint(2, 6))
        if not any(pair <= set(features) for pair in CONFLICTS):
            break
    generator.shuffle(features)
    early_count = generator.randint(0, len(features))
    mode = generator.choice(["auto", "always", "filter"])
    print(mode, early_count, [feature.__name__ for feature in features])

    for testbed in map(create_routed_host, ("stock", mode)):
        testbed.start_application(backlog=FLOODED_BACKLOG)
        for add_feature in features[:early_count]:
            add_feature(testbed)
        if testbed.mode != "stock":
            testbed.node = testbed.start_server(wait_for_ready=False, environment=SKIP_STATIC_CHECKS)
        for add_feature in features[early_count:]:
            add_feature(testbed)
        if testbed.node:
            time.sleep(HOST_CHECK_TIMEOUT_S)
            assert obstacles or testbed.get_problems() == ""
        print(testbed.mode, testbed.node and testbed.get_problems())
        is_ready = testbed.node is not None and testbed.node.is_ready()
        if is_ready and mode == "filter":  # the promise of readiness
            testbed.start_filter()
            testbed.insert_filter()
        with testbed.use_cookies():
            cookie_flags = run_clients(testbed.request_echo)
        assert any(cookie_flags) == is_ready


@with_own_cookies
@pytest.mark.parametrize("change_host", [
    host_features.add_masquerading, host_features.open_packet_sockets, host_features.ban_self_test_addresses,
    host_features.reset_self_test_addresses])
@pytest.mark.exclusive
def test_self_test_is_invisible(testbed, tmp_path, change_host):
    change_host(testbed)
    add_chain(testbed, "limits", "input", "iif lo accept; meta l4proto tcp ct state != established counter; "
                                          "tcp flags syn counter")
    link = testbed.open_link()
    application = testbed.start_application()
    testbed.node = testbed.start_server(wait_for_ready=False)
    wait_until(testbed.is_attached, "the program")
    load_ruleset(testbed.gateway, "table inet leaks { chain rules { type filter hook prerouting priority 0; "
                                  "ip daddr %s counter; ip6 daddr %s counter; }; }" % SELF_TEST_ADDRESSES)
    is_refused = change_host in (host_features.ban_self_test_addresses,
                                 host_features.reset_self_test_addresses)
    check_host(testbed, tmp_path, int(change_host in OBSTACLES or is_refused))
    assert link.receive_packet(timeout_s=1.5) is None
    for namespace in (testbed.server, testbed.gateway):
        assert namespace.run_command("nft", "list", "ruleset").count("counter packets 0 ") == 2
    assert application.peers == []
    counters = testbed.node.get_counters()
    assert counters["connections_accepted"] == 0 and not any(counters["steering"].values())
    assert len(list_tcx_programs(testbed.server, INTERFACE)) == 1


@pytest.mark.parametrize("mode", [AUTO, FILTER])
def test_banned_clients_leave_the_server_ready(testbed):
    def send_request(service, _):
        with contextlib.suppress(OSError):
            testbed.connect(service, timeout_s=0.5).send(b"request")

    add_chain(testbed, "bans", "input", "ip saddr %s reject; ip6 saddr %s drop" % CLIENT_ADDRESSES)
    application = testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    with testbed.use_cookies():
        run_clients(send_request, 110)
        time.sleep(HOST_CHECK_TIMEOUT_S)
    steering = testbed.node.get_counters()["steering"]
    assert steering["firewall_rejected"] + steering["firewall_dropped"] >= 200
    assert testbed.get_problems() == "" and application.peers == []


@with_own_cookies
def test_lost_self_tests_leave_the_server_ready(testbed):
    """As when a flood keeps the CPU's backlog full."""
    testbed.start_application()
    testbed.start_syntick()
    device = f"syntick{socket.if_nametoindex(INTERFACE)}"
    attach_marking_program(testbed.server, device, 0, TCX_DROP, is_first=True)
    time.sleep(HOST_CHECK_TIMEOUT_S)
    assert testbed.get_problems() == ""
    assert all(run_clients(testbed.request_echo))


@with_own_cookies
def test_lost_conntrack_segments_leave_the_server_ready_unless_all_are_lost(testbed):
    def lose_segments(condition):
        add_chain(testbed, "losses", "prerouting", f"meta l4proto tcp meta pkttype != host {condition} drop",
                  -300)

    host_features.add_masquerading(testbed)
    testbed.start_application()
    testbed.start_syntick()
    lose_segments("numgen random mod 4 0")
    for _ in range(20):
        time.sleep(0.1)
        assert testbed.get_problems() == ""
    lose_segments("")
    wait_until(lambda: testbed.get_problems().count("conntrack missed") == len(SERVICES), "the problems")
    assert not any(run_clients(testbed.request_echo))


def add_ingress_filters(testbed, ipv4_match, ipv6_match, action):
    testbed.server.run_command("tc", "-batch", "-", standard_input=(
        f"qdisc add dev {INTERFACE} ingress\n"
        f"filter add dev {INTERFACE} ingress protocol ip u32 {ipv4_match} action {action}\n"
        f"filter add dev {INTERFACE} ingress protocol ipv6 u32 {ipv6_match} action {action}\n"))


@with_own_cookies
@pytest.mark.exclusive
def test_tc_filter_that_passes_only_the_syn_is_found(testbed):
    """Calico's BPF mode does so for a flow whose SYN it has not seen."""
    testbed.start_application()
    testbed.start_syntick(environment=SKIP_STATIC_CHECKS)
    testbed.server.run_ip("link add sink0 up type veth peer name sink1")
    add_ingress_filters(testbed, "match u8 0 2 at 33", "match u8 0 2 at 53",
                        "mirred egress redirect dev sink0")
    wait_for_problem(testbed, "passes SYNs but drops the ACK")


def clear_packet_hashes(testbed):
    attach_tcx_program(testbed.server, INTERFACE, [(0x85, 0x00, 0, 41)])  # bpf_set_hash_invalid(skb)


def proxy_only_new_connections(testbed):
    host_features.add_transparent_proxy(testbed)
    load_ruleset(testbed.server, "insert rule inet proxy prerouting_rules tcp flags ack accept")


@pytest.mark.parametrize("mode", [STOCK, ALWAYS])
@pytest.mark.parametrize("add_obstacle, explanation", [(clear_packet_hashes, "verdict on a SYN"),
                                                       (proxy_only_new_connections, "TPROXY")],
                         ids=["hash", "proxy"])
def test_obstacle_to_the_reconstructed_syn_alone_is_found(testbed, add_obstacle, explanation):
    host_features.add_default_deny_firewall(testbed)
    testbed.start_application()
    testbed.start_syntick(environment=SKIP_STATIC_CHECKS)
    add_obstacle(testbed)
    if testbed.node:
        wait_for_problem(testbed, explanation)
    assert not any(run_clients(testbed.request_echo))


@pytest.mark.parametrize("mode", [STOCK, pytest.param("always", marks=pytest.mark.guest)])
@pytest.mark.exclusive
def test_sessions_that_a_tc_balancer_forwards_are_left_alone(testbed):
    container = testbed.create_container()
    container.add_addresses("lo", *SERVICE_ADDRESSES)
    # Both directions bypass the host's IP layer, so the container needs its MAC addresses.
    container.run_ip(f"link set {INTERFACE} address {testbed.server.get_mac_address(INTERFACE)}", *(
        f"neighbour replace {address} lladdr {testbed.gateway.get_mac_address(INTERFACE)} dev {INTERFACE}"
        for address in get_subnet_addresses(CONTAINER_SUBNET, 254)))
    add_ingress_filters(testbed, f"match ip dport {SERVICE_PORT} 0xffff",
                        f"match ip6 dport {SERVICE_PORT} 0xffff", "mirred egress redirect dev containers")
    testbed.server.run_command("tc", "-batch", "-", standard_input=(
        "qdisc add dev containers ingress\n"
        "filter add dev containers ingress u32 match u32 0 0 "
        f"action mirred egress redirect dev {INTERFACE}\n"))
    testbed.start_application()
    application = testbed.start_application(namespace=container)
    sessions = [testbed.connect(service) for service in SERVICES]
    if testbed.mode != "stock":
        testbed.node = testbed.start_server(wait_for_ready=False)
        wait_for_problem(testbed, "drops or redirects")
    for session in sessions * 3:
        check_echo(session)
    assert len(run_clients(testbed.request_echo)) + len(sessions) == len(application.peers)

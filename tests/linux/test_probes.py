"""What `insert`, `status` and `watch` conclude from probes, on the example routing and without players."""

import contextlib
import json
import re
import shlex
import signal
import socket
import time
import tomllib
import urllib.request

import pytest

from harness.admin import parse_endpoint
from harness.errors import LabError
from harness.namespace import Namespace
from harness.processes import run_command
from linux.network import NODE_INTERFACE, SERVICE_ADDRESSES, SERVICE_PORT, SERVICES, WORKSTATION_ADDRESSES
from support.filter_tier import FILTER_SYN_ACKS, FilterTier
from support.kernel_host import Application, check_echo, open_listener
from support.linux_clients import run_clients
from support.processes import SYNTICK
from support.release import get_released_syntick
from support.routed_host import CONTAINER_PORT, CONTAINER_SERVICES, CONTAINER_SUBNET
from support.waiting import TIMEOUT_S, wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

# Longer than `watch` takes to eject a filter that loses everything.
DECISION_TIME_S = 4
# No rule can tell a cookie from the server's own sequence number, so this one reads the probe's kind.
COOKIE_PROBE_SEGMENTS = "tcp dport 80 tcp sequence & 6 == 4"


@pytest.fixture
def tier(tmp_path, tmp_path_factory):
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), filter_count=2,
                         filter_arguments=("--standby-rate=100000",))
        assert "\nVerified: " in tier.run_text("insert")
        yield tier


def fetch_watch_metrics(tier):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with tier.router.namespace.enter(), opener.open("http://127.0.0.1:9766/metrics") as response:
        text = response.read().decode()
    run_command("promtool", "check", "metrics", input=text)
    return {name.removeprefix("syntick_watch_"): float(value)
            for name, value in (line.split() for line in text.splitlines() if not line.startswith("#"))}


def edit_command(tier, key, template):
    """`template` has {} for the inventory's present command."""
    path = tier.fleet.inventory_path
    command = template.format(tomllib.loads(path.read_text())[key].strip())
    path.write_text(re.sub(rf"(?m)^{key} = .*", lambda _: f"{key} = {json.dumps(command)}", path.read_text()))


def get_reasons(findings):
    return {finding["node"]: finding["reason"] for finding in findings}


@pytest.mark.sanitized
def test_lost_syn_acks_of_a_standby_filter_are_found_before_a_flood(tier):
    assert "\nOK: " in tier.run_text("status")
    for server in tier.fleet.servers:
        assert server.host.namespace.run_command("ss", "-Htn", f"sport = :{SERVICE_PORT}") == ""
    mac_address = tier.fleet.filters[1].host.namespace.get_mac_address(NODE_INTERFACE)
    with tier.drop_packets(f"ether saddr {mac_address} {FILTER_SYN_ACKS}"):
        assert "filter2: its SYN-ACKs are lost" in tier.run_text("status", expected_code=1)
        with tier.start_watch() as watch:
            assert watch.wait_for_event("ejected")["node"] == "filter2"
            wait_until(lambda: fetch_watch_metrics(tier)["probes_failing"] == 0, "the end of the failures")
            metrics = fetch_watch_metrics(tier)
        tier.run_text("remove")
        result = tier.run_json("insert", expected_code=1)
    assert result["undone"] and list(get_reasons(result["problems"])) == ["filter2"]
    assert metrics['filter_route{node="filter1",state="in_path"}'] == metrics["probes_available"] == 1
    assert metrics['filter_route{node="filter2",state="ejected"}'] == 1
    assert metrics['route_changes_total{action="ejected"}'] == 1
    assert metrics['probes_total{result="failed"}'] > 0 and metrics['probes_total{result="succeeded"}'] > 0
    assert abs(metrics["last_poll_timestamp_seconds"] - time.time()) < 60
    assert "syntick-probe" not in tier.router.namespace.run_command("ip", "link")


def test_watch_exports_no_route_while_it_cannot_read_them(tier):
    def wait_for_route(state, is_failing):
        expected = {f'filter_route{{node="filter1",state="{state}"}}': 1,
                    "route_commands_failing": is_failing}
        wait_until(lambda: expected.items() <= fetch_watch_metrics(tier).items(), f"the metrics {expected}")

    failure_path = tier.directory / "router-unreachable"
    edit_command(tier, "route_status_command", f"test ! -e {failure_path} && {{}}")
    with tier.start_watch():
        wait_for_route("in_path", False)
        failure_path.touch()
        wait_for_route("unknown", True)
        failure_path.unlink()
        wait_for_route("in_path", False)


def test_insert_survives_an_emergency_rotation_during_its_route_command(tier):
    tier.run_text("remove")
    rotation = shlex.join(map(str, tier.fleet.get_syntick_command("keys", "rotate", "--emergency")))
    edit_command(tier, "insert_command", f"{{}} && {rotation}")
    assert "\nVerified: " in tier.run_text("insert")


def test_status_names_a_service_that_the_servers_firewall_drops(tier):
    with tier.add_rule(tier.fleet.servers[0].host.namespace, "filter hook input",
                       f"meta nfproto ipv6 tcp dport {SERVICE_PORT} drop"):
        reasons = get_reasons(tier.run_json("status", expected_code=1)["problems"])
    assert list(reasons) == ["server1"]
    assert f"with or without a cookie, on {SERVICES[1]}" in reasons["server1"]


@pytest.mark.sanitized
def test_probes_from_another_machine_cross_its_firewall_and_a_nat(tier):
    workstation, gateway = tier.network.workstation.namespace, tier.network.clients.namespace
    tier.set_inventory_keys(probe_namespace=workstation.path, probe_interface=NODE_INTERFACE)
    with (tier.add_rule(workstation, "filter hook input", "meta l4proto tcp ct state != established drop"),
          tier.add_rule(gateway, "nat hook postrouting", "meta l4proto tcp masquerade fully-random")):
        assert "\nOK: " in tier.run_text("status")
        with tier.drop_packets(f"meta nfproto ipv6 {FILTER_SYN_ACKS}"):
            assert "its SYN-ACKs are lost" in tier.run_text("status", expected_code=1)


def test_nothing_is_verified_where_probes_cannot_take_the_players_path(tier):
    def check_output(output, expected_text):
        assert expected_text in output and "OK" not in output and "Verified" not in output, output

    with Namespace() as isolated_namespace:
        for keys, expected_text in [
                ({"probes": False}, "Not verified: the inventory sets probes = false"),
                ({"probe_interface": "missing0"}, "No such device; give this machine a player's route"),
                ({"probe_namespace": f"{tier.directory}/missing"}, "cannot enter probe_namespace"),
                ({"probe_namespace": isolated_namespace.path}, "set probe_interface or probe_namespace"),
                ({"probe_namespace": tier.fleet.servers[0].host.namespace.path}, "from one of its servers")]:
            tier.set_inventory_keys(**keys)
            check_output(tier.run_text("status"), expected_text)
    tier.set_inventory_keys()
    command = ["setpriv", "--bounding-set=-net_raw,-net_admin", *tier.make_command("status")]
    check_output(run_command(*command).stdout, "probes need CAP_NET_RAW")

    with tier.start_watch() as watch:
        wait_until(lambda: fetch_watch_metrics(tier).get('probes_total{result="succeeded"}', 0) >= 50,
                   "successful probes")
        with tier.drop_packets('iifname "syntick-probe*"'):
            watch.wait_for_event("probes_failing")
            time.sleep(DECISION_TIME_S)
            assert watch.get_events("ejected") == []
            check_output(tier.run_text("status"), f"Not verified: no probe to {SERVICES[0]}")
            check_output(tier.run_text("insert"), "Could not verify the insertion: no probe to")
        for family in ("-4", "-6"):
            for number in (0, 1):
                tier.router.namespace.run_command("ip", family, "rule", "add", "priority", 90,
                                                  "iif", f"syntick-probe{number}", "table", "main")
        check_output(tier.run_text("status"), "probes reach the servers without crossing filter1, filter2")
        check_output(tier.run_text("insert"), "set probe_interface or probe_namespace")
        assert "probe_namespace" in watch.wait_for_event("unverified")["reason"]
        assert watch.get_events("ejected") == []


def test_stalled_applications_are_named_and_eject_no_filter(tier):
    with tier.start_watch() as watch, contextlib.ExitStack() as stack:
        for server in tier.fleet.servers:
            run_command("kill", (server.directory / "nginx.pid").read_text().strip())
            wait_until(lambda: not server.host.namespace.run_command("ss", "-Htln", "sport = :80"))
            with server.host.namespace.enter():
                stack.enter_context(socket.create_server(("", SERVICE_PORT), family=socket.AF_INET6,
                                                         dualstack_ipv6=True, backlog=1))
        watch.wait_for_event("probes_failing", count=2)
        status = tier.run_json("status", expected_code=1)
        time.sleep(DECISION_TIME_S)
        assert watch.get_events("ejected") == []
    reasons = get_reasons(status["problems"])
    assert status["players"] == "failing" and sorted(reasons) == ["server1", "server2"]
    assert "check its application" in reasons["server1"]


def test_overloaded_link_to_the_servers_does_not_eject_a_sole_filter(tmp_path, tmp_path_factory):
    """The link drops half of the service's packets, whether or not they have crossed the filter."""
    with FilterTier() as tier:
        tier.start_fleet(tmp_path, tmp_path_factory.mktemp("f"), filter_arguments=("--standby-rate=100000",))
        tier.run_text("insert")
        with (tier.start_watch() as watch,
              tier.drop_packets(f'oifname "servers" tcp dport {SERVICE_PORT} numgen random mod 2 == 0'),
              contextlib.suppress(LabError)):
            watch.wait_for_event("ejected")
        assert watch.get_events("ejected") == []


def test_all_filters_stay_out_while_the_servers_cannot_use_cookies(tier):
    with tier.start_watch() as watch:
        with contextlib.ExitStack() as stack:
            for server in tier.fleet.servers:
                stack.enter_context(tier.add_rule(server.host.namespace, "filter hook input",
                                                  f"{COOKIE_PROBE_SEGMENTS} drop"))
            assert "most servers open no connection" in watch.wait_for_event("ejected", count=2)["reason"]
            time.sleep(DECISION_TIME_S)
            assert tier.router.count_filter_routes() == 0
            assert "none for a cookie" in tier.run_text("status", expected_code=1)
        watch.wait_for_event("restored", count=2)


def start_container(tier, server):
    """Return an echo application at CONTAINER_SERVICES, behind the namespace `server`."""
    container = tier.create_routed_namespace(server, "containers", NODE_INTERFACE, CONTAINER_SUBNET)
    return Application(open_listener(tier, container, CONTAINER_PORT), "echo")


def test_filter_is_ejected_and_clients_are_served_when_the_servers_publish_the_port(tmp_path_factory):
    """As with Docker, DNAT forwards the port. The filter is not on standby, so it answers every SYN."""
    def request_echo(service, _):
        source = (WORKSTATION_ADDRESSES[SERVICES.index(service)], 0)
        with (tier.network.workstation.namespace.enter(),
              socket.create_connection(parse_endpoint(service), TIMEOUT_S, source) as client):
            check_echo(client)

    rules = "; ".join(f"{family} daddr {address} tcp dport {SERVICE_PORT} dnat {family} to {target}"
                      for family, address, target in zip(("ip", "ip6"), SERVICE_ADDRESSES,
                                                         CONTAINER_SERVICES))
    with FilterTier() as tier:
        tier.start_fleet(tmp_path_factory.mktemp("logs"), tmp_path_factory.mktemp("f"))
        servers = [server.host.namespace for server in tier.fleet.servers]
        applications = [start_container(tier, server) for server in servers]
        assert "\nVerified: " in tier.run_text("insert")
        with tier.start_watch() as watch:
            for server in servers:
                tier.enter_context(tier.add_rule(server, "nat hook prerouting", rules))
            watch.wait_for_event("ejected")
            wait_until(lambda: tier.router.count_filter_routes() == 0, "the removal of the filter's routes")
            client_count = len(run_clients(request_echo, 20, SERVICES))
            time.sleep(DECISION_TIME_S)
            client_count += len(run_clients(request_echo, 20, SERVICES))
            assert watch.get_events("restored") == []
        assert sum(address in WORKSTATION_ADDRESSES for application in applications
                   for address, _ in application.peers) == client_count


def test_a_draining_server_and_an_idle_one_are_named(tier):
    server = tier.fleet.servers[0]
    with server.host.namespace.enter(), socket.create_connection((SERVICE_ADDRESSES[0], SERVICE_PORT)):
        drain = server.start_process("drain", SYNTICK, "server", "drain")
        wait_until(lambda: server.fetch_status()["draining"], "the drain")
        status = tier.run_json("status")
        assert get_reasons(status["warnings"]) == {"server1": "is draining, so it takes no new connection"}
        assert "firewall" not in json.dumps(status)
        assert tier.run_json("insert")["verified"]
    tier.launcher.wait_for_exit(drain)
    tier.router.wait_for_server_count(1)
    server.host.namespace.run_command(SYNTICK, "server", "resume")
    wait_until(lambda: not server.fetch_status()["draining"], "the end of the drain")
    tier.router.wait_for_server_count(2)  # so that the next wait sees the withdrawal, and not the drain
    tier.launcher.stop_process(server.bird)
    tier.router.wait_for_server_count(1)
    output = tier.run_text("status")
    assert "server1: is idle" in output and "OK" not in output


def test_paused_and_released_nodes_are_not_ejected(tier):
    def start_release(node):
        tier.launcher.stop_process(node.daemon)
        node.daemon = node.start_process(
            "release", get_released_syntick(), node.role, "--interface", NODE_INTERFACE,
            "--keyring", node.keyring_path, "--admin-listen", node.admin_endpoint,
            *(f"--service={service}" for service in SERVICES))
        node.wait_until_ready()

    start_release(tier.fleet.filters[0])
    assert "OK: " in tier.run_text("status")
    tier.fleet.filters[1].daemon.send_signal(signal.SIGSTOP)
    start_release(tier.fleet.servers[0])
    with tier.start_watch() as watch:
        time.sleep(DECISION_TIME_S)
        assert fetch_watch_metrics(tier)['probes_total{result="succeeded"}'] > 0
        assert watch.get_events("ejected") == []

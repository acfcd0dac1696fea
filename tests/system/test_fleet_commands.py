"""`syntick status`, `insert` and `remove` on real nodes."""

import contextlib
import http.server
import json
import os
import re
import signal
import subprocess
import threading
import time

import pytest

from support.background import repeat_in_background
from support.lab_programs import SynFlood
from support.processes import SYNTICK, NodeLauncher, run_syntick
from support.tunnel import make_syn
from support.waiting import wait_until

MAC_HEADER = "Syntick-Status-Mac"


@contextlib.contextmanager
def run_in_thread(run, stop):
    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stop()
        thread.join()


def send_packets(client, *packets):
    """A context in which `client` sends `packets` about 100 times a second."""
    return repeat_in_background(lambda: client.send_packets(*packets), 0.01)


def send_syns(client):
    return send_packets(client, bytes(make_syn(NodeLauncher.SERVICES[0])))


@contextlib.contextmanager
def serve_responses(get_response):
    """Yield the address of a proxy that answers each path with `get_response(path)`."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            response = get_response(self.path)
            self.send_response(200)
            self.send_header(MAC_HEADER, response.headers[MAC_HEADER])
            self.end_headers()
            self.wfile.write(response.body.encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        with run_in_thread(server.serve_forever, server.shutdown):
            yield f"127.0.0.1:{server.server_port}"


def get_reasons(result):
    return {problem["node"]: problem["reason"] for problem in result["problems"]}


def test_status_shows_rates_and_passes_a_healthy_fleet(fleet, connect_tunnel):
    with send_syns(connect_tunnel(fleet.nodes["filter1"])):
        status, = fleet.run_json("status", expected_code=1)
    assert status["problems"].pop()["reason"] == "SYNs arrive, but no server opens a connection"
    assert [node["rates"]["syns"] > 0 for node in status["nodes"]] == [True, False, False]
    for finding in status["problems"] + status["warnings"]:  # a descheduled worker may shed
        assert finding["reason"].startswith("sheds") and status["nodes"][0]["rates"]["drops"] > 0
    wait_until(lambda: fleet.run_json("status", expected_code=None)[0]["nodes"][0]["rates"]["syns"] == 0)
    status, = fleet.run_json("status")
    assert status["healthy"] and not status["problems"] and not status["warnings"]
    table = run_syntick("status", *fleet.get_flags()).stdout
    fingerprint = status["nodes"][0]["keyring"]["keys"][0]["fingerprint"]
    assert re.search(rf"^server2 +server +yes +{fingerprint} +1 ", table, re.MULTILINE)
    assert "all 3 nodes accept each other's cookies" in table
    assert "Not verified: no probe is sent to a fleet on this machine" in table and "OK" not in table
    assert not status["verified"] and "probe_namespace" in status["unverified_reason"]


@pytest.mark.parametrize("keys, message", [
    ({"probes": "no"}, "probes: expected true or false"),
    ({"probe_interface": "x" * 16}, "probe_interface: an interface's name has at most 15 bytes"),
    ({"probe_namespace": 1}, "probe_namespace: expected a string")])
def test_invalid_probe_setting_is_refused(fleet, keys, message):
    fleet.commands = keys
    fleet.write_inventory()
    assert message in run_syntick("status", *fleet.get_flags(), expected_code=2).stderr


def test_status_reports_shedding_but_insert_goes_ahead(fleet, connect_tunnel):
    def is_shedding_reported():
        return "sheds" in get_reasons(fleet.run_json("status", expected_code=None)[0]).get("filter2", "")

    with send_syns(connect_tunnel(fleet.start_node("filter2", "--max-reply-rate", 1))):
        wait_until(is_shedding_reported, "the shedding among the problems")
        assert fleet.run_json("insert", "--dry-run")[0]["safe"]


@pytest.mark.parametrize("flags, service, title", [
    ("S", "192.0.2.1:443", "SYN flood on 192.0.2.1:443"),
    ("R", "192.0.2.1:443", "RST flood on 192.0.2.1:443"),
    ("SA", "[2001:db8::1]:443", "SYN-ACK flood on [2001:db8::1]:443"),
    ("S", "192.0.2.1:22", "other-port flood on 192.0.2.1")])
def test_status_names_each_kind_of_flood(fleet, connect_tunnel, flags, service, title):
    def get_flood_line():
        output = run_syntick("status", *fleet.get_flags(), expected_code=None).stdout
        return re.search("Flood: +(.*)", output)[1]

    assert get_flood_line() == "none."
    packet = make_syn(service)
    packet["TCP"].flags = flags
    with send_packets(connect_tunnel(fleet.nodes["filter1"]), *[bytes(packet)] * 100):
        wait_until(lambda: get_flood_line().startswith(title + ", "), title)


@pytest.mark.slow
@pytest.mark.parametrize("is_spread", [False, True])
def test_status_names_a_flood_on_the_servers(fleet, tmp_path, is_spread):
    def has_flood():
        return fleet.run_json("status", expected_code=None)[0]["floods"]

    servers = [fleet.nodes["server1"], fleet.nodes["server2"], *map(fleet.start_node, ["server3", "server4"])]
    rates = {server: 1000 for server in servers} if is_spread else {servers[0]: 20_000}
    with contextlib.ExitStack() as stack:
        for index, (server, rate_pps) in enumerate(rates.items()):
            (directory := tmp_path / f"flood{index}").mkdir()
            stack.enter_context(SynFlood(directory, server.tunnel, rate_pps, 600))
        if is_spread:
            time.sleep(3)  # a node names a flood within 2 s
            assert has_flood()
        wait_until(has_flood, "the flood")


def test_status_requires_a_service_of_every_server(fleet):
    extra_service = "192.0.2.1:7000-7010"
    for name, lagging_names in [("server1", ["server2"]), ("server2", [])]:
        fleet.nodes[name].stop()
        fleet.start_node(name, services=[*NodeLauncher.SERVICES, extra_service])
        status, = fleet.run_json("status", "--service", extra_service, expected_code=int(bool(lagging_names)))
        assert list(get_reasons(status)) == lagging_names
        assert fleet.run_json("insert", "--dry-run")[0]["safe"]


def test_publish_delivers_the_keyring_without_changing_it(fleet, tmp_path):
    assert "no publish command" in run_syntick("keys", "publish", *fleet.get_flags(), expected_code=2).stderr
    command = f'for name in $SYNTICK_NODES; do cp "$SYNTICK_KEYRING" {tmp_path}/$name.copy; done'
    event, = fleet.run_keys("publish", "--publish-command", command, "--exclude", "server1")
    assert (event["event"], event["generation"]) == ("publish", 1)
    assert {path.stem: path.read_text() for path in tmp_path.glob("*.copy")} == dict.fromkeys(
        ["filter1", "server2"], fleet.master_path.read_text())
    fleet.run_keys("publish", "--publish-command", "false", expected_code=1)


def test_rotation_warns_of_a_missing_publish_command(fleet):
    result = run_syntick("keys", "rotate", *fleet.get_flags(), "--timeout", 0, expected_code=1)
    assert "has no publish_command" in result.stderr


def test_watch_follows_the_fleet(fleet):
    with subprocess.Popen([SYNTICK, "status", *fleet.get_flags(), "--watch", "--json"],
                          stdout=subprocess.PIPE) as watch:
        try:
            assert json.loads(watch.stdout.readline())["healthy"]
            fleet.nodes["server1"].stop(signal.SIGKILL)
            assert any(not json.loads(watch.stdout.readline())["healthy"] for _ in range(30))
        finally:
            watch.kill()


@pytest.mark.parametrize("pattern, replacement", [(r'secret = "\w+"', f'secret = "{"ab" * 32}"'),
                                                  ("mss = 1460", "mss = 1400")], ids=["secret", "mss"])
def test_wrong_key_is_visible_before_insertion(fleet, tmp_path, pattern, replacement):
    wrong_path, route_path = tmp_path / "wrong.toml", tmp_path / "route"
    wrong_path.write_text(re.sub(pattern, replacement, fleet.master_path.read_text()))
    node = fleet.start_node("server3", keyring=wrong_path)
    assert not fleet.is_cookie_accepted(fleet.nodes["filter1"], node)
    assert "not in the master copy" in get_reasons(fleet.run_json("status", expected_code=1)[0])["server3"]

    insert = ["insert", *fleet.get_flags(), "--route-command", f'echo "$SYNTICK_FILTERS" > {route_path}']
    refusal = run_syntick(*insert, expected_code=1).stdout
    assert "33.3% of players" in refusal and "server3: holds key" in refusal and "ababab" not in refusal
    run_syntick(*insert, "--exclude", "server3", "--dry-run")
    assert not route_path.exists()
    for _ in range(2):
        run_syntick(*insert, "--exclude", "server3")
        assert route_path.read_text() == "filter1\n"


def test_insert_names_each_node_and_reason(fleet, tmp_path):
    fleet.start_node("server3", services=["192.0.2.1:80"])
    fleet.start_node("server4", keyring=tmp_path / "missing.toml", wait_for_ready=False)
    fleet.nodes["server1"].stop(signal.SIGKILL)
    result, = fleet.run_json("insert", "--dry-run", expected_code=1)
    reasons = get_reasons(result)
    assert list(reasons) == ["server1", "server3", "server4"]
    assert "cannot connect" in reasons["server1"]
    assert "protects 192.0.2.1:80" in reasons["server3"]
    assert "has no keyring" in reasons["server4"]
    assert result["share_at_risk"] == 0.75


def test_failed_route_command_fails_the_insertion(fleet):
    result = run_syntick("insert", *fleet.get_flags(), "--route-command", "exit 7", expected_code=1)
    assert "the route command exited with status 7" in result.stderr


def test_remove_waits_for_the_drain(fleet, connect_tunnel):
    fleet.inventory_path.write_text('remove_command = "true"\n' + fleet.inventory_path.read_text())
    with send_syns(connect_tunnel(fleet.nodes["filter1"])):
        result, = fleet.run_json("remove", "--timeout", 1, expected_code=1)
    assert "still receives" in get_reasons(result)["filter1"]
    assert fleet.run_json("remove")[0]["drained"]
    fleet.nodes["filter1"].stop(signal.SIGKILL)
    assert fleet.run_json("remove")[0]["warnings"][0]["node"] == "filter1"


def test_remove_withdraws_the_route_while_reading_the_master_copy_blocks(fleet, tmp_path):
    """The read warns about the file's mode, and a full pipe blocks that as a stalled file system would."""
    fleet.master_path.chmod(0o644)
    reader, writer = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, bytes(4096))
    os.set_blocking(writer, True)
    command = [SYNTICK, "remove", *fleet.get_flags(), "--route-command", f"touch {tmp_path / 'withdrawn'}"]
    with subprocess.Popen(map(str, command), stderr=writer) as process:
        try:
            wait_until((tmp_path / "withdrawn").exists, "the route command")
        finally:
            process.kill()
            os.close(reader)
            os.close(writer)


def test_node_with_traffic_cannot_be_excluded_from_a_rotation(fleet, connect_tunnel):
    with send_syns(connect_tunnel(fleet.nodes["server1"])):
        result = run_syntick("keys", "rotate", *fleet.get_flags(), "--exclude", "server1", expected_code=1)
    assert "withdraw its route first" in result.stderr
    assert fleet.read_master()["generation"] == 1


def test_reply_from_another_node_is_refused(fleet):
    with serve_responses(fleet.nodes["server1"].request_path) as address:
        fleet.write_inventory(server2=address)
        result, = fleet.run_json("insert", "--dry-run", expected_code=1)
    assert "wrong MAC" in get_reasons(result)["server2"]


@pytest.mark.parametrize("is_replayed", [False, True])
def test_reply_passes_through_a_proxy_unless_it_is_replayed(fleet, is_replayed):
    node = fleet.nodes["server2"]
    recorded = node.request_path("/status?nonce=00")
    with serve_responses(lambda path: recorded if is_replayed else node.request_path(path)) as address:
        fleet.write_inventory(server2=address)
        fleet.inventory_path.write_text(fleet.inventory_path.read_text() + f'local_admin = "{node.admin}"\n')
        result, = fleet.run_json("insert", "--dry-run", expected_code=int(is_replayed))
    assert list(get_reasons(result)) == (["server2"] if is_replayed else [])


@pytest.mark.parametrize("old, new, message", [
    ('"server2"', '"server1"', 'inventory.toml:9: node: the name "server1" is listed twice'),
    ('"filter"', '"router"', 'inventory.toml:3: role: expected "filter" or "server", got "router"'),
    ("admin =", "admn =", "inventory.toml:4: admn: unknown key"),
    ('[[node]]\nname = "filter1"', 'auto_insert = true\n[[node]]\nname = "filter1"',
     "auto_insert: needs eject_command"),
])
def test_inventory_errors_name_the_line(fleet, old, new, message):
    fleet.inventory_path.write_text(fleet.inventory_path.read_text().replace(old, new))
    assert message in run_syntick("status", *fleet.get_flags(), expected_code=2).stderr


def test_inventory_cannot_list_one_node_twice(fleet):
    fleet.write_inventory(server2=fleet.nodes["server1"].admin)
    assert "is listed twice" in run_syntick("status", *fleet.get_flags(), expected_code=2).stderr


def test_failed_insertion_leaves_nothing_pending(fleet, tmp_path):
    """The router's answer decides, although the route command succeeds and there is no traffic."""
    fleet.commands = {"remove_command": f"echo $SYNTICK_FILTERS > {tmp_path}/removed",
                      "insert_command": "true", "eject_command": "false", "restore_command": "false",
                      "route_status_command": "echo $SYNTICK_FILTER_ADDRESSES absent"}
    fleet.write_inventory()
    for arguments, reason in [((), "its route is absent"), (("--route-command", "exit 7"), "status 7")]:
        result, = fleet.run_json("insert", *arguments, expected_code=1)
        assert result["undone"] and reason in get_reasons(result)["filter1"]
        assert (tmp_path / "removed").read_text() == "filter1\n"
        (tmp_path / "removed").unlink()


def test_remove_claims_only_what_it_verified(fleet, tmp_path):
    def run_remove(**options):
        return run_syntick("remove", *fleet.get_flags(), "--timeout", 1, **options).stdout

    fleet.commands = {"remove_command": "true"}
    recorded = fleet.nodes["filter1"].request_path("/status?nonce=00")
    with serve_responses(lambda path: recorded) as address:
        fleet.write_inventory(filter1=address)
        assert re.search("Could not verify the drain.*wrong MAC", run_remove(), re.DOTALL)
    assert re.search("Could not verify the drain.*cannot connect", run_remove(), re.DOTALL)

    fleet.commands |= {"eject_command": "false", "restore_command": "false",
                       "route_status_command": "echo $SYNTICK_FILTER_ADDRESSES in_path"}
    fleet.write_inventory()
    assert "filter1: the router still has its route" in run_remove(expected_code=1)
    fleet.commands["route_status_command"] = "echo $SYNTICK_FILTER_ADDRESSES removed"
    fleet.write_inventory()
    fleet.master_path.unlink()
    assert "The router has no route to filter1. Could not verify the drain" in run_remove()

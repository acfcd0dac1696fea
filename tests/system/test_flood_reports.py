"""`syntick floods` and `syntick capture`, on tunnel nodes."""

import ipaddress
import signal
import urllib.request

import pytest
from scapy.layers.inet import TCP
from scapy.utils import rdpcap

from support.background import repeat_in_background
from support.fleet import Fleet, parse_events
from support.lab_programs import SynFlood
from support.processes import SYNTICK, NodeLauncher, run_command, run_syntick
from support.tunnel import make_reply, make_syn
from support.waiting import TIMEOUT_S, wait_until
from support.watch import WatchProcess

FORGED_NETWORKS = [ipaddress.ip_network(text) for text in ("198.0.0.0/8", "240.0.0.0/4", "2001:db8::/32")]


@pytest.fixture
def fleet(tmp_path, nodes):
    fleet = Fleet(tmp_path, nodes, init_flags=())
    fleet.commands = {"insert_command": "true", "remove_command": "true"}
    for name in ("filter1", "server1"):
        fleet.start_node(name)
    return fleet


@pytest.mark.slow
@pytest.mark.real_time
@pytest.mark.sanitized
def test_a_report_describes_the_flood_and_survives_restarts(fleet, tmp_path):
    def get_latest_report():
        return (fleet.run_json("floods") or [{"ended": False, "samples": {"sample_count": 0}}])[-1]

    command = [SYNTICK, "watch", *fleet.get_flags()]
    assert "No flood is recorded" in run_syntick("floods", *fleet.get_flags()).stdout
    with SynFlood(tmp_path, fleet.nodes["filter1"].tunnel, 10_000, 600):
        with WatchProcess(command, tmp_path, "first") as watch:
            wait_until(lambda: get_latest_report()["samples"]["sample_count"] > 200, "samples")
            watch.process.kill()
        earlier = get_latest_report()
        watch = WatchProcess(command, tmp_path, "second")
        wait_until(lambda: get_latest_report()["end_unix_time_ms"] > earlier["end_unix_time_ms"], "an update")
    with watch:
        wait_until(lambda: get_latest_report()["ended"], "the flood's end")
    fleet.nodes["filter1"].stop(signal.SIGKILL)

    report = get_latest_report()
    assert report["start_unix_time_ms"] == earlier["start_unix_time_ms"]
    assert report["samples"]["sample_count"] >= earlier["samples"]["sample_count"]
    assert report["peak_rate"] >= report["kinds"][0]["peak_rate"] > 2000
    assert (report["kinds"][0]["kind"], report["kinds"][0]["service"]) == ("syn", NodeLauncher.SERVICES[0])
    assert [port["name"] for port in report["samples"]["ports"]] == ["443"]
    prefixes = [ipaddress.ip_network(entry["name"]) for entry in report["samples"]["source_prefixes"]]
    assert prefixes and all(any(map(prefix.overlaps, FORGED_NETWORKS)) for prefix in prefixes)
    assert "mss,sack,ts,nop,ws" in [layout["name"] for layout in report["samples"]["syn_layouts"]]
    assert report["players"]["syn_count"] > 2000 and report["players"]["connection_rate"] == 0
    text = run_syntick("floods", *fleet.get_flags()).stdout
    assert f"peak {report['peak_rate']} packets/s\n  Kinds:       syn on 192.0.2.1:443" in text
    assert "  Ports:       443 (100.0%)\n" in text and "  Players:     0 connections/s" in text


@pytest.mark.sanitized
@pytest.mark.parametrize("service", NodeLauncher.SERVICES, ids=["ipv4", "ipv6"])
def test_a_capture_has_the_headers_of_a_request_but_not_its_payload(fleet, connect_tunnel, tmp_path, service):
    client = connect_tunnel(fleet.nodes["filter1"])
    request = make_reply(client.exchange_packet(make_syn(service)), b"password" * 20)
    path = tmp_path / "capture.pcap"
    with repeat_in_background(lambda: client.send_packets(request), 0.01):
        run_syntick("capture", "filter1", *fleet.get_flags(), "--count", 5, "--duration", 60, "-o", path)
    assert b"pass" not in path.read_bytes() and path.stat().st_mode & 0o077 == 0
    assert [(packet[TCP].ack, packet.wirelen) for packet in rdpcap(str(path))] == [
        (request[TCP].ack, len(request))] * 5
    fields = run_command("tshark", "-n", "-r", path, "-T", "fields", "-e", "tcp.ack_raw").stdout
    assert fields.split() == [str(request[TCP].ack)] * 5
    output = run_syntick("explain", path, "--service", service, "--keyring", fleet.master_path, "--json")
    assert parse_events(output.stdout)[0]["cookie"]["status"] == "valid"


def test_only_the_keyring_opens_the_samples(fleet, connect_tunnel, tmp_path):
    node, syn = fleet.nodes["filter1"], make_syn(NodeLauncher.SERVICES[0])
    connect_tunnel(node).exchange_packet(syn)
    assert node.request_path("/samples").status == 400
    assert node.request_path("/samples?nonce=1&first_index=0").status == 403
    key = node.get_status()["keyring"]["keys"][0]["fingerprint"]
    url = f"http://{node.admin}/samples?nonce=1&first_index=0&keys={key}"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=TIMEOUT_S) as reply:
        body = reply.read()
    assert len(body) > 128 and bytes(syn)[12:20] not in body

    other_path, path = tmp_path / "other.toml", tmp_path / "capture.pcap"
    run_syntick("keys", "init", "--keyring", other_path)
    path.write_text("an earlier capture")
    flags = ("--inventory", fleet.inventory_path, "--keyring", other_path, "-o", path)
    assert "cannot read the samples of filter1" in run_syntick("capture", "filter1", *flags,
                                                               expected_code=1).stderr
    assert "has no node named filter9" in run_syntick("capture", "filter9", *flags, expected_code=2).stderr
    assert path.read_text() == "an earlier capture"

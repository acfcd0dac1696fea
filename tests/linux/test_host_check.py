"""`syntick check --host`, for a filter and a server in a namespace."""

import contextlib
import json
import socket

import pytest

from harness.frames import prepare_filter_link
from harness.testbed import Testbed
from support.processes import SYNTICK, run_command, run_syntick

pytestmark = pytest.mark.root

ADDRESS = "192.0.2.1"


@pytest.fixture
def host():
    with Testbed() as testbed:
        router = testbed.create_namespace()
        namespace = testbed.create_linked_namespace(router, "eth0", "eth0")
        testbed.enter_context(namespace.enter())
        prepare_filter_link(router, "eth0", namespace, "eth0")
        namespace.add_addresses("eth0", f"{ADDRESS}/24")
        yield namespace


@pytest.fixture
def write_config(tmp_path, keyring_path):
    def write(role, ports=(443,), interface="eth0", keyring=keyring_path):
        path = tmp_path / f"{role}.toml"
        services = json.dumps([f"{ADDRESS}:{port}" for port in ports])
        path.write_text(f'interface = "{interface}"\nkeyring = "{keyring}"\nservice = {services}\n')
        return path

    return write


def check_host(path, expected_code, prefix=()):
    result = run_command(*prefix, SYNTICK, "check", path, "--host", "--json", expected_code=expected_code)
    return json.loads(result.stdout)["host"]


def listen_on_port(port):
    listener = socket.socket(socket.AF_INET)
    listener.bind((ADDRESS, port))
    listener.listen()
    return listener


def describe_devices(host):
    """Without the links' states and counters, which change by themselves."""
    links = json.loads(host.run_command("ip", "-json", "link"))
    return [(link["ifname"], link.get("xdp")) for link in links], host.run_command("ethtool", "-k", "eth0")


@pytest.mark.parametrize("role", ["filter", "server"])
def test_a_suitable_host_passes_and_is_left_unchanged(host, write_config, role):
    path = write_config(role)
    devices = describe_devices(host)
    with listen_on_port(443):
        assert run_syntick("check", path, "--host").stdout.startswith(
            f"{path}: valid {role} configuration\n{ADDRESS}:443: can be protected\n")
    assert describe_devices(host) == devices
    if role == "server":
        assert "not attached" in run_syntick("server", "detach", "--force", "--interface", "eth0").stdout


@pytest.mark.parametrize("role", ["filter", "server"])
def test_a_running_node_is_not_disturbed(host, write_config, nodes, role):
    path = write_config(role)
    with listen_on_port(443):
        node = nodes.start_command(SYNTICK, role, "--config", path, "--admin-listen", "127.0.0.1:0")
        assert check_host(path, 0)["problems"] == []
        assert node.is_ready()
        nodes.stop_nodes()


def test_each_service_of_a_server_gets_its_own_verdict(host, write_config):
    host.run_command("nft", "-f", "-", standard_input="""
        table ip lab {
          chain prerouting {
            type nat hook prerouting priority -100
            tcp dport 4 dnat to 198.18.0.2:80
          }
        }""")
    path = write_config("server", ports=(1, 4, 5))
    with contextlib.ExitStack() as listeners:
        for port in (1, 4):
            listeners.enter_context(listen_on_port(port))
        report = check_host(path, 1)
        text = run_syntick("check", path, "--host", expected_code=1).stdout

    assert report["problems"] == []
    assert report["services"][0] == {"service": f"{ADDRESS}:1", "protectable": True, "problems": []}
    fixes = ["--public-address", "start the application"]
    for service, fix in zip(report["services"][1:], fixes, strict=True):
        [problem] = service["problems"]
        assert fix in problem and not service["protectable"]
        assert f"{service['service']}: cannot be protected\n  {problem}\n" in text


def test_a_sysctl_is_a_problem_of_the_whole_host(host, write_config):
    host.set_sysctl("net.ipv4.tcp_syncookies", 0)
    with listen_on_port(443):
        report = check_host(write_config("server"), 1)
    assert "sysctl -w net.ipv4.tcp_syncookies=1" in report["problems"][0]
    assert not report["services"][0]["protectable"]


@pytest.mark.parametrize("interface, commands, expected_fix", [
    ("absent", [], "a name from `ip link`"),
    ("bridge0", ["link add bridge0 up type bridge"], "use a device whose driver has it"),
    ("macvlan0", ["link add macvlan0 link eth0 up type macvlan"], "set --interface to eth0"),
    ("eth0", ["link set eth0 down"], "ip link set eth0 up"),
    ("eth0", ["link set eth0 mtu 1300"], "raise its MTU"),
])
def test_a_filters_interface_is_examined(host, write_config, interface, commands, expected_fix):
    host.run_ip(*commands)
    path = write_config("filter", interface=interface)
    assert expected_fix in "; ".join(check_host(path, 1)["problems"])
    run_syntick("check", path)


@pytest.mark.parametrize("role", ["filter", "server"])
def test_missing_capabilities_and_a_missing_keyring_are_named(host, write_config, tmp_path, role):
    path = write_config(role, keyring=tmp_path / "absent.toml")
    with listen_on_port(443):
        assert "absent.toml" in check_host(path, 0)["not_checked"][0]
        report = check_host(path, 1, prefix=("setpriv", "--bounding-set=-net_admin"))
    assert "CAP_NET_ADMIN" in report["problems"][0]


def test_only_a_daemons_file_describes_a_host(keyring_path):
    assert "--host needs" in run_syntick("check", keyring_path, "--host", expected_code=2).stderr

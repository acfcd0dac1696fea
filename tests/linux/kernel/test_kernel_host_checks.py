"""The server is unready on a host on which it would fail handshakes, and names what to change."""

import contextlib
import socket
import struct
import time

import pytest

from support.foreign_programs import detach_tcx_programs
from support.host_features import IS_SECOND_DEVICE_SUPPORTED
from support.kernel_host import INTERFACE, SERVICE_IPV4, SERVICE_IPV6, check_echo
from support.linux_clients import has_cookie, run_clients
from support.processes import run_command, run_syntick
from support.routed_host import AUTO, FILTER, FLOODED_BACKLOG, HOST_CHECK_TIMEOUT_S, STOCK
from support.waiting import wait_until

pytestmark = pytest.mark.root


def get_startup_error(host, *wrapper):
    error = run_command(*wrapper, *host.get_server_command(), expected_code=1).stderr
    assert not host.is_attached()
    return error


def wait_for_problem(node, text):
    wait_until(lambda: text in " ".join(node.get_status()["problems"]), f"the problem {text!r}")
    assert not node.is_ready()


OPTION_FLAGS = {"tcp_timestamps": "--timestamps", "tcp_ecn": "--ecn",
                "tcp_window_scaling": "--window-scaling"}


@pytest.mark.parametrize("name, fix", [("tcp_syncookies", "sysctl -w net.ipv4.tcp_syncookies=1"), *(
    (name, f"syntick keys rotate {flag} off") for name, flag in OPTION_FLAGS.items())])
def test_unsuitable_sysctl_is_named_and_linux_answers(host, name, fix):
    host.server.set_sysctl(f"net.ipv4.{name}", 0)
    host.start_application()
    node = host.start_server(wait_for_ready=False)
    wait_for_problem(node, fix)
    for service in (SERVICE_IPV4, SERVICE_IPV6):
        with host.connect(service) as client:
            assert not has_cookie(client)
            check_echo(client)
    host.server.set_sysctl(f"net.ipv4.{name}", 1)
    node.wait_until_ready()


@pytest.mark.parametrize("mode", [STOCK, AUTO, FILTER])
@pytest.mark.parametrize("name", OPTION_FLAGS)
def test_host_without_an_option_serves_a_keyring_without_it(testbed, tmp_path, name):
    testbed.keyring_path = tmp_path / "declining.toml"
    run_syntick("keys", "init", "--keyring", testbed.keyring_path, OPTION_FLAGS[name], "off")
    testbed.server.set_sysctl(f"net.ipv4.{name}", 0)
    testbed.clients.set_sysctl("net.ipv4.tcp_ecn", 1)
    testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    with testbed.use_cookies():
        cookie_flags = run_clients(lambda service, port: testbed.request_echo(service, port, size=30_000))
    assert any(cookie_flags) == (testbed.mode != "stock")


def test_old_kernel_is_named(host):
    assert "boot Linux 6.9 or later" in get_startup_error(host, "setarch", "--uname-2.6")


@pytest.mark.parametrize("capability", ["net_admin", "sys_admin"])
def test_missing_capability_is_named(host, capability):
    error = get_startup_error(host, "setpriv", f"--bounding-set=-{capability}")
    assert f"CAP_{capability.upper()} is needed" in error


def test_documented_capabilities_suffice(host, nodes):
    host.start_application()
    wrapper = ("setpriv", "--bounding-set=-all,+net_admin,+sys_admin")
    nodes.start_command(*wrapper, *host.get_server_command()).stop()
    nodes.start_command(*wrapper, *host.get_server_command())
    with host.connect() as client:
        check_echo(client)


@pytest.mark.guest
@pytest.mark.drivers
def test_mptcp_listener_is_named(host):
    host.create_listener(protocol=socket.IPPROTO_MPTCP)
    server = host.start_server(wait_for_ready=False)
    wait_for_problem(server, f"the listener of {SERVICE_IPV4} uses MPTCP")
    wait_for_problem(server, "GODEBUG=multipathtcp=0")


def test_listener_with_an_md5_key_is_named(host):
    tcp_md5sig = 14
    peer = struct.pack("H6x16s", socket.AF_INET6, socket.inet_pton(socket.AF_INET6, "2001:db8:7::1"))
    key = struct.pack("128s2xH4x80s", peer, 3, b"key")
    host.create_listener(options=[(socket.IPPROTO_TCP, tcp_md5sig, key)])
    wait_for_problem(host.start_server(wait_for_ready=False), f"the listener of {SERVICE_IPV4} has TCP-MD5")


def test_listener_that_is_bound_to_another_device_does_not_count(host):
    host.create_listener(options=[(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")])
    wait_for_problem(host.start_server(wait_for_ready=False), f"no socket listens on {SERVICE_IPV4}")


def check_second_device(host, node, problem):
    if IS_SECOND_DEVICE_SUPPORTED:
        time.sleep(HOST_CHECK_TIMEOUT_S)
        assert node.is_ready()
    else:
        wait_for_problem(node, problem)
    with host.connect() as client:
        assert has_cookie(client) or not IS_SECOND_DEVICE_SUPPORTED
        check_echo(client)


def test_bridge_port_is_named(host):
    if IS_SECOND_DEVICE_SUPPORTED:  # only without br_netfilter, which an earlier test may have loaded
        for variant in ("iptables", "ip6tables"):
            with contextlib.suppress(FileNotFoundError):
                host.server.set_sysctl(f"net.bridge.bridge-nf-call-{variant}", 0)
    host.start_application()
    node = host.start_server()
    host.server.run_ip("link add bridge0 up type bridge", f"link set {INTERFACE} master bridge0")
    check_second_device(host, node, "set --interface to bridge0")


@pytest.mark.parametrize("qdisc", ["ingress", "clsact"])
def test_ingress_shaper_is_named_and_its_clients_are_served(host, qdisc):
    host.start_application()
    node = host.start_server()
    host.server.run_ip("link add shaper0 up type ifb")
    host.server.run_command("tc", "-batch", "-", standard_input=(
        f"qdisc add dev {INTERFACE} {qdisc}\n"
        f"filter add dev {INTERFACE} ingress u32 match u32 0 0 action mirred egress redirect dev shaper0\n"))
    check_second_device(host, node, f"packets of interface {INTERFACE} to shaper0")
    host.server.run_command("tc", "qdisc", "delete", "dev", INTERFACE, qdisc)
    wait_until(node.is_ready, "readiness without the shaper")


def test_mss_that_exceeds_the_mtu_is_named(host):
    host.server.run_ip(f"link set {INTERFACE} mtu 1300")
    wait_for_problem(host.start_server(wait_for_ready=False), f"interface {INTERFACE} has MTU 1300")


def test_unknown_interface_is_invalid_input(host):
    command = host.get_server_command(interface="eth9")
    assert "'eth9' does not exist" in run_command(*command, expected_code=2).stderr


def test_second_process_on_one_interface_is_refused(host):
    host.start_application()
    node = host.start_server()
    assert "another `syntick server`" in run_command(*host.get_server_command(), expected_code=1).stderr
    assert node.is_ready()


def test_readiness_follows_the_host(host):
    node = host.start_server(wait_for_ready=False)
    wait_for_problem(node, f"no socket listens on {SERVICE_IPV6}")
    host.start_application()
    node.wait_until_ready()

    host.server.set_sysctl("net.ipv4.tcp_ecn", 0)
    wait_for_problem(node, "net.ipv4.tcp_ecn")
    detach_tcx_programs(host.server, INTERFACE)
    wait_for_problem(node, "tcx program was removed")


def test_ipv6_only_listener_does_not_serve_ipv4(host):
    host.start_application(options=[(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)])
    node = host.start_server(wait_for_ready=False)
    wait_for_problem(node, f"no socket listens on {SERVICE_IPV4}")
    assert SERVICE_IPV6 not in " ".join(node.get_status()["problems"])

"""The server refuses a host on which it would fail handshakes, and names what to change."""

import socket

import pytest

from support.foreign_programs import detach_tcx_programs
from support.kernel_host import INTERFACE, SERVICE_IPV4, SERVICE_IPV6, check_echo
from support.processes import run_command
from support.waiting import wait_until

pytestmark = pytest.mark.root


def get_startup_error(host, *wrapper):
    error = run_command(*wrapper, *host.get_server_command(), expected_code=1).stderr
    assert not host.is_attached()
    return error


def wait_for_problem(node, text):
    wait_until(lambda: text in " ".join(node.get_status()["problems"]), f"the problem {text!r}")
    assert not node.is_ready()


@pytest.mark.parametrize("name, value, expected_value", [
    ("net.ipv4.tcp_syncookies", 0, 1),
    ("net.ipv4.tcp_timestamps", 0, 1),
    ("net.ipv4.tcp_sack", 0, 1),
    ("net.ipv4.tcp_window_scaling", 0, 1),
    ("net.ipv4.tcp_ecn", 0, 2),
    ("net.ipv4.tcp_rfc1337", 1, 0),
    ("net.netfilter.nf_conntrack_tcp_loose", 0, 1),
])
def test_unsuitable_sysctl_is_named(host, name, value, expected_value):
    host.server.set_sysctl(name, value)
    assert f"sysctl -w {name}={expected_value}" in get_startup_error(host)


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


def test_mptcp_listener_is_named(host):
    host.create_listener(protocol=socket.IPPROTO_MPTCP)
    wait_for_problem(host.start_server(wait_for_ready=False), f"the listener of {SERVICE_IPV4} uses MPTCP")


def test_mss_that_exceeds_the_mtu_is_refused(host):
    host.server.run_ip(f"link set {INTERFACE} mtu 1300")
    assert f"interface {INTERFACE} has MTU 1300" in get_startup_error(host)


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

    host.server.set_sysctl("net.ipv4.tcp_sack", 0)
    wait_for_problem(node, "net.ipv4.tcp_sack")
    detach_tcx_programs(host.server, INTERFACE)
    wait_for_problem(node, "tcx program was removed")


def test_ipv6_only_listener_does_not_serve_ipv4(host):
    host.start_application(options=[(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)])
    node = host.start_server(wait_for_ready=False)
    wait_for_problem(node, f"no socket listens on {SERVICE_IPV4}")
    assert SERVICE_IPV6 not in " ".join(node.get_status()["problems"])

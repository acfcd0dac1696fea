"""Services that cannot accept a cookie. They use MPTCP and IPVS, which a development machine may lack."""

import contextlib
import socket

import pytest

from support.host_features import add_chain
from support.kernel_host import SERVICE_PORT, SERVICES, Application, check_echo, close_listener
from support.linux_clients import run_clients
from support.routed_host import CONTAINER_PORT, CONTAINER_SERVICES, FLOODED_BACKLOG, ONLY_IN_GUEST
from support.waiting import wait_until

pytestmark = [pytest.mark.root, *ONLY_IN_GUEST]


@pytest.mark.parametrize("mode", ["stock", "auto", "always"])
@pytest.mark.parametrize("is_added_later", [False, True], ids=["before_start", "after_start"])
def test_mptcp_listener_serves_everyone(testbed, is_added_later):
    if is_added_later:
        listener = testbed.create_listener()
        testbed.start_syntick()
        close_listener(listener)
    testbed.start_application(protocol=socket.IPPROTO_MPTCP)
    if not is_added_later:
        testbed.start_syntick(may_be_unready=True)
    assert not any(run_clients(testbed.request_echo))


@pytest.mark.parametrize("mode", ["stock", "always"])
def test_reuseport_group_with_an_mptcp_member_is_left_to_linux(testbed):
    options = [(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)]
    for _ in range(3):
        testbed.start_application(options=options)
    testbed.start_syntick()
    testbed.check_issuer(run_clients(testbed.request_echo))
    if testbed.node:
        testbed.node.stop()  # the program must notice by itself
    testbed.start_application(options=options, protocol=socket.IPPROTO_MPTCP)
    assert not any(testbed.request_echo(service) for service in SERVICES * 10)


def check_cookies_are_reset(testbed):
    """`syntick insert` refuses an unready server. If a filter answers all the same, no client may hang."""
    def send_request(service, _):
        with contextlib.suppress(ConnectionResetError):  # a busy filter leaves a SYN to Linux
            assert not testbed.request_echo(service)

    run_clients(send_request, 10)
    with testbed.filter_host.enter():
        assert testbed.filter_node.get_counters()["packets"]["syn_answered"] > 0


@pytest.mark.parametrize("mode", ["stock", "auto"])
def test_mptcp_member_joins_under_a_flood_and_behind_a_filter(testbed):
    options = {"backlog": FLOODED_BACKLOG, "options": [(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)]}
    testbed.start_application(**options)
    testbed.start_syntick()
    with testbed.use_cookies():
        assert any(run_clients(testbed.request_echo)) == (testbed.mode != "stock")
        member = testbed.create_listener(protocol=socket.IPPROTO_MPTCP, **options)
        Application(member, "echo")
        if testbed.node:
            wait_until(lambda: testbed.get_problems().count("uses MPTCP") == len(SERVICES), "the problems")
        assert not any(run_clients(testbed.request_echo, 10))
        if testbed.node is None:
            return
        testbed.start_filter()
        testbed.insert_filter()
        check_cookies_are_reset(testbed)
        close_listener(member)
        testbed.node.wait_until_ready()
        assert any(run_clients(testbed.request_echo))


def add_virtual_services(testbed, uses_mark=False):
    testbed.start_application(port=CONTAINER_PORT, namespace=testbed.create_container())
    if uses_mark:
        add_chain(testbed, "marks", "prerouting", f"tcp dport {SERVICE_PORT} meta mark set 7")
    for service, real_server, family_flags in zip(SERVICES, CONTAINER_SERVICES, ([], ["-6"])):
        selector = ["-f", 7, *family_flags] if uses_mark else ["-t", service]
        testbed.server.run_command("ipvsadm", "-A", *selector, "-s", "rr")
        testbed.server.run_command("ipvsadm", "-a", *selector, "-r", real_server, "-m")


def wait_for_ipvs_problems(testbed):
    wait_until(lambda: testbed.get_problems().count("IPVS forwards") == len(SERVICES), "the problems")


@pytest.mark.parametrize("mode", ["stock", "always"])
@pytest.mark.parametrize("uses_mark", [False, True], ids=["by_address", "by_mark"])
def test_ipvs_director_with_a_listener_keeps_its_sessions(testbed, uses_mark):
    director = testbed.start_application()
    add_virtual_services(testbed, uses_mark)
    sessions = [testbed.connect(service) for service in SERVICES]
    if testbed.mode != "stock":
        testbed.node = testbed.start_server(wait_for_ready=False)
        wait_for_ipvs_problems(testbed)
    for session in sessions * 3:
        check_echo(session)
    assert not any(run_clients(testbed.request_echo)) and director.peers == []


@pytest.mark.parametrize("mode", ["stock", "auto"])
def test_ipvs_director_keeps_its_sessions_under_a_flood_and_behind_a_filter(testbed):
    director = testbed.start_application(backlog=FLOODED_BACKLOG)
    testbed.start_syntick()
    with testbed.use_cookies():
        add_virtual_services(testbed)
        if testbed.node:
            wait_for_ipvs_problems(testbed)
        sessions = [testbed.connect(service) for service in SERVICES * 3]
        assert not any(run_clients(testbed.request_echo))
        testbed.start_filter()
        testbed.insert_filter()
        check_cookies_are_reset(testbed)
        for session in sessions * 3:
            check_echo(session)
    assert director.peers == []

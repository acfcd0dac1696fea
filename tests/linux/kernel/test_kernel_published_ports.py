"""A container's published port behind a filter, with a server on the host and one in the container."""

import ipaddress

import pytest

from linux.fleet import SERVICE_ROUTE
from support.echo_fleet import run_in_namespace
from support.kernel_host import SERVICES, check_echo
from support.linux_clients import RESET_ON_CLOSE, run_clients
from support.routed_host import (CLIENT_ADDRESSES, CONTAINER_PORT, CONTAINER_SERVICES, PUBLISHED_PORT,
                                 load_ruleset)
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow,
              pytest.mark.xfail(strict=True, reason="the host never sees the SYN")]

FORWARD_CHAIN = "table inet firewall {{ chain ban {{ type filter hook forward priority 0; {}; }}; }}"


@pytest.fixture
def mode():
    return "filter"


@pytest.fixture
def testbed(create_testbed):
    """The filter is not yet inserted."""
    testbed = create_testbed()
    testbed.container = testbed.create_container()
    load_ruleset(testbed.server, PUBLISHED_PORT)
    testbed.application = testbed.start_application(port=CONTAINER_PORT, namespace=testbed.container)
    with testbed.container.enter():
        testbed.start_server(*(f"--public-address={service}" for service in SERVICES),
                             services=CONTAINER_SERVICES)
    testbed.node = testbed.start_server(wait_for_ready=False)
    wait_until(lambda: testbed.get_problems().count("NAT forwards") == len(SERVICES), "the host's self-test")
    testbed.start_filter()
    return testbed


def open_session(testbed, service, port=0):
    client = testbed.connect(service, port)
    check_echo(client)
    return client


def list_entry_states(testbed):
    entries = map(str.split, testbed.server.run_command("cat", "/proc/net/nf_conntrack").splitlines())
    return [fields[5] for fields in entries
            if fields[2] == "tcp" and str(ipaddress.ip_address(fields[6][4:])) in CLIENT_ADDRESSES]


def abort_session(testbed, service, port):
    with open_session(testbed, service, port) as client:
        client.setsockopt(*RESET_ON_CLOSE)


def test_session_on_the_port_of_an_aborted_one_outlasts_the_old_entry(testbed):
    testbed.insert_filter()
    run_clients(lambda service, port: abort_session(testbed, service, port))
    clients = run_clients(lambda service, port: open_session(testbed, service, port))
    assert list_entry_states(testbed) == ["ESTABLISHED"] * len(clients)


def test_port_of_a_connection_from_before_the_insertion_can_be_reused(testbed):
    run_clients(lambda service, port: abort_session(testbed, service, port))
    testbed.insert_filter()
    testbed.check_issuer(run_clients(testbed.request_echo))


def check_refusal(testbed, service, port):
    with pytest.raises(ConnectionError):
        open_session(testbed, service, port)


def test_rules_of_the_host_reject_a_syn(testbed):
    testbed.insert_filter()
    load_ruleset(testbed.server, FORWARD_CHAIN.format("tcp flags syn / syn,ack reject with tcp reset"))
    run_clients(lambda service, port: check_refusal(testbed, service, port))
    assert not testbed.application.peers


def test_withdrawn_host_accepts_no_session(testbed):
    testbed.insert_filter()
    testbed.server.run_command(SERVICE_ROUTE, "withdraw")
    run_clients(lambda service, port: check_refusal(testbed, service, port))
    assert not testbed.application.peers


def test_withdraw_counts_sessions_on_reused_ports(testbed):
    testbed.insert_filter()
    run_clients(lambda service, port: abort_session(testbed, service, port))
    clients = run_clients(lambda service, port: open_session(testbed, service, port))
    result = run_in_namespace(testbed.server, SERVICE_ROUTE, "withdraw")
    assert f"would reset {len(clients)} sessions" in result.stderr

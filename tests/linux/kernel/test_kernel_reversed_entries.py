"""Known issues: beside a NAT chain, conntrack lists the server as a cookie connection's originator."""

import socket
import struct

import pytest

from harness.admin import parse_endpoint
from support.kernel_host import SERVICE_IPV4, SERVICE_PORT
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.routed_host import CLIENT_ADDRESSES
from support.waiting import TIMEOUT_S
from test_kernel_firewall import (MASQUERADE, NOT_SYN, REFUSAL_TIMEOUT_S, make_chain, replace_ruleset,
                                  run_service, try_request)

pytestmark = [pytest.mark.root, pytest.mark.slow, pytest.mark.parametrize("mode", ["filter"]),
              parametrize_trigger("has_nat", BrokenPromiseError, "the conntrack entry is reversed")]

SO_ORIGINAL_DST = 80


def test_original_destination_is_the_service(testbed, has_nat):
    replace_ruleset(testbed, make_chain("ct state invalid drop") + MASQUERADE * has_nat)
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    testbed.connect(SERVICE_IPV4)
    with listener.accept()[0] as connection:
        port, address = struct.unpack("!2xH4s8x", connection.getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16))
    destination = socket.inet_ntoa(address), port
    check_promise(destination == parse_endpoint(SERVICE_IPV4), f"SO_ORIGINAL_DST is {destination}")


def test_rule_on_the_direction_admits_a_client(testbed, has_nat):
    rule = f"tcp dport {SERVICE_PORT} ct direction reply drop"
    with run_service(testbed, make_chain(rule) + MASQUERADE * has_nat):
        timeout_s = REFUSAL_TIMEOUT_S if has_nat else TIMEOUT_S
        result = try_request(testbed, SERVICE_IPV4, CLIENT_ADDRESSES, timeout_s)
        check_promise(result == "served", f"{result=}, {testbed.get_problems()=}")


def test_ban_on_the_original_source_holds_after_the_syn(testbed, has_nat):
    """As a ban that is meant to cut off a client's open connections."""
    rule = f"{NOT_SYN} ct original ip saddr {CLIENT_ADDRESSES[0]} drop"
    with run_service(testbed, make_chain(rule) + MASQUERADE * has_nat):
        timeout_s = TIMEOUT_S if has_nat else REFUSAL_TIMEOUT_S
        result = try_request(testbed, SERVICE_IPV4, CLIENT_ADDRESSES, timeout_s)
        check_promise(result != "served", "the banned client was served")

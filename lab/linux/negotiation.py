"""Checks curl, and the options that the server's kernel has for a new connection."""

import concurrent.futures
import os
import socket

from harness.namespace import Namespace
from harness.waiting import TIMEOUT_S, wait_until
from linux.network import NARROW_PATH_ADDRESSES, NARROW_PATH_MTU, SERVICES, WORKSTATION_ADDRESSES
from linux.sessions import create_client_socket
from linux.testbed import Testbed

CLIENT_MSS = 1400
# Without timestamps, a cookie rounds the MSS down, at worst to this.
MIN_ROUNDED_MSS = 1220
TIMESTAMPS_OPTION_BYTES = 12
ASSUMED_RTT_MS = 100
# The kernel reads its clock again after the server's program has.
RTT_TOLERANCE_MS = 1
LARGE_RESPONSE_BYTES = 4000

SocketDetails = dict[str, str]


def read_socket_details(namespace: Namespace, selector: str) -> SocketDetails:
    """Return the words that `ss -ti` prints for the matching connection, as {name: value}."""
    output = namespace.run_command("ss", "-tinoH", "state", "established", selector)
    return {word.partition(":")[0]: word.partition(":")[2] for word in output.split()}


def _find_server_details(testbed: Testbed, selector: str) -> SocketDetails:
    details: SocketDetails = {}

    def search_servers() -> SocketDetails:
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            for result in pool.map(lambda host: read_socket_details(host.namespace, selector),
                                   testbed.network.servers):
                details.update(result)
        return details

    wait_until(search_servers, f"a server has the connection with {selector}")
    return details


def _check_options(testbed: Testbed, address: str, has_timestamps: bool,
                   is_filtered: bool) -> tuple[bool, str]:
    workstation = testbed.network.workstation.namespace
    with workstation.enter():
        client, service = create_client_socket(address)
    with client:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, CLIENT_MSS)
        client.settimeout(TIMEOUT_S)
        client.connect(service)
        endpoint = f"[{address}]:{client.getsockname()[1]}"
        own = read_socket_details(workstation, f"src {endpoint}")
        server = _find_server_details(testbed, f"dst {endpoint}")
    mss = int(server["mss"]) + TIMESTAMPS_OPTION_BYTES * has_timestamps
    rtt_excess_ms = float(server.get("minrtt", 0 if has_timestamps else ASSUMED_RTT_MS)) - ASSUMED_RTT_MS
    is_correct = ((mss == CLIENT_MSS if has_timestamps else MIN_ROUNDED_MSS <= mss <= CLIENT_MSS)
                  and server["wscale"].split(",") == own["wscale"].split(",")[::-1]
                  and "sack" in server and ("ts" in server) == has_timestamps
                  # Behind a filter the server has sent nothing, so any other sample would be false.
                  and (not is_filtered or 0 <= rtt_excess_ms <= RTT_TOLERANCE_MS))
    return is_correct, (f"MSS {mss} of {CLIENT_MSS}, wscale {server['wscale']} (client {own['wscale']}), "
                        f"{'' if 'sack' in server else 'no '}SACK, RTT sample {server.get('minrtt', 'none')}")


def _fetch_echo(workstation: Namespace, address: str, service: str, nonce_size: int = 16) -> bool:
    nonce = os.urandom(nonce_size // 2).hex()
    body = workstation.run_command("curl", "--silent", "--show-error", "--noproxy", "*",
                                   "--interface", address, f"http://{service}/echo/{nonce}")
    return body == f"{nonce} {address}"


def check_negotiation(testbed: Testbed, is_filtered: bool) -> None:
    path_name = "with the filter" if is_filtered else "without the filter"
    workstation = testbed.network.workstation.namespace
    for has_timestamps in (False, True):
        workstation.set_sysctl("net.ipv4.tcp_timestamps", int(has_timestamps))
        for family, address, service in zip(("IPv4", "IPv6"), WORKSTATION_ADDRESSES, SERVICES):
            is_correct, details = _check_options(testbed, address, has_timestamps, is_filtered)
            testbed.results.add_check(
                f"curl {path_name}, {family}, timestamps {'on' if has_timestamps else 'off'}",
                is_correct and _fetch_echo(workstation, address, service), details)
    # Linux does not probe for the path MTU by default, so only the ICMP error lets these responses through.
    is_delivered = all(_fetch_echo(workstation, address, service, LARGE_RESPONSE_BYTES)
                       for address, service in zip(NARROW_PATH_ADDRESSES, SERVICES))
    testbed.results.add_check(f"packet too big {path_name}", is_delivered,
                              f"{LARGE_RESPONSE_BYTES} bytes over an MTU of {NARROW_PATH_MTU}, IPv4 and IPv6")

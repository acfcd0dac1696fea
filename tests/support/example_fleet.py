"""The routing examples with `peer`, behind BIRD or FRR, and clients that keep sessions on them."""

import collections
import re
import time

from harness.admin import parse_endpoint
from harness.testbed import Testbed
from linux.fleet import Fleet
from linux.network import SERVICE_PORT, SERVICES, Network
from support.filter_tier import read_log
from support.frr import FILTER_ADDRESSES, ROUTER_CLASSES
from support.kernel_host import open_connection
from support.waiting import wait_until


def request_name(client):
    """Return the name of the server that answers."""
    client.sendall(b"GET /name HTTP/1.1\r\nHost: lab\r\n\r\n")
    response = b""
    while not (match := re.search(rb"\r\n\r\n(server\d)", response)):
        response += (data := client.recv(4096))
        assert data, "the server closed the connection"
    return match[1].decode()


class ExampleBed(Testbed):
    def __init__(self, log_directory, speaker):
        super().__init__(log_directory)
        self.speaker = speaker
        self.sessions = collections.defaultdict(list)  # by the server's name

    def create_fleet(self, server_count=3, **options):
        """The nodes' BIRDs and the applications run."""
        self.network = self.enter_context(Network(server_count))
        # Only the test may change a route, and BFD would after a stall of 150 ms.
        self.router = ROUTER_CLASSES[self.speaker](self.network.router, self.launcher, self.directory)
        self.shipped_configuration = self.router.configuration.read_text()
        self.router.configuration.write_text(
            re.sub(r"(rx interval|receive-interval) 10\b", r"\1 200", self.shipped_configuration))
        self.fleet = Fleet(self.network, self.launcher, self.directory, self.router, **options)
        self.servers, self.filter = self.fleet.servers, self.fleet.filter
        wait_until(lambda: all("Started" in read_log(self.launcher, f"{node.name}-bird")
                               for node in self.fleet.nodes), "the start of every BIRD")
        if self.speaker == "frr":
            self.filter.write_config(announce_address=FILTER_ADDRESSES)

    def start_fleet(self, **options):
        self.create_fleet(**options)
        self.fleet.start_daemons()
        wait_until(lambda: all(node.fetch_status() for node in self.fleet.nodes), "every daemon's start")
        self.fleet.create_keyring()
        self.wait_until_ready(*self.fleet.nodes)
        wait_until(lambda: self.router.count_bgp_sessions() == len(self.fleet.nodes), "every BGP session")
        self.router.wait_for_server_count(len(self.servers))

    def wait_until_ready(self, *nodes):
        """Also until each has the current feed of every peer."""
        def has_feeds(node):
            directory = node.fetch_status().get("directory") or {"peers": {}}
            return all(peer["state"] == "current" for peer in directory["peers"].values())

        for node in nodes:
            node.wait_until_ready()
        wait_until(lambda: all(map(has_feeds, nodes)), "every feed")

    def connect(self, service):
        return open_connection(self.network.workstation.namespace, (parse_endpoint(service)[0], SERVICE_PORT))

    def run_client(self, service):
        """A short session. Return its server's name."""
        with self.connect(service) as client:
            name = request_name(client)
            for _ in range(3):
                time.sleep(0.3)
                assert request_name(client) == name
        return name

    def open_sessions(self, count=60):
        for service in SERVICES * (count // 2):
            client = self.enter_context(self.connect(service))
            self.sessions[request_name(client)].append(client)

    def check_sessions(self):
        for name, clients in self.sessions.items():
            assert [request_name(client) for client in clients] == [name] * len(clients)

    def close_sessions(self, server):
        for client in self.sessions.pop(server.name):
            client.close()

    def count_forwarded_packets(self):
        return sum(server.fetch_status()["counters"]["forwarding"]["forwarded"] for server in self.servers)

    def check_moved_sessions(self):
        """Every session works, and some do only by forwarding."""
        old_count = self.count_forwarded_packets()
        self.check_sessions()
        assert self.count_forwarded_packets() > old_count

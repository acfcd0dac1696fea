"""P1 and P5 while a filter's process is dead, and its XDP program still answers SYNs."""

import collections
import itertools
import shutil
import signal
import subprocess
import time

import pytest
from scapy.layers.inet import TCP

from support.fleet import STEPS, Fleet
from support.frames import FilterLink
from support.processes import SYNTICK, NodeLauncher
from support.tunnel import TunnelClient, make_reply, make_syn, parse_packet
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.slow]

VALIDITY_S = 8
# A completion is sent this long before its cookie's window ends, in case the test is descheduled.
MARGIN_S = 2
# The steps that the process confirms before it is killed.
each_step = pytest.mark.parametrize("step_count", range(4), ids=["stable", *STEPS[:3]])


class RoutedFilterFleet(Fleet):
    """A simulated server, and an XDP filter whose route is a word in a file."""

    def __init__(self, directory, nodes, link):
        super().__init__(directory, nodes, ("--validity-s", VALIDITY_S, "--max-clock-skew-s", 1))
        self.route_path = directory / "route"
        self.route_path.write_text("in_path")
        self.commands = {"route_status_command": f"echo filter $(cat {self.route_path})",
                         "eject_command": f"printf ejected > {self.route_path}",
                         "restore_command": f"printf in_path > {self.route_path}"}
        self.link = link
        self._source_ports = itertools.count(2000)
        self.nodes["filter"] = link.start_filter(
            keyring=shutil.copy(self.master_path, self.get_source_path("filter")))
        self.start_node("server")

    def kill_filter_after(self, step_count):
        """Return the completion of a cookie that has the first key."""
        old_completion = self.request_completion()
        for step in STEPS[:step_count]:
            self.run_keys(step)
        self.nodes["filter"].stop(signal.SIGKILL)
        return old_completion

    def start_keys(self, *arguments):
        command = [SYNTICK, "keys", *arguments, *self.get_flags(), "--publish-command", self.publish_command]
        return subprocess.Popen(command)

    def request_completion(self):
        """Return None if the program passes the SYN."""
        syn = make_syn(NodeLauncher.SERVICES[0], source_port=next(self._source_ports))
        reply = parse_packet(self.link.exchange_packet(syn))
        return make_reply(reply) if reply[TCP].flags == "SA" else None

    def is_accepted(self, completion):
        server = self.nodes["server"]
        counts = server.get_counters()["completions"]
        client = TunnelClient(server.tunnel)
        with client.socket:
            client.send_packets(completion)
            wait_until(lambda: server.get_counters()["completions"] != counts, "the completion's count")
        return server.get_counters()["completions"]["valid"] > counts["valid"]


@pytest.fixture
def fleet(tmp_path, nodes, keyring_path):
    with FilterLink(nodes, keyring_path) as link:
        yield RoutedFilterFleet(tmp_path, nodes, link)


@each_step
def test_planned_rotation_keeps_every_cookie_of_a_dead_filter_valid(fleet, step_count):
    old_issuer = fleet.start_outside_filter()
    fleet.kill_filter_after(step_count)
    pending = collections.deque()

    def exchange_cookies(rotation):
        """While the filter is in the path, collect its cookies. Complete each near its window's end."""
        while True:
            due_s = time.monotonic() + VALIDITY_S - MARGIN_S
            if fleet.route_path.read_text() == "in_path" and (completion := fleet.request_completion()):
                pending.append((due_s, completion))
            while pending and pending[0][0] <= time.monotonic():
                due_s, completion = pending.popleft()
                assert fleet.is_accepted(completion) or time.monotonic() > due_s + MARGIN_S
            if rotation.poll() is not None:
                return rotation.returncode
            time.sleep(0.1)

    assert exchange_cookies(fleet.start_keys("rotate", "--exclude", "filter")) == 1
    assert exchange_cookies(fleet.start_keys("rotate", "--timeout", "1")) == 1
    assert fleet.read_master()["generation"] == 1 + step_count
    fleet.route_path.write_text("removed")
    assert exchange_cookies(fleet.start_keys("rotate", "--exclude", "filter")) == 0
    assert all(fleet.is_accepted(completion) for _, completion in pending)
    assert fleet.nodes["server"].get_counters()["completions"]["valid"] > 0
    assert not fleet.is_cookie_accepted(old_issuer, fleet.nodes["server"])


@each_step
def test_emergency_rotation_ejects_a_dead_filter_whose_cookies_it_voids(fleet, step_count):
    completions = [fleet.kill_filter_after(step_count), fleet.request_completion()]
    assert fleet.start_keys("rotate", "--emergency", "--timeout", "3").wait() == 1
    assert fleet.route_path.read_text() == "ejected"
    assert not any(map(fleet.is_accepted, completions))
    wait_until(lambda: fleet.request_completion() is None, "the lease to end", timeout_s=30)


def test_a_paused_filter_drops_the_old_key_by_itself(fleet):
    old_issuer = TunnelClient(fleet.start_outside_filter().tunnel)
    for step in STEPS[:3]:
        fleet.run_keys(step)
    expiry_s = fleet.read_master()["key"][0]["expiry_unix_time_ms"] / 1000
    time.sleep(max(expiry_s - MARGIN_S - time.time(), 0))
    node = fleet.nodes["filter"]
    node.process.send_signal(signal.SIGSTOP)
    with old_issuer.socket:
        early, late = (make_reply(old_issuer.exchange_packet(make_syn(service)))
                       for service in NodeLauncher.SERVICES)
    fleet.link.exchange_packet(early)
    time.sleep(expiry_s + 0.05 - time.time())
    fleet.link.exchange_packet(late)
    assert fleet.is_accepted(fleet.request_completion())
    node.process.send_signal(signal.SIGCONT)
    assert node.get_counters()["completions"] == {"valid": 1, "invalid": 1, "skipped": 0}

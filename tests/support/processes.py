"""Runs the binaries: one-shot commands, and nodes with their admin endpoints."""

import functools
import json
import select
import signal
import subprocess

from drivers.guest import is_in_guest
from harness import processes
from harness.admin import request_path
from harness.daemons import format_service_flags
from harness.host import BIN_DIRECTORY, get_own_loopback_address
from harness.launcher import Launcher
from support.waiting import TIMEOUT_S, wait_until

SYNTICK = BIN_DIRECTORY / "syntick"
SYNTICK_LAB = BIN_DIRECTORY / "syntick-lab"
# An emulated guest takes up to a minute to verify the server's BPF programs.
START_TIMEOUT_S = 60 if is_in_guest() else TIMEOUT_S

run_command = functools.partial(processes.run_command, timeout_s=TIMEOUT_S)


def run_syntick(*arguments, **options):
    return run_command(SYNTICK, *arguments, **options)


class Node:
    """A running daemon. `listening` is its "listening" event."""

    def __init__(self, process):
        self.process = process
        self.listening = None

    @property
    def admin(self):
        return self.listening["admin"]

    @property
    def tunnel(self):
        return self.listening["tunnel"]

    def wait_until_listening(self):
        is_readable = select.select([self.process.stdout], [], [], START_TIMEOUT_S)[0]
        line = self.process.stdout.readline() if is_readable else b""
        assert line, f"no listening event from {self.process.args}: {self.read_log()}"
        self.listening = json.loads(line)

    def wait_until_ready(self):
        wait_until(self.is_ready, f"{self.admin} to be ready")

    def request_path(self, path, method="GET"):
        return request_path(self.admin, path, method, TIMEOUT_S)

    def is_ready(self):
        return self.request_path("/ready").status == 200

    def get_status(self):
        return json.loads(self.request_path("/status").body)

    def get_counters(self):
        return self.get_status()["counters"]

    def read_log(self):
        return self.process.read_log()

    def stop(self, signal_number=signal.SIGTERM):
        try:
            return self.process.stop(signal_number, TIMEOUT_S)
        finally:
            self.process.stdout.close()


class NodeLauncher(Launcher):
    """Starts nodes on free loopback ports, by default with one shared keyring and SERVICES."""

    SERVICES = ("192.0.2.1:443", "[2001:db8::1]:443")

    def __init__(self, directory, keyring_path):
        super().__init__(directory)
        self._keyring_path = keyring_path
        self._nodes = []

    def start_command(self, *command, environment=None, wait_for_ready=True):
        if environment:
            command = ["env", *(f"{name}={value}" for name, value in environment.items()), *command]
        node = Node(self.start_process(f"node-{len(self._nodes)}", None, *command, stdout=subprocess.PIPE))
        self._nodes.append(node)
        node.wait_until_listening()
        if wait_for_ready:
            node.wait_until_ready()
        return node

    def start_filter(self, *arguments, **options):
        return self._start_tunnel_node([SYNTICK, "filter", *arguments], **options)

    def start_server(self, *arguments, app="echo", **options):
        """Start a simulated server."""
        return self._start_tunnel_node([SYNTICK_LAB, "server", "--app", app, *arguments], **options)

    def stop_nodes(self):
        """Fail if a node crashed, or if a sanitizer reported an error at its exit."""
        exit_codes = [node.stop() for node in self._nodes]
        self.close_descriptor_stores()
        for node, exit_code in zip(self._nodes, exit_codes):
            assert exit_code in (0, -signal.SIGKILL), f"exit code {exit_code}: {node.read_log()}"

    def _start_tunnel_node(self, command, keyring=None, services=SERVICES, **options):
        command += ["--keyring", keyring or self._keyring_path, *format_service_flags(services)]
        for flag in ("--tunnel-listen", "--admin-listen"):
            if flag not in command:
                command += [flag, f"{get_own_loopback_address()}:0"]
        return self.start_command(*command, **options)

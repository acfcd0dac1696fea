"""One interface to a guest and to a network namespace, so that either can be the filter or the server."""

import contextlib
import json
import pathlib
import signal
import socket

from drivers.guest import GUEST_SHARED_DIRECTORY, boot_guest
from harness import processes
from harness.admin import DEFAULT_ADMIN_PORT
from support.waiting import wait_until

# Longer than the agent's timeout for a command.
REPLY_TIMEOUT_S = 120
START_TIMEOUT_S = 60
EXIT_TIMEOUT_S = 60


def get_script_command(name):
    return ["/usr/bin/python3", "-I", "-S", pathlib.Path(__file__).with_name(name)]


class Machine:
    """The machine's processes see the host's `directory` as `shared_directory`."""

    def __init__(self, stream, directory, shared_directory):
        stream.settimeout(REPLY_TIMEOUT_S)
        self._stream, self._replies = stream, stream.makefile()
        self.directory, self.shared_directory = directory, pathlib.Path(shared_directory)

    def call_agent(self, *request):
        self._stream.sendall(json.dumps(request, default=str).encode() + b"\n")
        line = self._replies.readline()
        if not line or line.startswith("Traceback"):
            raise RuntimeError(f"{request} failed; see {self.directory}: {self._replies.read()}")
        return json.loads(line)

    def run_command(self, *command, standard_input="", expected_code=0):
        """Return the standard output and error. Check the exit code, unless `expected_code` is None."""
        code, output, errors = self.call_agent("run_command", list(map(str, command)), standard_input)
        assert expected_code in (None, code), f"{command} exited with {code}: {errors}{standard_input}"
        return output + errors

    def run_ip(self, *commands):
        return self.run_command("ip", "-batch", "-", standard_input="\n".join(commands) + "\n")

    def start_process(self, name, *command):
        process_id = self.call_agent("start_process", list(map(str, command)),
                                     self.shared_directory / f"{name}.log")
        return Process(self, process_id, self.directory / f"{name}.log")


class Process:
    """The status methods are for a node that listens on DEFAULT_ADMIN_PORT."""

    def __init__(self, machine, process_id, log_path):
        self._machine, self._process_id, self._log_path = machine, process_id, log_path

    def read_log(self):
        return self._log_path.read_text(errors="replace")

    def send_signal(self, signal_number):
        self._machine.call_agent("send_signal", self._process_id, signal_number)

    def get_exit_code(self):
        return self._machine.call_agent("get_exit_code", self._process_id)

    def stop(self, signal_number=signal.SIGTERM):
        self.send_signal(signal.SIGCONT)
        self.send_signal(signal_number)
        wait_until(lambda: self.get_exit_code() is not None, "the process to exit", timeout_s=EXIT_TIMEOUT_S)
        return self.get_exit_code()

    def request_path(self, path):
        """Return the HTTP status, which is None before the node listens, and the body."""
        assert self.get_exit_code() is None, f"exit code {self.get_exit_code()}: {self.read_log()}"
        return self._machine.call_agent("request_path", DEFAULT_ADMIN_PORT, path)

    def is_ready(self):
        return self.request_path("/ready")[0] == 200

    def wait_until_ready(self):
        wait_until(self.is_ready, f"the node of {self._log_path} to be ready", timeout_s=START_TIMEOUT_S)

    def get_status(self):
        return json.loads(self.request_path("/status")[1])

    def get_counters(self):
        return self.get_status()["counters"]


@contextlib.contextmanager
def start_guest_machine(directory, kernel_name, tap_namespace, cards):
    with boot_guest(kernel_name, get_script_command("agent.py"), directory, tap_namespace, cards) as stream:
        yield Machine(stream, directory, GUEST_SHARED_DIRECTORY)


@contextlib.contextmanager
def start_namespace_machine(directory, namespace):
    stream, agent_stream = socket.socketpair()
    with agent_stream:
        agent = processes.Process(namespace.wrap_command(*get_script_command("agent.py")), stdin=agent_stream,
                                  stdout=agent_stream, stderr=agent_stream)
    with agent, stream:
        try:
            yield Machine(stream, directory, directory)
        finally:
            agent.kill()

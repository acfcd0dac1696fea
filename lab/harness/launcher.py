"""Child processes in namespaces. None outlives the lab, even if the lab is killed."""

import pathlib
import subprocess

from harness.errors import LabError
from harness.namespace import Namespace
from harness.processes import describe_exit, tie_to_parent
from harness.waiting import wait_until

Process = subprocess.Popen[bytes]


class Launcher:
    """Use it in a `with` statement, from the main thread: Linux ties the parent-death signal to a thread."""

    def __init__(self, log_directory: pathlib.Path) -> None:
        self._log_directory = log_directory
        self._names: dict[Process, str] = {}

    def __enter__(self) -> "Launcher":
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self._names:
            process.kill()
        for process in self._names:
            process.wait()

    def get_log_path(self, name: str) -> pathlib.Path:
        return self._log_directory / f"{name}.log"

    def start_process(self, name: str, namespace: Namespace, *command: object,
                      uses_pipes: bool = False) -> Process:
        # A process group of its own keeps a terminal's SIGINT away from the child. A session of its own would
        # also make it a scheduler autogroup, within which `nice` has no effect.
        with self.get_log_path(name).open("ab") as log:
            process = subprocess.Popen(
                tie_to_parent(namespace.wrap_command(*command)), process_group=0,
                stdin=subprocess.PIPE if uses_pipes else subprocess.DEVNULL,
                stdout=subprocess.PIPE if uses_pipes else log, stderr=log)
        self._names[process] = name
        return process

    def wait_for_exit(self, process: Process, expected_status: int = 0) -> None:
        """Raise LabError unless `process` exits with `expected_status`, which is -N for signal N."""
        wait_until(lambda: process.poll() is not None, f"{self._names[process]} exits")
        if process.returncode != expected_status:
            raise LabError(self._describe_exit(process))
        del self._names[process]

    def stop_process(self, process: Process) -> None:
        process.terminate()
        self.wait_for_exit(process)

    def kill_process(self, process: Process) -> None:
        process.kill()
        process.wait()
        del self._names[process]

    def check_processes(self) -> None:
        """Raise LabError if a process has failed."""
        for process in self._names:
            if process.poll():
                raise LabError(self._describe_exit(process))

    def _describe_exit(self, process: Process) -> str:
        name = self._names[process]
        return describe_exit(name, process.returncode, self.get_log_path(name))

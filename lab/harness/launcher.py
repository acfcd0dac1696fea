"""A group of named child processes, each with a log file, that end together."""

import pathlib
import signal
import subprocess
from typing import Any

from harness.admin import fetch_status
from harness.descriptor_store import DescriptorStore
from harness.errors import LabError
from harness.namespace import Namespace
from harness.processes import Process as Process
from harness.waiting import TIMEOUT_S, wait_until


class Launcher:
    """The end of a `with` block kills the remaining processes."""

    def __init__(self, log_directory: pathlib.Path) -> None:
        self._log_directory = log_directory
        self._processes: list[Process] = []
        self._descriptor_stores: dict[str, DescriptorStore] = {}

    def __enter__(self) -> "Launcher":
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self._processes:
            process.kill()
        for process in self._processes:
            process.wait()
        self.close_descriptor_stores()

    def close_descriptor_stores(self) -> None:
        while self._descriptor_stores:
            self._descriptor_stores.popitem()[1].close()

    def close_descriptor_store(self, unit_name: str) -> None:
        self._descriptor_stores.pop(unit_name).close()

    def get_descriptor_store(self, unit_name: str) -> DescriptorStore:
        if unit_name not in self._descriptor_stores:
            self._descriptor_stores[unit_name] = DescriptorStore()
        return self._descriptor_stores[unit_name]

    def get_log_path(self, name: str) -> pathlib.Path:
        return self._log_directory / f"{name}.log"

    def start_process(self, name: str, namespace: Namespace | None, *command: object,
                      uses_pipes: bool = False, **options: Any) -> Process:
        """Without `namespace`, the process runs in the calling thread's. `options` are for Popen."""
        if uses_pipes:
            options |= {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = Process(namespace.wrap_command(*command) if namespace else command, self.get_log_path(name),
                          **options)
        self._processes.append(process)
        return process

    def wait_for_exit(self, process: Process, expected_status: int = 0, timeout_s: float = TIMEOUT_S) -> None:
        """Raise LabError unless `process` exits with `expected_status`, which is -N for signal N."""
        wait_until(lambda: process.poll() is not None, f"{process.name} exits", timeout_s=timeout_s)
        if process.returncode != expected_status:
            raise LabError(process.describe_exit())
        self._processes.remove(process)

    def wait_until_ready(self, namespace: Namespace, admin_endpoint: str,
                         timeout_s: float = TIMEOUT_S) -> None:
        """Wait for the daemon at `admin_endpoint`. Raise LabError as soon as any process has failed."""
        def is_ready() -> bool:
            self.check_processes()
            return bool(fetch_status(admin_endpoint).get("ready"))

        with namespace.enter():
            wait_until(is_ready, f"{admin_endpoint} is ready", timeout_s)

    def stop_process(self, process: Process) -> None:
        process.terminate()
        self.wait_for_exit(process)

    def kill_process(self, process: Process) -> None:
        process.stop(signal.SIGKILL)
        self._processes.remove(process)

    def check_processes(self) -> None:
        """Raise LabError if a process has failed."""
        for process in self._processes:
            if process.poll():
                raise LabError(process.describe_exit())

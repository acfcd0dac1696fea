"""Applies the faults and one rotation to a deployment under flood, while the clients fill a Record."""

import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from audit.deployments import CLOCK_OFFSETS_S, FILTER, SERVERS
from audit.raw_clients import RawClients
from audit.socket_clients import run_attempt, run_session
from support.processes import SYNTICK, NodeLauncher
from support.waiting import wait_until

# The faults take about 45 s and must end before the old key does, so the minimum is 60.
VALIDITY_S = int(os.environ.get("SYNTICK_AUDIT_VALIDITY_S", 120))
MAX_CLOCK_SKEW_S = 5
ROTATION_START_S = 4
LOAD_END_S = ROTATION_START_S + VALIDITY_S + MAX_CLOCK_SKEW_S + 9
SESSION_COUNT = 24
ATTEMPT_RATE = 40
PROBE_RATE = 5
FAULT_DURATION_S = 1.5
OVERLOAD_DURATION_S = 4
# The stop is shorter than the 80 ms after which the XDP program bypasses a worker.
OVERLOAD_STOP_S, OVERLOAD_RUN_S = 0.06, 0.0005


class Timeline:
    def __init__(self, deployment, launcher, keyring_path, record):
        self._deployment = deployment
        self._launcher = launcher
        self._keyring_path = keyring_path
        self._record = record
        self._executor = ThreadPoolExecutor(max_workers=4096)
        self._futures = []

    def run_audit(self):
        old_keyring_path = shutil.copy(self._keyring_path, self._keyring_path.with_name("old-keyring.toml"))
        old_issuer = self._launcher.start_filter(keyring=old_keyring_path)
        stop_event = threading.Event()
        self._deployment.start_flood()
        with RawClients(self._record, old_issuer) as raw_clients, self._executor:
            try:
                for index in range(SESSION_COUNT):
                    self._start_task(run_session, self._record, NodeLauncher.SERVICES[index % 2], index,
                                     stop_event)
                clients = [self._start_task(self._start_attempts),
                           self._start_task(self._start_probes, raw_clients)]
                self._apply_events()
                for future in clients:
                    future.result()
                self._record.sleep_until(LOAD_END_S + 2)
                self._kill_server_with_sessions()
            finally:
                stop_event.set()
        for future in self._futures:
            future.result()

    def _start_task(self, function, *arguments):
        self._futures.append(future := self._executor.submit(function, *arguments))
        return future

    def _start_attempts(self):
        time_s, attempts = self._record.get_time_s(), []
        while (time_s := time_s + random.expovariate(ATTEMPT_RATE)) < LOAD_END_S:
            self._record.sleep_until(time_s)
            service = random.choice(NodeLauncher.SERVICES)
            attempts.append(self._start_task(run_attempt, self._record, service, time_s))
        wait(attempts)

    def _start_probes(self, clients):
        for time_s in (index / PROBE_RATE for index in range(LOAD_END_S * PROBE_RATE)):
            self._record.sleep_until(time_s)
            max_delay_s = max(0, min(VALIDITY_S - 1, LOAD_END_S - time_s - 2))
            # Later holds are random, or hundreds of threads would wake together and delay the attempts.
            hold_s = max_delay_s if max_delay_s == VALIDITY_S - 1 else random.random() * max_delay_s
            self._start_task(clients.run_held_probe, hold_s)
            self._start_task(clients.run_replay_probe, random.random() * max_delay_s)
            self._start_task(clients.run_forgery_probe)
            self._start_task(clients.run_old_secret_probe)

    def _apply_events(self):
        self._record.sleep_until(ROTATION_START_S / 2)
        self._deployment.set_filter_inserted(True)
        self._record.sleep_until(ROTATION_START_S)
        self._start_task(self._rotate_keys)
        wait_until(lambda: self._record.select_entries("rotation", event="retire"), "the retire step")
        faults = [(self._remove_filter, FILTER), (self._step_clock, FILTER), (self._step_clock, SERVERS[2])]
        faults += itertools.product([self._pause_node, self._partition_node, self._overload_node],
                                    [FILTER, SERVERS[0]])
        faults += [(self._restart_node, FILTER)] * 2
        if self._deployment.SESSIONS_SURVIVE_SERVER_KILL:
            faults += [(self._restart_node, name) for name in SERVERS[1:]]
        for apply_fault, name in faults:
            with self._record.add_entry("fault", name=apply_fault.__name__.strip("_"), node=name):
                apply_fault(name)
            time.sleep(1)
        self._record.sleep_until(self._record.get_time_s() + 3)
        self._sample_nodes("after_faults")
        wait_until(lambda: self._record.select_entries("rotation", event="purge"), "the purge step",
                   timeout_s=LOAD_END_S)
        self._sample_nodes("after_rotation")
        for name in SERVERS:  # to before the old key's expiry
            self._deployment.clocks[name].set_offset(CLOCK_OFFSETS_S[name] - MAX_CLOCK_SKEW_S)

    def _rotate_keys(self):
        command = [SYNTICK, "keys", "rotate", "--keyring", self._keyring_path, "--json", "--timeout", "30",
                   "--inventory", self._deployment.inventory_path]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            for event in map(json.loads, process.stdout):
                with self._record.add_entry("rotation", event=event["event"]):
                    pass
        assert process.returncode == 0, f"keys rotate exited with {process.returncode}"

    def _sample_nodes(self, label):
        for name, node in self._deployment.nodes.items():
            with self._record.add_entry("sample", label=label, node=name) as entry:
                status = node.get_status()
                entry.resident_bytes, entry.counters = status["resident_bytes"], status["counters"]

    def _remove_filter(self, _):
        self._deployment.set_filter_inserted(False)
        time.sleep(FAULT_DURATION_S)
        self._deployment.set_filter_inserted(True)

    def _step_clock(self, name):
        self._deployment.clocks[name].set_offset(-CLOCK_OFFSETS_S[name])
        time.sleep(FAULT_DURATION_S)
        self._deployment.clocks[name].set_offset(CLOCK_OFFSETS_S[name])

    def _pause_node(self, name, duration_s=FAULT_DURATION_S):
        self._deployment.nodes[name].process.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        self._deployment.nodes[name].process.send_signal(signal.SIGCONT)

    def _partition_node(self, name):
        self._deployment.set_partitioned(name, True)
        time.sleep(FAULT_DURATION_S)
        self._deployment.set_partitioned(name, False)

    def _overload_node(self, name):
        node = self._deployment.nodes[name]
        self._deployment.set_filter_inserted(name == FILTER)
        with self._record.add_entry("overload", node=name) as entry:
            shed_count = node.get_counters()["packets"]["shed"]
            while self._record.get_time_s() < entry.start_s + OVERLOAD_DURATION_S:
                self._pause_node(name, OVERLOAD_STOP_S)
                time.sleep(OVERLOAD_RUN_S)
            entry.shed_count = node.get_counters()["packets"]["shed"] - shed_count
        self._deployment.set_filter_inserted(True)

    def _restart_node(self, name):
        self._deployment.kill_node(name)
        time.sleep(FAULT_DURATION_S / 2)
        self._deployment.start_node(name)
        self._deployment.set_filter_inserted(True)

    def _kill_server_with_sessions(self):
        """Last, because a simulated server loses its sessions and its replay set."""
        with self._record.add_entry("final_kill"):
            self._restart_node(SERVERS[0])
        time.sleep(FAULT_DURATION_S)

"""Applies the faults and one rotation to a deployment under flood, while the clients fill a Record."""

import gc
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from audit.deployments import CLOCK_OFFSETS_S, FILTER, SERVERS
from audit.raw_clients import RawClients
from audit.scheduling import pin_thread, raise_priority, start_pinned
from audit.socket_clients import MAX_HOLD_S, RESPONSE_TIMEOUT_S, run_attempt, run_session, run_slow_attempt
from support.processes import SYNTICK, NodeLauncher, run_syntick
from support.waiting import wait_until

# The faults take about 45 s and must end before the old key does, so the minimum is 60.
VALIDITY_S = int(os.environ.get("SYNTICK_AUDIT_VALIDITY_S", 120))
MAX_CLOCK_SKEW_S = 5
ROTATION_START_S = 4
SLOT_LENGTH_S = VALIDITY_S / 2 + 2 * MAX_CLOCK_SKEW_S
SLOT_END_S = ROTATION_START_S + 10  # each node activates when its own clock gets there
LAST_ACTIVATION_S = SLOT_END_S - min(CLOCK_OFFSETS_S.values())
LOAD_END_S = SLOT_END_S + VALIDITY_S + MAX_CLOCK_SKEW_S + 9
SESSION_COUNT = 24
ATTEMPT_RATE = int(os.environ.get("SYNTICK_AUDIT_ATTEMPT_RATE", 40))
SLOW_ATTEMPT_RATE = 25
PROBE_RATE = 5
INITIAL_THREAD_COUNT = 1500
HEARTBEAT_INTERVAL_S = 0.01
FAULT_DURATION_S = 1.5
OVERLOAD_DURATION_S = 4
# The stop is shorter than the time after which the tunnel's router bypasses a filter.
OVERLOAD_STOP_S, OVERLOAD_RUN_S = 0.06, 0.0005


def wait_for_tasks(futures):
    """concurrent.futures.wait locks every future at once, which delays the start of the last ones."""
    for future in futures:
        future.exception()


class Timeline:
    def __init__(self, deployment, launcher, keyring_path, record):
        self._deployment = deployment
        self._launcher = launcher
        self._keyring_path = keyring_path
        self._record = record
        self._executor = ThreadPoolExecutor(max_workers=4096, initializer=pin_thread)
        self._futures = []

    def create_threads(self):
        """The executor waits for each new thread under its lock, which would delay the attempts."""
        barrier = threading.Barrier(INITIAL_THREAD_COUNT)
        with raise_priority():
            wait_for_tasks([self._executor.submit(barrier.wait) for _ in range(INITIAL_THREAD_COUNT)])

    def run_audit(self):
        old_keyring_path = shutil.copy(self._keyring_path, self._keyring_path.with_name("old-keyring.toml"))
        old_issuer = self._launcher.start_filter(keyring=old_keyring_path)
        attempts_stop_event, stop_event = threading.Event(), threading.Event()
        gc.disable()  # a collection stops every client
        self._deployment.callback(gc.enable)
        self._deployment.callback(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(0.1)  # each thread that waits for the interpreter's lock wakes this often
        self._deployment.start_flood()
        raw_clients = start_pinned(RawClients, self._record, old_issuer)
        with raise_priority(), raw_clients, self._executor:
            try:
                self._start_task(self._measure_stalls, stop_event)
                for index in range(SESSION_COUNT):
                    self._start_task(run_session, self._record, NodeLauncher.SERVICES[index % 2], index,
                                     stop_event)
                attempts = self._start_task(self._start_attempts, attempts_stop_event)
                probes = self._start_task(self._start_probes, raw_clients)
                self._apply_events()
                probes.result()
                if self._deployment.HAS_LINUX_NODES:
                    self._roll_back_server(SERVERS[1])
                attempts_stop_event.set()
                attempts.result()
                self._kill_server_with_sessions()
                with self._record.add_entry("generators", receive_drops=raw_clients.count_receive_drops(),
                                            receive_delay_s=raw_clients.max_receive_delay_s,
                                            flood_share=self._deployment.measure_flood_share()):
                    pass
            finally:
                attempts_stop_event.set()
                stop_event.set()

    def raise_task_errors(self):
        """Apart from run_audit, because a task's timeout means nothing in an invalid run."""
        for future in self._futures:
            future.result()

    def _start_task(self, function, *arguments):
        self._futures.append(future := self._executor.submit(function, *arguments))
        return future

    def _measure_stalls(self, stop_event):
        """All clients share one interpreter, so what delays this thread delays them too."""
        with self._record.add_entry("heartbeat", max_stall_s=0) as entry:
            while not stop_event.is_set():
                wake_s = self._record.get_time_s() + HEARTBEAT_INTERVAL_S
                self._record.sleep_until(wake_s)
                entry.max_stall_s = max(entry.max_stall_s, self._record.get_time_s() - wake_s)

    def _start_attempts(self, stop_event):
        time_s, attempts = self._record.get_time_s(), []
        while not stop_event.is_set():
            self._record.sleep_until(time_s := time_s + random.expovariate(ATTEMPT_RATE))
            service = random.choice(NodeLauncher.SERVICES)
            attempts.append(self._start_task(run_attempt, self._record, service, time_s))
        wait_for_tasks(attempts)

    def _start_probes(self, clients):
        probes = []
        for time_s in (index / PROBE_RATE for index in range(LOAD_END_S * PROBE_RATE)):
            self._record.sleep_until(time_s)
            max_delay_s = max(0, min(VALIDITY_S - 1, LOAD_END_S - time_s - 2))
            # Later holds are random, or hundreds of threads would wake together and delay the attempts.
            hold_s = max_delay_s if max_delay_s == VALIDITY_S - 1 else random.random() * max_delay_s
            tasks = [(clients.run_held_probe, hold_s),
                     (clients.run_replay_probe, random.random() * max_delay_s),
                     (clients.run_forgery_probe,), (clients.run_old_secret_probe,),
                     (clients.run_early_segment_probe,), (clients.run_dead_session_probe,)]
            if self._deployment.SLOW_SERVICE:
                tasks += self._list_slow_attempts(time_s)
            probes += itertools.starmap(self._start_task, tasks)
        wait_for_tasks(probes)

    def _list_slow_attempts(self, time_s):
        """One in each of the first seconds waits for longer than a server may hold it."""
        timeouts_s = [RESPONSE_TIMEOUT_S] * (SLOW_ATTEMPT_RATE // PROBE_RATE)
        if time_s.is_integer() and time_s + MAX_HOLD_S < LOAD_END_S:
            timeouts_s[0] = MAX_HOLD_S + 5
        return [(run_slow_attempt, self._record, service, timeout_s) for timeout_s in timeouts_s
                for service in (self._deployment.SLOW_SERVICE, self._deployment.STOCK_SLOW_SERVICE)]

    def _apply_events(self):
        self._record.sleep_until(ROTATION_START_S / 2)
        self._deployment.set_filter_inserted(True)
        self._record.sleep_until(ROTATION_START_S)
        self._start_task(self._rotate_keys)
        wait_until(lambda: self._record.select_entries("rotation", event="retire"), "the retire step")
        faults = [(self._remove_filter, FILTER), (self._step_clock, FILTER), (self._step_clock, SERVERS[2])]
        faults += itertools.product([self._pause_node, self._partition_node, self._overload_node],
                                    [FILTER, SERVERS[0]])
        faults += [(self._restart_node, FILTER), (self._restart_node_without_source, FILTER)]
        if self._deployment.HAS_LINUX_NODES:
            faults += [(self._restart_node, SERVERS[1]), (self._restart_node_without_source, SERVERS[2])]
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
        command = [SYNTICK, "keys", "rotate", *self._deployment.fleet_flags, "--json", "--timeout", "30"]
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

    def _restart_node_without_source(self, name):
        """Every source is lost, and `keys publish` restores them while the rotation waits."""
        for source_path in map(self._deployment.get_source_path, self._deployment.nodes):
            source_path.unlink()
        self._deployment.kill_node(name)
        self._deployment.start_node(name, wait_for_ready=False)
        self._deployment.set_filter_inserted(True)
        time.sleep(FAULT_DURATION_S)
        with self._record.add_entry("publication", was_ready=self._deployment.nodes[name].is_ready()):
            run_syntick("keys", "publish", *self._deployment.fleet_flags)
            self._deployment.nodes[name].wait_until_ready()

    def _roll_back_server(self, name):
        """Return a server to stock Linux and roll it out again. No raw client may hold a cookie."""
        with self._record.add_entry("rollback"):
            self._deployment.set_filter_inserted(False)
            self._deployment.detach_server(name)
            time.sleep(FAULT_DURATION_S)
            self._deployment.start_node(name)
            time.sleep(FAULT_DURATION_S)
            self._deployment.set_filter_inserted(True)

    def _kill_server_with_sessions(self):
        """Last, because a simulated server loses its sessions and its replay set."""
        with self._record.add_entry("final_kill"):
            self._restart_node(SERVERS[0])
        time.sleep(FAULT_DURATION_S)

"""Keeps the audit's own clients on schedule on a busy machine. Threads inherit these settings."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

CLIENT_NICENESS = -10
# Without kernel preemption, no priority helps on a CPU that dumps the conntrack table or creates a large BPF
# map (journal/bugs/audit-clients-stall.md). The load, the applications and BIRD therefore have CPUs on which
# no fleet runs a daemon of syntick or a command.
ALL_CPUS = sorted(os.sched_getaffinity(0))
TRAFFIC_CPUS = ALL_CPUS[len(ALL_CPUS) // 2:]
COMMAND_CPUS = ALL_CPUS[:len(ALL_CPUS) // 2] or ALL_CPUS


@contextlib.contextmanager
def use_cpus(cpus):
    """Confine the calling thread to `cpus`. The processes that it starts stay there."""
    old_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, old_cpus)


@contextlib.contextmanager
def raise_priority():
    niceness = os.getpriority(os.PRIO_PROCESS, 0)
    os.setpriority(os.PRIO_PROCESS, 0, CLIENT_NICENESS)
    try:
        yield
    finally:
        os.setpriority(os.PRIO_PROCESS, 0, niceness)


def pin_thread():
    """On several CPUs, the threads' contention for the interpreter's lock can saturate the machine."""
    cpus = sorted(os.sched_getaffinity(os.getpid()))
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    os.sched_setaffinity(0, [cpus[-1 - worker_index % len(cpus)]])


def start_pinned(function, *arguments):
    """Return the result of `function`, whose threads are pinned and have the raised priority."""
    with raise_priority(), ThreadPoolExecutor(initializer=pin_thread) as executor:
        return executor.submit(function, *arguments).result()

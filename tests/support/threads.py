"""Blocks one thread of a process, as a system call that waits for a lock does."""

import contextlib
import ctypes
import os
import pathlib

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x4000_0000  # __WALL


@contextlib.contextmanager
def pause_thread(process_id, name):
    def call_ptrace(request):
        assert ctypes.CDLL(None).ptrace(request, thread_id, None, None) == 0

    [thread_id] = [int(path.parent.name) for path in pathlib.Path(f"/proc/{process_id}/task").glob("*/comm")
                   if path.read_text() == f"{name}\n"]
    call_ptrace(PTRACE_SEIZE)
    call_ptrace(PTRACE_INTERRUPT)
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield thread_id
    finally:
        call_ptrace(PTRACE_DETACH)

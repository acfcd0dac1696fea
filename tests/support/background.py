"""Load that runs beside the body of a test."""

import concurrent.futures
import contextlib
import threading


@contextlib.contextmanager
def repeat_in_background(function, interval_s=0):
    """A thread calls `function` after each `interval_s`. The end of the `with` block raises its error."""
    is_stopping = threading.Event()

    def repeat_function():
        while not is_stopping.wait(interval_s):
            function()

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_function)
        try:
            yield
        finally:
            is_stopping.set()
    future.result()

"""Polling with a timeout that is generous enough for sanitizers on a busy machine."""

import time

TIMEOUT_S = 30


def wait_until(condition, description="the condition", timeout_s=TIMEOUT_S):
    """Return the first truthy result of `condition()`, or fail after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s waiting for {description}"
        time.sleep(0.02)
    return result

"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

from harness.errors import LabError

TIMEOUT_S = 60
POLL_INTERVAL_S = 0.02

_Result = TypeVar("_Result")


def sleep_until(monotonic_time: float) -> None:
    time.sleep(max(0, monotonic_time - time.monotonic()))


def wait_until(condition: Callable[[], _Result | None], description: str = "the condition",
               timeout_s: float = TIMEOUT_S) -> _Result:
    """Return the first truthy result of `condition()`, or raise LabError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise LabError(f"timed out after {timeout_s} s waiting for: {description}")
        time.sleep(POLL_INTERVAL_S)
    return result

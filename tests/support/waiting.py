"""The tests' timeout, which is long enough for sanitizers on a busy machine."""

from harness import waiting

TIMEOUT_S = 30


def wait_until(condition, description="the condition", timeout_s=TIMEOUT_S):
    return waiting.wait_until(condition, description, timeout_s)

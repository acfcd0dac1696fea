"""The tests' timeout, which is long enough for sanitizers on a busy machine."""

import functools

from harness import waiting

TIMEOUT_S = 30

wait_until = functools.partial(waiting.wait_until, timeout_s=TIMEOUT_S)

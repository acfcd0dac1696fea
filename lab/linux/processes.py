"""Moved to the package `harness`."""

from harness.launcher import Launcher, Process
from harness.waiting import TIMEOUT_S, wait_until

__all__ = ["Launcher", "Process", "TIMEOUT_S", "wait_until"]

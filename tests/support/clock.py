"""Moved to the package `harness`."""

from harness.clock import FakeClock

__all__ = ["FakeClock"]

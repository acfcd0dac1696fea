"""Moved to the package `harness`."""

from harness.frames import FrameFlood, prepare_filter_link
from harness.processes import Message as Event

__all__ = ["Event", "FrameFlood", "prepare_filter_link"]

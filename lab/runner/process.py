"""Moved to the package `harness`."""

from harness.errors import LabError
from harness.host import REPOSITORY_ROOT, get_binary

__all__ = ["LabError", "REPOSITORY_ROOT", "get_binary"]

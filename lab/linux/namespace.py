"""Moved to the package `harness`."""

from harness.namespace import LAB_NETWORKS, Namespace, add_veth

__all__ = ["LAB_NETWORKS", "Namespace", "add_veth"]

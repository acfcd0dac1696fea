"""Shared code for tests that run the real binaries."""

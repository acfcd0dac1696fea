"""Runs the test of a known issue twice: as an expected failure, and as a control without its trigger."""

import pytest


def parametrize_trigger(name, raises, reason):
    """The test must pass if its parameter `name` is False, and raise `raises` if it is True."""
    failure = pytest.mark.xfail(strict=True, raises=raises, reason=reason)
    return pytest.mark.parametrize(name, [pytest.param(False, id="control"),
                                          pytest.param(True, id=name, marks=failure)])


class BrokenPromiseError(Exception):
    """Not an AssertionError, so that a failed assertion in the setup is never the expected failure."""


def check_promise(condition, message):
    if not condition:
        raise BrokenPromiseError(message)

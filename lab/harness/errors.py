"""The harness's exceptions."""


class LabError(RuntimeError):
    """The run cannot continue."""


class InputError(Exception):
    """A scenario, inventory or argument that cannot be used."""

"""The harness's exceptions."""


class LabError(RuntimeError):
    """The run cannot continue."""

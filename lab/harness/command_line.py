"""What the lab's command lines share."""

import argparse
import math
import signal
import sys
from collections.abc import Callable

from harness.errors import InputError, LabError

EXIT_CODES = {"passed": 0, "failed": 1, "invalid": 2}


def run_main(main_function: Callable[[], int]) -> int:
    """Turns errors into exit status 2, and SIGINT or SIGTERM into an orderly exit."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda number, frame: signal.raise_signal(signal.SIGINT))
    try:
        return main_function()
    except (InputError, LabError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return EXIT_CODES["invalid"]
    except KeyboardInterrupt:
        print("interrupted", file=sys.stderr)
        return 128 + signal.SIGINT


def parse_scale(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a positive number")
    return float(text)

"""The plans that the traffic generators read (lab/src/commands/)."""

from collections.abc import Mapping, Sequence

from harness.processes import Message


def make_flood_plan(services: Sequence[str], duration_s: float, rates_pps: Mapping[str, float],
                    **client_keys: object) -> Message:
    """A constant flood of each kind in `rates_pps`. `client_keys` choose its sources and headers."""
    return {"duration_s": duration_s, "fleet": {"service_endpoints": services}, "clients": client_keys,
            "flood": [{"kind": kind, "interval_s": [0, duration_s], "rate_pps": rate_pps}
                      for kind, rate_pps in rates_pps.items()]}

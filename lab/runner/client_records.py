"""Reads the client generator's binary records. The layouts are those of lab/src/clients/records.hpp."""
import enum
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy
from numpy.typing import NDArray

Records = NDArray[Any]
Mask = NDArray[numpy.bool_]
Indexes = NDArray[numpy.int64]


class Kind(enum.IntEnum):
    ATTEMPT = 0
    SESSION = 1
    PROBE = 2
    AUXILIARY = 3
    BOT = 4


class Outcome(enum.IntEnum):
    OK = 0
    CONNECT_TIMEOUT = 1
    NO_FREE_PORT = 2
    RESET = 3
    RESPONSE_TIMEOUT = 4
    WRONG_BYTE = 5
    SEGMENT_OVER_MSS = 6
    SEGMENT_OVER_WINDOW = 7


CONNECTION_TIMES = (
    "scheduled_s",
    "first_syn_s",
    "syn_ack_s",
    "completion_s",
    "acknowledged_s",
    "response_s",
    "end_s",
)
CONNECTION_LAYOUT = numpy.dtype(
    [
        *((name, "<f8") for name in CONNECTION_TIMES),
        ("tuple_hash", "<u8"),
        ("flow", "V36"),
        ("index", "<u4"),
        ("address_index", "<u4"),
        ("rtt_s", "<f4"),
        ("sent_segment_count", "<u4"),
        ("mss", "<u2"),
        ("kind", "u1"),
        ("outcome", "u1"),
        ("stack", "u1"),
        ("syn_count", "u1"),
        ("is_impaired", "?"),
        ("paws_drop_count", "u1"),
        ("reserved", "<u4"),
    ]
)
REQUEST_LAYOUT = numpy.dtype(
    [
        ("scheduled_s", "<f8"),
        ("response_s", "<f8"),
        ("session_index", "<u4"),
        ("is_impaired", "?"),
        ("is_final", "?"),
        ("reserved", "<u2"),
    ]
)


@dataclass
class ClientRecords:
    """`request_rows[i]` is the row in `connections` of the session that carried `requests[i]`.

    `machine_indexes[i]` is the index of the machine, and so of the directory, that recorded `connections[i]`.
    """

    connections: Records
    requests: Records
    request_rows: Indexes
    machine_indexes: Indexes


def read_client_records(directories: list[Path]) -> ClientRecords:
    connections = [numpy.zeros(0, CONNECTION_LAYOUT)]
    requests = [numpy.zeros(0, REQUEST_LAYOUT)]
    request_rows = [numpy.zeros(0, numpy.int64)]
    machine_indexes = [numpy.zeros(0, numpy.int64)]
    for path in (path for directory in directories for path in directory.glob("connections-*.bin")):
        first_row = sum(map(len, connections))
        connections.append(numpy.fromfile(path, CONNECTION_LAYOUT))
        machine_indexes.append(numpy.full(len(connections[-1]), directories.index(path.parent)))
        requests.append(
            numpy.fromfile(path.with_name(path.name.replace("connections", "requests")), REQUEST_LAYOUT)
        )
        session_rows = numpy.flatnonzero(connections[-1]["kind"] == Kind.SESSION)
        session_indexes = connections[-1]["index"][session_rows]
        rows_by_index = numpy.zeros(session_indexes.max(initial=0) + 1, numpy.int64)
        rows_by_index[session_indexes] = first_row + session_rows
        request_rows.append(rows_by_index[requests[-1]["session_index"]])
    return ClientRecords(
        numpy.concatenate(connections),
        numpy.concatenate(requests),
        numpy.concatenate(request_rows),
        numpy.concatenate(machine_indexes),
    )


def select_servers(tuple_hashes: Records, server_count: int) -> Indexes:
    """As select_server in lab/src/router/ecmp.hpp."""
    return numpy.asarray((tuple_hashes >> 32) * server_count >> 32, numpy.int64)


def reseed_hashes(tuple_hashes: Records, seed: int) -> Records:
    """As reseed_hash in lab/src/router/ecmp.hpp."""
    if seed == 0:
        return tuple_hashes
    values: Records = tuple_hashes + numpy.uint64(seed)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        values = (values ^ values >> shift) * numpy.uint64(multiplier)
    return numpy.asarray(values ^ values >> 31)


def select_filters(tuple_hashes: Records, filter_count: int) -> Indexes:
    """As select_filter in lab/src/router/ecmp.hpp: an index into the sorted filters of the path."""
    return select_servers(tuple_hashes << 32, filter_count)


def has_happened(times_s: Records) -> Mask:
    return numpy.asarray(~numpy.isnan(times_s))


def is_within(times_s: Records, start_s: float, end_s: float) -> Mask:
    return numpy.asarray((times_s >= start_s) & (times_s < end_s))

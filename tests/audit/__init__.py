"""A black-box check of the manual's promises, which shares no client or judge with the lab.

Each run writes what its clients sent and received to record.jsonl, and one function per promise checks it.
A run whose clients, links or flood fell behind ends as INVALID, without a verdict.

test_promises.py holds, forges and replays raw completions during one rotation with the default keyring, on
the tunnel and on Linux servers behind the XDP filter. SYNTICK_AUDIT_SYN_RATE (100,000) sets its flood.
  P1  Completions that were held for up to 119 s are accepted, with clocks 4.8 s apart.
  P3  No completion with an inverted bit, and no replay, is accepted. The bound itself is `make test-forgery`.
  P5  The old secret is accepted for 120 s, and refused after 125 s.
  P6  No SYN-ACK is repeated, and the filter's memory does not grow with the SYNs.
  Also: early segments, dead sessions, a full accept queue, a lost keyring source and `server detach`.

test_operations.py runs Linux clients through the shipped routing files, during the faults of operations.py
and with `watch` running: under a flood, on standby under pulses, and without a flood beside stock Linux.
  P2  Every message of every session returns intact.
  P4  99% of the attempts in each operation are served within 3 s, none is half-accepted, and no request is
      delivered twice. `is_exempt` lists the documented exceptions. The rate of 10 M SYN/s is the lab's.
  P7  Without a flood, the negotiated options and the kinds of error equal stock Linux's. No operation ends a
      session. A stalled application resets nobody.
  P8  No session loses a segment on intact links. No banned client reaches the application, with or without
      the filter. The filter passes no forged SYN while its process is paused or dead.
  Also: `watch`, `remove`, emergency rotations, the end of a key lease, and a drain behind the filter.

test_procedures.py follows the manual under the same load: the rollout, an upgrade from the last release and
the rollback to it, a server's reboot, a filter's restart, and rotations with the filter's process dead.
"""

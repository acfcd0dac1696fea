"""What the clients sent and received, and when each fault was applied."""

import collections
import contextlib
import json
import time
from types import SimpleNamespace


class Record:
    def __init__(self, start_time=None):
        self.start_time = start_time or time.monotonic()
        self._entries = collections.defaultdict(list)  # by kind

    def get_time_s(self):
        return time.monotonic() - self.start_time

    def sleep_until(self, time_s):
        time.sleep(max(0, time_s - self.get_time_s()))

    @contextlib.contextmanager
    def add_entry(self, kind, **fields):
        """Yield an entry to fill in. It has `start_s`, and `end_s` once the block has ended."""
        entry = SimpleNamespace(kind=kind, start_s=self.get_time_s(), **fields)
        try:
            yield entry
        finally:
            entry.end_s = self.get_time_s()
            self._entries[kind].append(entry)

    def select_entries(self, kind, **fields):
        return [entry for entry in self._entries[kind]
                if all(getattr(entry, key) == value for key, value in fields.items())]

    def write_file(self, path):
        entries = sorted(sum(self._entries.values(), []), key=lambda entry: entry.start_s)
        path.write_text("".join(json.dumps(vars(entry)) + "\n" for entry in entries))

    def read_file(self, path):
        for fields in map(json.loads, path.read_text().splitlines()):
            self._entries[fields["kind"]].append(SimpleNamespace(**fields))


def run_checks(checks, *records):
    """Print the result of every check, and then fail if any has failed."""
    failures = []
    for check in checks:
        try:
            print(f"{check.__name__}: {check(*records)}")
        except AssertionError as error:
            print(f"{check.__name__}: FAILED: {error}")
            failures.append(f"{check.__name__}: {error}")
    assert not failures, "; ".join(failures)

"""A run's master keyring, edited by `syntick keys`, and its delivery to one file per node."""
import asyncio
import re
import statistics
from collections.abc import Iterable
from pathlib import Path
from typing import get_args

from harness.clock import write_atomically
from harness.errors import InputError
from harness.host import get_binary
from harness.processes import run_command
from runner.clock import NodeClock, RunClock
from runner.scenario import RotationStep

ROTATION_STEPS: tuple[RotationStep, ...] = get_args(RotationStep)
# The steps that draw a random secret. All machines of a run need the same copies of them.
SHARED_STEPS: tuple[RotationStep, ...] = ("initial", "stage")
MAX_CLOCK_SKEW_MS = 5000


def _make_keys_command(subcommand: str, path: Path, *options: str) -> list[str]:
    if subcommand in ("stage", "activate", "retire", "purge"):
        options += ("--no-inventory",)  # this machine may have a real fleet's
    return [get_binary("syntick"), "keys", subcommand, f"--keyring={path}", "--json", *options]


def make_shared_keyrings(directory: Path) -> None:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    initial_path, staged_path = (directory / f"{step}.toml" for step in SHARED_STEPS)
    initial_path.unlink(missing_ok=True)
    run_command(*_make_keys_command("init", initial_path))
    write_atomically(staged_path, initial_path.read_bytes())
    run_command(*_make_keys_command("stage", staged_path))


def compute_rotation_time_ms(true_time_ms: float, clock_offsets_ms: list[float]) -> int:
    """The earliest clock plus the skew, as in `keys rotate`. Ignores clocks that are outside the skew."""
    median = statistics.median_low(clock_offsets_ms)
    earliest = min(offset for offset in clock_offsets_ms if abs(offset - median) <= MAX_CLOCK_SKEW_MS)
    return round(true_time_ms + earliest + MAX_CLOCK_SKEW_MS)


class KeyringSource:
    """A node's keyring file. It keeps its content while the node is partitioned, and is absent if stopped."""

    def __init__(self, path: Path, content: bytes) -> None:
        self.path = path
        self.step: RotationStep = "initial"
        self._is_stopped = False
        self._is_partitioned = False
        self.publish_content(content)

    def publish_content(self, content: bytes) -> None:
        self._content = content
        self._update_file()

    def set_stopped(self, is_stopped: bool) -> None:
        self._is_stopped = is_stopped
        self._update_file()

    def set_partitioned(self, is_partitioned: bool) -> None:
        self._is_partitioned = is_partitioned
        self._update_file()

    def _update_file(self) -> None:
        if self._is_stopped:
            self.path.unlink(missing_ok=True)
        elif not self._is_partitioned:
            write_atomically(self.path, self._content)


class MasterKeyring:
    def __init__(self, directory: Path, shared_directory: Path, run_clock: RunClock) -> None:
        self.clock = NodeClock(directory / "master.clock", run_clock, 0, is_cached=True)
        self.directory = directory
        self.path = directory / "master.toml"
        self.rotation_time_ms = 0
        try:
            self._versions = {step: (shared_directory / f"{step}.toml").read_bytes() for step in SHARED_STEPS}
        except OSError as error:
            raise InputError(f"{error}; create the keyrings with lab/run --make-keyrings") from error
        write_atomically(self.path, self._versions["initial"])

    def make_command(self, subcommand: str, *options: str) -> list[str]:
        """A `syntick keys` command on the master copy, which sees the scenario's true clock."""
        prefix = self.clock.fake_clock.make_command_prefix()
        return prefix + _make_keys_command(subcommand, self.path, *options)

    async def run_command(self, subcommand: str, *options: str) -> str:
        return (await asyncio.to_thread(run_command, *self.make_command(subcommand, *options))).stdout

    def make_source(self, node_name: str) -> KeyringSource:
        return KeyringSource(self.directory / f"{node_name}.toml", self._versions["initial"])

    async def publish_step(self, step: RotationStep, sources: Iterable[KeyringSource]) -> None:
        """Advances the master copy to `step` if it is behind, and delivers it to the sources that are."""
        position = ROTATION_STEPS.index(step)
        for next_step in ROTATION_STEPS[1:][:position]:
            await self._apply_step(next_step)
        for source in sources:
            if ROTATION_STEPS.index(source.step) < position:
                source.step = step
                source.publish_content(self._versions[step])

    async def _apply_step(self, step: RotationStep) -> None:
        if step == "stage" and self.path.read_bytes() == self._versions["initial"]:
            write_atomically(self.path, self._versions["stage"])
        elif step not in self._versions:
            options = [f"--rotation-time-ms={self.rotation_time_ms}"] if step == "retire" else []
            await self.run_command(step, *options)
            # Without the common slot, nodes activate one by one, so that cookies of both keys cross.
            self._versions[step] = re.sub(rb"# last_previous_slot.*\n", b"", self.path.read_bytes())

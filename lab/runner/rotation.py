"""The rotate and rotate_emergency events: `syntick keys rotate` against the running fleet."""
import asyncio
import json

from harness.clock import remove_libfaketime_files
from harness.inventory import write_inventory
from harness.supervisor import Supervisor
from runner.keyrings import MasterKeyring
from runner.nodes import Node
from runner.scenario import Event, RotationStep

STEPS_BY_PHASE: dict[str, RotationStep] = {
    "stable": "initial",
    "staged": "stage",
    "activated": "activate",
    "retired": "retire",
}


async def run_rotation(
    event: Event, master: MasterKeyring, nodes: list[Node], supervisor: Supervisor
) -> RotationStep:
    """Kills the command after `event.value` seconds. Returns its last step; "purge" if it completed."""

    def publish_master_copy() -> None:
        content = master.path.read_bytes()
        for node in nodes:
            node.source.publish_content(content)

    inventory_path = master.directory / "inventory.toml"
    tables = [{"name": node.name, "role": node.role, "admin": node.admin_endpoint} for node in nodes]
    write_inventory(inventory_path, tables)
    options = [
        f"--inventory={inventory_path}",
        *(["--emergency"] if event.action == "rotate_emergency" else []),
    ]
    process = await supervisor.start_process("keys-rotate", "keys", master.make_command("rotate", *options))
    process.is_exit_expected = True
    process.handle_event = lambda message: publish_master_copy() if "phase" in message else None
    await asyncio.wait([process.exit_task], timeout=event.value)
    await process.kill()
    remove_libfaketime_files(process.pid)
    if await process.exit_task == 0:
        return "purge"
    return STEPS_BY_PHASE[json.loads(await master.run_command("show"))["phase"]]

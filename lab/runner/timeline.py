"""Applies the scenario's events to this machine's nodes and routers."""
import asyncio
import signal

from harness.supervisor import Supervisor
from runner.announcements import Announcements
from runner.clock import RunClock
from runner.cpu_limit import CpuLimiter
from runner.fleet import LocalFleet
from runner.keyrings import MasterKeyring, compute_rotation_time_ms
from runner.membership import list_sample_times
from runner.nodes import Node
from runner.pinning import CorePinner
from runner.records import EventRecord, MachineRecord
from runner.rotation import run_rotation
from runner.scenario import ROLES, Action, Event, RotationStep, Scenario
from runner.traffic import Traffic

# A cached clock offset is written this early, so that it applies exactly on the whole second.
CLOCK_STEP_LEAD_S = 0.5
# Counters are read this long before an event that ends a process or changes the path.
SAMPLE_LEAD_S = 0.1
SECRET_STEPS: dict[Action, RotationStep] = {
    "stage_secret": "stage",
    "activate_secret": "activate",
    "retire_secret": "retire",
    "purge_secret": "purge",
}


def get_clock_offsets_ms(scenario: Scenario, time_s: float) -> list[float]:
    fleet = scenario.fleet
    offsets = {
        (role, index): fleet.get_clock_offset_ms(role, index)
        for role in ROLES
        for index in range(fleet.get_node_count(role))
    }
    for event in scenario.event:
        if event.action == "step_clock" and event.at_s <= time_s:
            offsets.update(dict.fromkeys(event.get_nodes(), event.value or 0))
    return list(offsets.values())


class Timeline:
    def __init__(
        self,
        record: MachineRecord,
        supervisor: Supervisor,
        clock: RunClock,
        master: MasterKeyring,
        fleet: LocalFleet,
        traffic: Traffic,
        pinner: CorePinner,
    ) -> None:
        self._record = record
        self._scenario = record.settings.scenario
        self._supervisor = supervisor
        self._clock = clock
        self._master = master
        self._fleet = fleet
        self._traffic = traffic
        self._pinner = pinner
        self._limiter = CpuLimiter()
        events = self._scenario.event
        self._last_activation = next(
            (event for event in events[::-1] if event.action == "activate_secret"), None
        )
        self._retires_itself = any(
            event.action in ("retire_secret", "rotate", "rotate_emergency") for event in events
        )
        hosts = {node.index: node.host for node in fleet.linux_nodes if node.has_announcements}
        self.announcements = Announcements(hosts, self._set_server_active)
        self._announcing_indexes = hosts.keys()

    async def apply_initial_membership(self) -> None:
        """Call before the sessions open."""
        await self.announcements.wait_for_states([*self._announcing_indexes], True)
        for event in self._scenario.list_membership_events():
            if event.at_s == 0:
                await self._change_membership(event)
                indexes = [index for _, index in event.get_nodes() if index in self._announcing_indexes]
                await self.announcements.wait_for_states(indexes, event.action == "insert")

    async def run(self) -> None:
        """Events at t = 0 are applied at once, so that they hold when the load starts."""
        async with asyncio.TaskGroup() as tasks:
            for index, event in enumerate(self._scenario.event):
                if event.action == "step_clock":
                    tasks.create_task(self._step_clocks(index, event))
            for time_s in self._get_sample_times() | list_sample_times(self._scenario):
                tasks.create_task(self._sample_nodes_at(time_s))
            for index, event in enumerate(self._scenario.event):
                if event.at_s:
                    await self._clock.sleep_until(event.at_s)
                if event.action in ("rotate", "rotate_emergency"):
                    tasks.create_task(self._rotate_secret(index, event))
                elif event in self._scenario.list_membership_events():
                    # The time that a server then takes is the product's, and is judged.
                    self._record_event(index, self._clock.get_time_s())
                    if event.at_s:
                        tasks.create_task(self._change_membership(event))
                elif event.action != "step_clock":
                    start_time_s = self._clock.get_time_s()
                    await self._apply_event(event)
                    self._record_event(index, start_time_s)

    def _record_event(self, index: int, start_time_s: float, step: RotationStep | None = None) -> None:
        self._record.events.append(EventRecord(index, start_time_s, self._clock.get_time_s(), step))

    def _get_sample_times(self) -> set[float]:
        """The ends of the intervals in which no SYN may reach a server, and the last moments of processes."""
        failover_s = self._scenario.fleet.failover_ms / 1000
        return {
            time_s
            for event in self._scenario.event
            if event.action in ("insert", "remove", "kill", "destroy", "restart", "pause", "resume")
            for time_s in (event.at_s - SAMPLE_LEAD_S, event.at_s + failover_s + SAMPLE_LEAD_S)
            if 0 < time_s < self._scenario.duration_s
        }

    async def _sample_nodes_at(self, time_s: float) -> None:
        await self._clock.sleep_until(time_s)
        await self._fleet.sample_nodes()

    async def _step_clocks(self, index: int, event: Event) -> None:
        nodes = self._fleet.select_nodes(event)
        for is_cached, lead_s in ((True, CLOCK_STEP_LEAD_S), (False, 0)):
            await self._clock.sleep_until(event.at_s - lead_s)
            for node in nodes:
                if node.clock.fake_clock.is_cached == is_cached:
                    node.clock.set_offset(event.value or 0)
        self._record_event(index, self._clock.get_time_s())

    async def _rotate_secret(self, index: int, event: Event) -> None:
        nodes = list(self._fleet.nodes.values())
        start_time_s = self._clock.get_time_s()
        step = await run_rotation(event, self._master, nodes, self._supervisor)
        self._record_event(index, start_time_s, step)

    async def _apply_event(self, event: Event) -> None:
        nodes = self._fleet.select_nodes(event)
        indexes = [index for _, index in event.get_nodes()]
        match event.action:
            case "rehash":
                await self._traffic.command_routers("rehash")
            case "insert" | "remove":
                self._pinner.pin_workers(node.process for node in nodes)
                await self._traffic.command_routers(event.action, indexes=indexes)
            case "kill":
                # A server's exit waits for the kernel's RTNL lock, which would delay the next event.
                for node in nodes:
                    node.process.send_kill()
            case "destroy":
                await self._fleet.set_peers_partitioned(event, True)
                await asyncio.gather(*(node.destroy() for node in nodes))
            case "restart":
                if event.role == "filter" and self._scenario.has_tunnel_filters():
                    await self._traffic.command_routers("remove", indexes=indexes)
                await self._restart_nodes(nodes)
            case "pause" | "resume":
                for node in nodes:
                    self._limiter.set_paused(node.process, event.action == "pause")
            case "limit_cpu":
                for node in nodes:
                    node.cpu_limit = event.value or 0
                    self._limiter.set_limit(node.process, node.cpu_limit)
            case "partition" | "heal":
                await self._traffic.command_routers(event.action, role=event.role, indexes=indexes)
                await self._fleet.set_peers_partitioned(event, event.action == "partition")
                for node in nodes:
                    node.source.set_partitioned(event.action == "partition")
            case "stop_source" | "start_source":
                for node in nodes:
                    node.source.set_stopped(event.action == "stop_source")
            case _:
                await self._publish_secret(event, nodes)

    async def _change_membership(self, event: Event) -> None:
        """The routers hear of a live Linux server from its announcement, and otherwise from the event."""
        is_active = event.action == "insert"
        nodes = [node for node in self._fleet.linux_nodes if (node.role, node.index) in event.get_nodes()]
        lost_indexes = {node.index for node in nodes if node.gateway.is_paused}
        nodes = [node for node in nodes if node.index not in lost_indexes]
        await asyncio.gather(*(node.set_draining(not is_active) for node in nodes))
        for _, index in event.get_nodes():
            if index not in self._announcing_indexes or index in lost_indexes:
                await self._set_server_active(index, is_active)

    async def _set_server_active(self, index: int, is_active: bool) -> None:
        await self._traffic.command_routers("announce" if is_active else "withdraw", indexes=[index])

    async def _restart_nodes(self, nodes: list[Node]) -> None:
        await asyncio.gather(*(node.process.kill() for node in nodes))
        await self._fleet.start_nodes(nodes)
        for node in nodes:
            self._limiter.set_limit(node.process, node.cpu_limit)

    async def _publish_secret(self, event: Event, nodes: list[Node]) -> None:
        if event.action == "activate_secret":
            self._master.rotation_time_ms = compute_rotation_time_ms(
                1000 * (self._clock.get_start_unix_time_s() + event.at_s),
                get_clock_offsets_ms(self._scenario, event.at_s),
            )
        await self._publish_step(SECRET_STEPS[event.action], nodes)
        if event is self._last_activation and not self._retires_itself:
            await self._publish_step("retire", list(self._fleet.nodes.values()))

    async def _publish_step(self, step: RotationStep, nodes: list[Node]) -> None:
        await self._master.publish_step(step, [node.source for node in nodes])
        for node in nodes:
            node.process.send_signal(signal.SIGHUP)  # read it now, not within a second

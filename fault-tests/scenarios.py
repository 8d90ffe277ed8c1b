"""The fault scenarios. Each starts on a healthy cluster, undoes its faults, and stays within the documented limits."""

import random
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass

from injector import Injector
from load import Load
from local_cluster import LocalCluster, Node

LONG_PAUSE_S = 65
PROBE_SUBMISSION_TIMEOUT_S = 30


@dataclass(frozen=True)
class Context:
    cluster: LocalCluster
    injector: Injector
    load: Load
    generator: random.Random
    leader: Node

    def get_other_nodes(self, nodes: Sequence[Node]) -> list[Node]:
        return [node for node in self.cluster.nodes if node not in nodes]

    def draw_followers(self) -> list[Node]:
        followers = [node for node in self.cluster.coordinators if node is not self.leader]
        return self.generator.sample(followers, len(followers))

    def draw_minority(self) -> list[Node]:
        """Returns a largest minority of the coordinators, which has the leader half of the time."""
        coordinators = self.draw_followers()
        coordinators.insert(self.generator.choice([0, len(coordinators)]), self.leader)
        return coordinators[:len(coordinators) // 2]

    def draw_worker(self) -> Node:
        return self.generator.choice(self.cluster.workers)

    def hold_fault(self, min_s: float = 0.2, max_s: float = 10) -> None:
        time.sleep(self.generator.uniform(min_s, max_s))

    def hold_fault_with_probe(self) -> None:
        """Holds the fault for long enough that a campaign submitted under it could end, and its verdict be seen."""
        self.load.start_probe().wait(PROBE_SUBMISSION_TIMEOUT_S)
        self.hold_fault(4, 6)
        self.load.read_status()


def kill_leader(context: Context) -> None:
    with context.injector.kill_nodes([context.leader]):
        context.hold_fault_with_probe()


def kill_nodes_repeatedly(context: Context) -> None:
    """Does not wait for recovery, so that kills also hit start-up, rejoin and elections."""
    for _ in range(5):
        kind = context.generator.choice(["kill", "power-loss"])
        node = context.generator.choice([*context.cluster.coordinators, context.draw_worker()])
        with context.injector.kill_nodes([node], kind):
            context.hold_fault(0, 1)
        context.hold_fault(0.5, 6)


def kill_cluster(context: Context) -> None:
    with context.injector.kill_nodes(context.cluster.nodes):
        context.hold_fault(0, 2)


def cut_power_to_coordinators(context: Context) -> None:
    with context.injector.kill_nodes(context.cluster.coordinators, "power-loss"):
        context.hold_fault(0, 2)


def cut_power_to_cluster(context: Context) -> None:
    with context.injector.kill_nodes(context.cluster.nodes, "power-loss"):
        context.hold_fault(0, 2)


def terminate_node(context: Context) -> None:
    with context.injector.terminate_node(context.generator.choice(context.cluster.nodes)):
        context.hold_fault(0, 3)


def kill_worker(context: Context) -> None:
    with context.injector.kill_nodes([context.draw_worker()]):
        context.hold_fault_with_probe()


def pause_nodes_repeatedly(context: Context) -> None:
    """Pauses that outlast a lease or an election timeout produce duplicate results and deposed leaders."""
    for node in (context.draw_worker(), context.leader, context.draw_worker(), context.draw_followers()[0]):
        with context.injector.pause_nodes([node]):
            context.hold_fault(2, 7)
        context.hold_fault(0, 2)


def pause_leader_for_over_a_minute(context: Context) -> None:
    with context.injector.pause_nodes([context.leader]):
        end_time = time.monotonic() + LONG_PAUSE_S
        context.hold_fault_with_probe()
        with context.injector.pause_nodes([context.draw_worker()]):
            context.hold_fault(5, 10)
        with context.injector.kill_nodes([context.draw_worker()]):
            context.hold_fault(0, 5)
        time.sleep(max(0.0, end_time - time.monotonic()))


def isolate_leader(context: Context) -> None:
    """The leader keeps one worker and one client on its side."""
    side = [context.leader, context.draw_worker()]
    with context.injector.partition_network(side, context.get_other_nodes(side)):
        context.load.start_status_read(context.leader.name, context.leader.command_prefix)
        context.hold_fault_with_probe()


def isolate_follower(context: Context) -> None:
    side = context.draw_followers()[:1]
    with context.injector.partition_network(side, context.get_other_nodes(side)):
        context.load.start_status_read(side[0].name, side[0].command_prefix)
        context.hold_fault_with_probe()


def isolate_every_coordinator(context: Context) -> None:
    """Workers and clients still reach every coordinator."""
    coordinators = context.cluster.coordinators
    with ExitStack() as stack:
        for index in range(1, len(coordinators)):
            stack.enter_context(context.injector.partition_network([coordinators[index]], coordinators[:index]))
        context.hold_fault(5, 10)


def partition_one_way(context: Context) -> None:
    side = context.draw_minority()
    senders, receivers = context.generator.sample([side, context.get_other_nodes(side)], 2)
    with context.injector.partition_network(senders, receivers, one_way=True):
        context.hold_fault_with_probe()


def drop_acknowledgements(context: Context) -> None:
    with context.injector.partition_network(context.cluster.coordinators, [context.draw_worker()], one_way=True):
        context.hold_fault(3, 12)


def cut_one_link(context: Context) -> None:
    first, second = context.generator.sample(context.cluster.coordinators, 2)
    with context.injector.partition_network([first], [second]):
        context.hold_fault(5, 6)
        context.hold_fault_with_probe()


def lose_packets(context: Context) -> None:
    with context.injector.lose_packets(context.cluster.nodes, context.generator.randint(5, 25)):
        context.hold_fault(5, 12)


def wipe_disks(context: Context) -> None:
    nodes = context.draw_minority()
    with context.injector.kill_nodes(nodes, "wiped-disk"):
        for node in nodes:
            context.cluster.disks[node].wipe_data()


def roll_back_disks(context: Context) -> None:
    nodes = context.draw_minority()
    save_disk_copies(context, nodes)
    context.hold_fault(3, 8)
    with context.injector.kill_nodes(nodes, "old-disk"):
        for node in nodes:
            context.cluster.disks[node].restore_copy()


def offer_vote_from_old_disk(context: Context) -> None:
    offer_vote_after_disk_fault(context, "old-disk")


def offer_vote_from_empty_disk(context: Context) -> None:
    offer_vote_after_disk_fault(context, "wiped-disk")


def offer_vote_after_disk_fault(context: Context, kind: str) -> None:
    """Leaves a majority running that lacks the last acknowledged results: lagging peers, and one altered disk."""
    victim, *followers = context.draw_followers()
    lagging_count = len(context.cluster.coordinators) // 2
    lagging, current = followers[:lagging_count], [context.leader, *followers[lagging_count:]]
    save_disk_copies(context, [victim])
    with ExitStack() as outage:
        with context.injector.partition_network(lagging, context.get_other_nodes(lagging)):
            context.load.start_probe().wait(PROBE_SUBMISSION_TIMEOUT_S)
            context.hold_fault(2, 4)
            outage.enter_context(context.injector.kill_nodes(current))
            with context.injector.kill_nodes([victim], kind):
                disk = context.cluster.disks[victim]
                if kind == "old-disk":
                    disk.restore_copy()
                else:
                    disk.wipe_data()
        context.hold_fault(20, 25)


def fill_disks(context: Context) -> None:
    nodes = context.generator.choice([context.draw_minority(), context.cluster.coordinators])
    with context.injector.fill_disks(nodes):
        for _ in range(10):
            context.hold_fault(0.5, 1.5)
            for node in nodes:
                context.cluster.disks[node].fill_free_space()


def save_disk_copies(context: Context, nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.pause_process()
        context.cluster.disks[node].save_copy()
        node.resume_process()


Scenario = Callable[[Context], None]

QUICK_SCENARIOS: tuple[Scenario, ...] = (
    pause_leader_for_over_a_minute,
    isolate_leader,
    partition_one_way,
    wipe_disks,
    offer_vote_from_old_disk,
    fill_disks,
    cut_power_to_cluster,
)
ALL_SCENARIOS: tuple[Scenario, ...] = (
    *QUICK_SCENARIOS,
    kill_leader,
    kill_nodes_repeatedly,
    kill_cluster,
    cut_power_to_coordinators,
    terminate_node,
    kill_worker,
    pause_nodes_repeatedly,
    isolate_follower,
    isolate_every_coordinator,
    drop_acknowledgements,
    cut_one_link,
    lose_packets,
    roll_back_disks,
    offer_vote_from_empty_disk,
)

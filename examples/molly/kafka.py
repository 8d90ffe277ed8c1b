"""Kafka's early replication design: the leader waits only for the replicas that ZooKeeper lists as in sync."""

from collections.abc import Callable, Mapping
from itertools import combinations

from rounds import Node, Protocol

LEADER = "a"
FOLLOWERS = ("b", "c")
REPLICAS = (LEADER, *FOLLOWERS)
FOLLOWER_SETS = [followers for size in (2, 1, 0) for followers in combinations(FOLLOWERS, size)]


def format_view(followers: tuple[str, ...]) -> str:
    return "view-" + LEADER + "".join(followers)


def send_heartbeat(node: Node) -> None:
    if node.is_first_time("joined"):
        node.send_fact(["zookeeper"], f"member-{node.name}")


def publish_view(node: Node) -> None:
    """A replica whose heartbeat is missing leaves the in-sync set. Without the leader's, there is no view."""
    if node.has_waited("session-timer", 1) and node.is_first_time("published") and node.has_fact(f"member-{LEADER}"):
        node.send_fact([LEADER], format_view(tuple(name for name in FOLLOWERS if node.has_fact(f"member-{name}"))))


def send_write(node: Node) -> None:
    if node.has_waited("start-timer", 1) and node.is_first_time("sent"):
        node.send_fact([LEADER], "write")


def replicate_write(node: Node) -> None:
    if not node.has_fact("write"):
        return
    followers = next((names for names in FOLLOWER_SETS if node.has_fact(format_view(names))), None)
    if followers is None:
        return
    if node.is_first_time("replicated"):
        node.send_fact(followers, "write")
    if all(node.has_fact(f"stored-on-{name}") for name in followers) and node.is_first_time("acknowledged"):
        node.send_fact(["client"], "ack")


def confirm_write(node: Node) -> None:
    if node.has_fact("write") and node.is_first_time("confirmed"):
        node.send_fact([LEADER], f"stored-on-{node.name}")


def describe_state(node: Node) -> str:
    if node.name == "zookeeper":
        return "ok"
    return "ok" if node.has_fact("ack" if node.name == "client" else "write") else "no write"


def find_violation(states: Mapping[str, str]) -> str | None:
    is_lost = states.get("client") == "ok" and all(states.get(name) != "ok" for name in REPLICAS)
    return "durability: the acknowledged write is on no live replica" if is_lost else None


RULES: dict[str, list[Callable[[Node], None]]] = {
    "client": [send_write],
    "zookeeper": [publish_view],
    LEADER: [send_heartbeat, replicate_write],
    **{name: [send_heartbeat, confirm_write] for name in FOLLOWERS},
}
PROTOCOLS = {
    "kafka": Protocol(
        {name: {rule.__name__: rule for rule in rules} for name, rules in RULES.items()}, describe_state, find_violation
    )
}

"""Five ways for node a to broadcast one payload to b and c."""

from collections.abc import Callable, Mapping
from functools import partial

from rounds import Node, Protocol

NODES = ("a", "b", "c")
ORIGIN = "a"


def has_payload(node: Node) -> bool:
    return node.name == ORIGIN or node.has_fact("payload")


def find_violation(states: Mapping[str, str]) -> str | None:
    """If one live node has the payload, all live nodes have it."""
    return "some live nodes have the payload and others do not" if len(set(states.values())) > 1 else None


def send_once_from_origin(node: Node, peer: str) -> None:
    if node.name == ORIGIN and node.is_first_time(f"sent-to-{peer}"):
        node.send_fact([peer], "payload")


def resend_from_origin(node: Node, peer: str) -> None:
    if node.name == ORIGIN:
        node.send_fact([peer], "payload")


def relay_once(node: Node, peer: str) -> None:
    if has_payload(node) and node.is_first_time(f"sent-to-{peer}"):
        node.send_fact([peer], "payload")


def relay_forever(node: Node, peer: str) -> None:
    if has_payload(node):
        node.send_fact([peer], "payload")


def has_payload_from_any_peer(node: Node) -> bool:
    return node.name == ORIGIN or any(node.has_fact(f"payload-from-{peer}") for peer in NODES if peer != node.name)


def relay_until_acknowledged(node: Node, peer: str) -> None:
    if not node.has_fact(f"ack-from-{peer}") and has_payload_from_any_peer(node):
        node.send_fact([peer], f"payload-from-{node.name}")


def acknowledge_each_copy(node: Node, peer: str) -> None:
    if node.has_fact(f"payload-from-{peer}", node.count_fact(f"acknowledged-{peer}") + 1):
        node.add_fact(f"acknowledged-{peer}")
        node.send_fact([peer], f"ack-from-{node.name}")


def build_protocol(*rules: Callable[[Node, str], None], is_delivered: Callable[[Node], bool] = has_payload) -> Protocol:
    """Gives each node one copy of each rule for each of its peers."""
    return Protocol(
        {
            name: {
                f"{rule.__name__}-{peer}": partial(apply_rule, rule, peer)
                for rule in rules
                for peer in NODES
                if peer != name
            }
            for name in NODES
        },
        lambda node: "ok" if is_delivered(node) else "no payload",
        find_violation,
    )


def apply_rule(rule: Callable[[Node, str], None], peer: str, node: Node) -> None:
    rule(node, peer)


PROTOCOLS = {
    "simple-broadcast": build_protocol(send_once_from_origin),
    "retried-broadcast": build_protocol(resend_from_origin),
    "classic-broadcast": build_protocol(relay_once),
    "redundant-broadcast": build_protocol(relay_forever),
    "acknowledged-broadcast": build_protocol(
        relay_until_acknowledged, acknowledge_each_copy, is_delivered=has_payload_from_any_peer
    ),
}

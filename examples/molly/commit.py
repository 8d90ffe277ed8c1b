"""Atomic commit of one transaction by a coordinator and three agents, all of which vote yes."""

from collections.abc import Callable, Mapping

from rounds import Node, Protocol

COORDINATOR = "coordinator"
AGENTS = ("a", "b", "d")
DECISIONS = ("commit", "abort")
# A reply to a message of round r is due in round r + 2. An agent waits one round longer than that.
AGENT_TIMEOUT_ROUNDS = 3


def find_decision(node: Node) -> str | None:
    """A node's own decision is final, whatever it is told afterwards."""
    for fact in [f"decided-{decision}" for decision in DECISIONS] + list(DECISIONS):
        if node.has_fact(fact):
            return fact.removeprefix("decided-")
    return None


def describe_state(node: Node) -> str:
    decision = find_decision(node)
    if decision is not None:
        return "ok" if decision == "commit" else "abort"
    return "uncertain" if node.name == COORDINATOR or node.has_fact("prepare") else "idle"


def find_violation(states: Mapping[str, str]) -> str | None:
    if {"ok", "abort"} <= set(states.values()):
        return "agreement: one live node committed and another aborted"
    if "uncertain" in states.values():
        return "termination: a live node that began the transaction has not decided"
    return None


def announce_decision(node: Node, decision: str) -> None:
    node.add_fact(f"decided-{decision}")
    node.send_fact(AGENTS, decision)


def has_all_replies(node: Node, reply: str) -> bool:
    return all(node.has_fact(f"{reply}-from-{agent}") for agent in AGENTS)


def coordinate_two_phases(node: Node) -> None:
    if node.is_first_time("started"):
        node.send_fact(AGENTS, "prepare")
    elif find_decision(node) is None and node.has_waited("vote-timer", 1):
        announce_decision(node, "commit" if has_all_replies(node, "vote") else "abort")


def coordinate_three_phases(node: Node) -> None:
    if node.is_first_time("started"):
        node.send_fact(AGENTS, "prepare")
    elif find_decision(node) is not None or not node.has_waited("vote-timer", 1):
        return
    elif not has_all_replies(node, "vote"):
        announce_decision(node, "abort")
    elif node.is_first_time("precommitted"):
        node.send_fact(AGENTS, "precommit")
    elif node.has_waited("ack-timer", 1):
        announce_decision(node, "commit" if has_all_replies(node, "ack") else "abort")


def send_vote(node: Node) -> None:
    if node.has_fact("prepare") and node.is_first_time("voted"):
        node.send_fact([COORDINATOR], f"vote-from-{node.name}")


def request_decision(node: Node) -> None:
    """Collaborative termination: an agent that suspects the coordinator asks the other agents."""
    if node.has_fact("prepare") and find_decision(node) is None and node.has_waited("timer", AGENT_TIMEOUT_ROUNDS):
        node.send_fact([agent for agent in AGENTS if agent != node.name], f"question-from-{node.name}")


def answer_questions(node: Node) -> None:
    decision = find_decision(node)
    if decision is not None:
        peers = [agent for agent in AGENTS if agent != node.name and node.has_fact(f"question-from-{agent}")]
        node.send_fact(peers, decision)


def acknowledge_precommit(node: Node) -> None:
    if node.has_fact("precommit") and node.is_first_time("acknowledged"):
        node.send_fact([COORDINATOR], f"ack-from-{node.name}")


def decide_on_timeout(node: Node) -> None:
    """An agent that hears nothing rolls forward after a precommit, and back before one."""
    if node.has_fact("prepare") and find_decision(node) is None:
        decision = "commit" if node.has_fact("precommit") else "abort"
        if node.has_waited(f"{decision}-timer", AGENT_TIMEOUT_ROUNDS):
            node.add_fact(f"decided-{decision}")


def build_protocol(coordinator_rule: Callable[[Node], None], *agent_rules: Callable[[Node], None]) -> Protocol:
    rules = {COORDINATOR: {coordinator_rule.__name__: coordinator_rule}}
    rules.update({agent: {rule.__name__: rule for rule in agent_rules} for agent in AGENTS})
    return Protocol(rules, describe_state, find_violation)


PROTOCOLS = {
    "two-phase-commit": build_protocol(coordinate_two_phases, send_vote),
    "collaborative-termination": build_protocol(coordinate_two_phases, send_vote, request_decision, answer_questions),
    "three-phase-commit": build_protocol(coordinate_three_phases, send_vote, acknowledge_precommit, decide_on_timeout),
}

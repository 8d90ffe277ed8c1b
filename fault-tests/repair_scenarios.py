"""The scenarios in which an operator follows the runbook. Each starts on a healthy cluster."""

import time

from history import get_time_ms
from scenarios import PROBE_SUBMISSION_TIMEOUT_S, Context, Scenario

OPERATOR_TIMEOUT_S = 180
SUCCESS, REFUSED, UNAVAILABLE = 0, 2, 3
ACCEPT_DATA_LOSS = "--accept-data-loss"
COMMIT_INDEX_METRIC = "ldfi_coordinator_commit_index"


def replace_coordinator(context: Context) -> None:
    node = context.draw_minority()[0]
    with context.injector.kill_nodes([node], "wiped-disk"):
        context.cluster.disks[node].wipe_data()
        context.hold_fault_with_probe()
        context.load.run_operator_command([SUCCESS], "replace", node.name)


def move_coordinator(context: Context) -> None:
    """Gives a lost coordinator another address, then restarts the other nodes one by one."""
    node = context.draw_minority()[0]
    with context.injector.kill_nodes([node], "wiped-disk"):
        context.cluster.disks[node].wipe_data()
        node.change_host(context.cluster.allocate_host())
        context.load.run_operator_command([SUCCESS], "replace", node.name, "--host", node.host)
        # The harness reads /metrics by host, which the certificate must name.
        context.load.run_operator_command([SUCCESS], "certificates")
    for other_node in context.get_other_nodes([node]):
        with context.injector.terminate_node(other_node):
            context.hold_fault(0, 1)


def attempt_unsafe_repairs(context: Context) -> None:
    """Each command must refuse, and the history must show no loss."""
    create_backup(context)
    context.load.run_operator_command([REFUSED], "recover", ACCEPT_DATA_LOSS)
    context.load.run_operator_command([REFUSED], "restore", context.cluster.backup_path)
    with context.injector.kill_nodes(context.draw_followers()[:len(context.cluster.coordinators) // 2]):
        context.load.run_operator_command([REFUSED], "replace", context.leader.name)


def recover_without_minority(context: Context) -> None:
    """A majority of the logs is left, so nothing may be lost. The minority then returns from the previous epoch."""
    restarted, *followers = context.draw_followers()
    missing = [context.leader, *followers][:len(context.cluster.coordinators) // 2]
    with context.injector.kill_nodes(missing):
        context.hold_fault(3, 6)
        with context.injector.kill_nodes([restarted], "power-loss"):
            context.hold_fault(0, 1)
        wait_until_recoverable(context)
        with context.injector.log_rollback(get_time_ms()):
            context.load.run_operator_command([SUCCESS], "recover", ACCEPT_DATA_LOSS)
        context.hold_fault_with_probe()


def recover_from_lagging_minority(context: Context) -> None:
    """A majority of the disks is wiped. The cluster must wait, and then keep what the lagging minority had."""
    coordinators = context.cluster.coordinators
    lagging = context.draw_followers()[:len(coordinators) // 2]
    with context.injector.log_rollback(wait_until_replicated(context)):
        with context.injector.partition_network(lagging, context.get_other_nodes(lagging)):
            context.hold_fault_with_probe()
            wiped = [node for node in coordinators if node not in lagging]
            with context.injector.kill_nodes(wiped, "wiped-disk"):
                for node in wiped:
                    context.cluster.disks[node].wipe_data()
        with context.injector.log_fault("lost-majority", wiped):
            wait_until_recoverable(context)
            context.hold_fault(8, 12)
        context.load.run_operator_command([SUCCESS], "recover", ACCEPT_DATA_LOSS)


def restore_backup(context: Context) -> None:
    """The workers keep running, with tasks and lineage that the backup does not have."""
    coordinators = context.cluster.coordinators
    backup_start_ms = create_backup(context)
    context.load.start_probe().wait(PROBE_SUBMISSION_TIMEOUT_S)
    context.hold_fault(3, 8)
    with context.injector.kill_nodes(coordinators), context.injector.log_rollback(backup_start_ms):
        for node in coordinators if context.generator.random() < 0.5 else []:
            context.cluster.disks[node].wipe_data()
        node = context.generator.choice(coordinators)
        options = ("--name", node.name, "--data-dir", context.cluster.disks[node].data_directory)
        context.load.run_operator_command([SUCCESS], "restore", context.cluster.backup_path, *options)


def cancel_campaign_and_cut_power(context: Context) -> None:
    context.load.start_cancelled_campaign().wait(OPERATOR_TIMEOUT_S)
    with context.injector.kill_nodes(context.cluster.coordinators, "power-loss"):
        context.hold_fault(0, 2)


def create_backup(context: Context) -> int:
    """Returns the start time of the command that wrote the backup. An election may fail an attempt."""
    context.cluster.backup_path.unlink(missing_ok=True)
    deadline = time.monotonic() + OPERATOR_TIMEOUT_S
    while True:
        exit_codes = [SUCCESS, UNAVAILABLE] if time.monotonic() < deadline else [SUCCESS]
        backup = context.load.run_operator_command(exit_codes, "backup", context.cluster.backup_path)
        if backup.exit_code != UNAVAILABLE or UNAVAILABLE not in exit_codes:
            return backup.start_ms


def wait_until_recoverable(context: Context) -> None:
    """Repeats the dry run until it offers the recovery. After the timeout, the recovery itself records the failure."""
    deadline = time.monotonic() + OPERATOR_TIMEOUT_S
    while time.monotonic() < deadline:
        if ACCEPT_DATA_LOSS in context.load.run_operator_command([REFUSED], "recover").response:
            return


def wait_until_replicated(context: Context) -> int:
    """Returns a time such that every coordinator has everything that was acknowledged before it."""
    deadline = time.monotonic() + OPERATOR_TIMEOUT_S
    start_ms, commit_index = 0, None
    while time.monotonic() < deadline:
        read_start_ms = get_time_ms()
        metrics = [context.cluster.read_metrics(node) for node in context.cluster.coordinators]
        if all(values.get("ldfi_coordinator_active") == 1 for values in metrics):
            indices = [values[COMMIT_INDEX_METRIC] for values in metrics]
            if commit_index is None:
                start_ms, commit_index = read_start_ms, max(indices)
            if min(indices) >= commit_index:
                return start_ms
        time.sleep(0.2)
    raise TimeoutError(f"a coordinator did not reach commit index {commit_index} in {OPERATOR_TIMEOUT_S} s")


REPAIR_SCENARIOS: tuple[Scenario, ...] = (
    replace_coordinator,
    move_coordinator,
    attempt_unsafe_repairs,
    recover_without_minority,
    recover_from_lagging_minority,
    restore_backup,
    cancel_campaign_and_cut_power,
)

"""Kills one follower of 0.6.0, lets the others go on, stops them cleanly, and upgrades all three."""
from harness import *

OLD_LAUNCHER = os.environ["LDFI_0_6_0"]
TARGET = os.path.join(os.path.dirname(os.path.abspath(__file__)), "target.py")
COORDINATOR_NAMES = [f"coordinator-{index}" for index in range(3)]
os.environ["LDFI_JAVA_OPTIONS"] = "-Xmx300m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"


def get_status(harness):
    return json.loads(harness.run_command("status", 1, "--cluster", "cluster", "--json").stdout or "{}")


def stop_nodes(harness, names):
    for name in names:
        harness.nodes[name].terminate()
    for name in names:
        harness.nodes[name].wait(90)


def start_coordinators(harness, launcher):
    """Returns the campaign's status, or None if the cluster does not answer."""
    harness.launcher = launcher
    for name in COORDINATOR_NAMES:
        harness.start_node(name, 1464)
    status = wait_until(lambda: get_status(harness), 45, 1)
    print(f"{launcher}: " + (f"{status['experiment_count']} experiments, {len(status['findings'])} findings" if status else "no answer"), flush=True)
    for name in COORDINATOR_NAMES:
        if harness.nodes[name].poll() is not None:
            print(f"  {name} exits with {harness.nodes[name].poll()}: {harness.read_text(name + '.log').splitlines()[-1]}", flush=True)
    return status


def check_upgrade(harness):
    new_launcher, harness.launcher = harness.launcher, OLD_LAUNCHER
    harness.start_cluster(coordinator_count=3, slot_count=2)
    harness.run_command("cluster", "register-target", "--dir", "cluster", "--name", "shop", "--target-command",
                        f"python3 -S {TARGET} {os.environ.get('TARGET_MODE', '')}").check_returncode()
    harness.run_command("submit", "--cluster", "cluster", "--target", "shop", "--max-faults", 1, "--fault-kinds", "crash").check_returncode()
    at_kill = wait_until(lambda: (status := get_status(harness)).get("experiment_count", 0) >= 3 and status, 150, 1)
    leader = next(node["name"] for node in harness.get_cluster_status()["nodes"] if node["leader"])
    follower = next(name for name in COORDINATOR_NAMES if name != leader)
    harness.nodes[follower].kill()
    before = wait_until(lambda: (status := get_status(harness)).get("experiment_count", 0) >= at_kill["experiment_count"] + 5 and status, 150, 1)
    print(f"killed {follower}; then {before['experiment_count']} experiments, {len(before['findings'])} findings", flush=True)
    stop_nodes(harness, ["worker-0"])
    stop_nodes(harness, COORDINATOR_NAMES)
    print("snapshots:", [name for name in COORDINATOR_NAMES if "wrote a snapshot" in harness.read_text(name + ".log")])
    if start_coordinators(harness, new_launcher):
        return RIGHT_RESULT
    print(harness.run_command("cluster", "status", "--dir", "cluster").stdout)
    is_refused = harness.nodes[follower].poll() == 2
    if is_refused and "--allow-lossy-upgrade" in sys.argv:
        harness.start_command(follower + ".log", "coordinator", "--dir", "cluster", "--name", follower, "--allow-lossy-upgrade")
        after = wait_until(lambda: get_status(harness), 90, 1)
        print(f"with the option: {after['experiment_count']} experiments, {len(after['findings'])} findings")
    if "--roll-back" in sys.argv:
        stop_nodes(harness, COORDINATOR_NAMES)
        start_coordinators(harness, OLD_LAUNCHER)
        stop_nodes(harness, COORDINATOR_NAMES)
        start_coordinators(harness, new_launcher)
    return BUG_PRESENT if is_refused else INCONCLUSIVE


run_check(check_upgrade)

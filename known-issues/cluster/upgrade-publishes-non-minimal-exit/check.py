"""Stops a cluster of 0.6.0 cleanly while a set that is not minimal has one result and no confirmation, and upgrades it."""
from harness import *

OLD_LAUNCHER = os.environ["LDFI_0_6_0"]
TARGET = os.path.join(os.path.dirname(os.path.abspath(__file__)), "target.py")
SUPERSET = "crash:ads.0 crash:ads.1 crash:audit.0"
os.environ["LDFI_JAVA_OPTIONS"] = "-Xmx400m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"


def get_status(harness):
    return json.loads(harness.run_command("status", 1, "--cluster", "cluster", "--json").stdout or "{}")


def list_fault_sets(status):
    return sorted(" ".join(finding["faults"]) for finding in status["findings"])


def check_upgrade(harness):
    new_launcher = harness.launcher
    harness.launcher = new_launcher if "--no-upgrade" in sys.argv else OLD_LAUNCHER
    harness.start_cluster(slot_count=6)
    trace_path = harness.get_path("attempts.txt")
    open(trace_path, "w").close()
    harness.run_command("cluster", "register-target", "--dir", "cluster", "--name", "shop", "--target-command",
                        f"python3 -B {TARGET} {trace_path}").check_returncode()
    harness.run_command("submit", "--cluster", "cluster", "--target", "shop", "--fault-kinds", "crash").check_returncode()
    has_run = wait_until(lambda: harness.read_text("attempts.txt").splitlines().count(SUPERSET) >= 3, 120)
    time.sleep(5)
    before = wait_until(lambda: (status := get_status(harness)).get("findings") and status, 60, 1)
    print(f"before the stop: findings {list_fault_sets(before)}, {before['experiment_count']} experiments", flush=True)
    if not has_run or list_fault_sets(before) != ["crash:billing.0"] or before["stop_reason"]:
        print(harness.read_text("attempts.txt"))
        return INCONCLUSIVE
    for name in ("worker-0", "coordinator-0"):
        harness.nodes[name].terminate()
        harness.nodes[name].wait(90)
    print(f"attempts of the superset: {harness.read_text('attempts.txt').splitlines().count(SUPERSET)}")

    harness.launcher = new_launcher
    harness.start_node("coordinator-0", 1464)
    after = wait_until(lambda: get_status(harness), 120, 1)
    print(f"after the start, without workers: findings {list_fault_sets(after)}")
    harness.run_command("cancel", 1, "--cluster", "cluster")
    harness.run_command("export", 1, "--cluster", "cluster", "--output", "output")
    result = harness.read_json("output/result.json")
    print(f"after cancel and export: findings {list_fault_sets(result)}, notices {result['notices']}")
    if SUPERSET in list_fault_sets(result):
        return BUG_PRESENT
    return RIGHT_RESULT if list_fault_sets(result) == ["crash:billing.0"] else INCONCLUSIVE


run_check(check_upgrade)

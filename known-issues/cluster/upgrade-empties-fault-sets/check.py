"""Upgrades a cluster of 0.6.0 with one published finding, cancels the campaign, and reads the finding's fault sets from the export."""
from harness import *

OLD_LAUNCHER = os.environ["LDFI_0_6_0"]
TARGET = os.path.join(os.path.dirname(os.path.abspath(__file__)), "target.py")
os.environ["LDFI_JAVA_OPTIONS"] = "-Xmx400m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"


def get_status(harness):
    return json.loads(harness.run_command("status", 1, "--cluster", "cluster", "--json").stdout or "{}")


def check_upgrade(harness):
    new_launcher = harness.launcher
    harness.launcher = new_launcher if "--no-upgrade" in sys.argv else OLD_LAUNCHER
    harness.start_cluster(slot_count=3)
    harness.run_command("cluster", "register-target", "--dir", "cluster", "--name", "shop", "--target-command", f"python3 {TARGET}").check_returncode()
    harness.run_command("submit", "--cluster", "cluster", "--target", "shop", "--max-faults", 1, "--fault-kinds", "crash").check_returncode()
    before = wait_until(lambda: (status := get_status(harness)).get("findings") and status, 100, 1)
    if before["stop_reason"]:
        return INCONCLUSIVE
    finding_id = before["findings"][0]["id"]
    for name in ("worker-0", "coordinator-0"):
        harness.nodes[name].terminate()
        harness.nodes[name].wait(90)
    harness.launcher = new_launcher
    harness.start_node("coordinator-0", 1464)
    wait_until(lambda: get_status(harness), 120, 1)
    harness.run_command("cancel", 1, "--cluster", "cluster")
    print(harness.run_command("export", 1, "--cluster", "cluster", "--output", "output").stdout)
    if [finding["id"] for finding in harness.read_json("output/result.json")["findings"]] != [finding_id]:
        return INCONCLUSIVE
    is_listed = True
    for options in ([], ["--finding", finding_id]):
        listing = harness.run_command("fault-sets", "output", *options)
        print(f"fault-sets {options}: exit code {listing.returncode}, stdout {listing.stdout!r}, stderr {listing.stderr!r}")
        is_listed &= "crash:billing.0" in listing.stdout
    return RIGHT_RESULT if is_listed else BUG_PRESENT


run_check(check_upgrade)

#!/usr/bin/env python3
"""Checks that an interrupted campaign on a generated flow has the same answers alone and beside a passing flow.

For each seed, an undisturbed embedded night on the flow alone is the reference. That night is repeated in both layouts,
embedded and on a local cluster, under a kill of the client, a cancellation or a kill of the coordinator.
Exits with 1 if any answer differs.
"""

import argparse
import base64
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

SERVICE_COUNT = 4
COMMAND_TIMEOUT_S = 300
FINDINGS_EXIT_CODE = 1
INCOMPLETE_EXIT_CODE = 3
CLUSTER_OPTIONS = ["--coordinator-jvm-option=-Xmx1g", "--worker-jvm-option=-Xmx1g"]


@dataclass(frozen=True)
class Answer:
    exit_code: int
    verdict: str
    finding_ids: frozenset[str]
    statuses: frozenset[tuple[str, str]]


def generate_mesh(seed: int, is_mutated: bool, is_divided: bool) -> str:
    """Returns a mesh with the flow `main`. A mutation changes the attempts of one call, or of none."""
    generator = random.Random(seed)
    services: dict[str, Any] = {"idle": {"replicas": 3, "endpoints": {"get": {}}}}
    calls = []
    for index in range(SERVICE_COUNT):
        steps: list[dict[str, Any]] = [
            {
                "call": f"s{callee}.get",
                "attempts": generator.randint(2, 3),
                "timeout_ms": 10 * 4 ** (SERVICE_COUNT - callee),
            }
            for callee in range(index + 1, SERVICE_COUNT)
            if callee == index + 1 or generator.random() < 0.3
        ]
        calls += steps
        services[f"s{index}"] = {"replicas": generator.randint(2, 3), "endpoints": {"get": {"steps": steps}}}
    main: dict[str, Any] = {"entry": {"call": "s0.get", "attempts": 3, "timeout_ms": 9000}}
    if generator.random() < 0.5:
        services["s1"]["endpoints"]["get"]["steps"].append({"increment": "charges"})
        main["expect"] = {"counters": {"charges": {"max": 1}}}
    scope: dict[str, Any] = {"fault_kinds": generator.choice([["crash"], ["crash", "drop-response"]]), "max_faults": 2}
    if generator.random() < 0.5:
        scope |= {"given": "zone-outage:a", "max_faults": 1}
    flows = [("main", main), ("passing", {"entry": {"call": "idle.get", "attempts": 4}})]
    mutated_call, attempt_count = generator.choice(calls), generator.randint(1, 3)
    if is_mutated:
        mutated_call["attempts"] = attempt_count
    generator.shuffle(flows)
    selected_flows = {name: flow for name, flow in flows if is_divided or name == "main"}
    return json.dumps(
        {"version": 2, "zones": list("abc"), "scopes": {"night": scope}, "flows": selected_flows, "services": services}
    )


def read_json(path: Path) -> Any:
    return json.loads(path.read_text()) if path.exists() else {}


def find_main_part(output: Path) -> Path:
    return next(output.glob("parts/main*"), output / "parts/main") if (output / "parts.json").exists() else output


def read_answer(output: Path, exit_code: int) -> Answer:
    part = find_main_part(output)
    return Answer(
        exit_code,
        read_json(output / "result.json").get("verdict", ""),
        frozenset(finding["id"] for finding in read_json(part / "result.json").get("findings", [])),
        frozenset(
            (change["finding"]["id"], change["status"])
            for change in read_json(part / "comparison.json").get("changes", [])
        ),
    )


def wait_until(condition: Callable[[], bool]) -> None:
    deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"the condition did not hold within {COMMAND_TIMEOUT_S} s")
        time.sleep(0.02)


class LayoutCheck:
    """Runs the seeds against one launcher and one cluster, and counts the checks by their name."""

    def __init__(self, launcher: Path, root: Path) -> None:
        self.launcher = launcher
        self.root = root
        self.cluster = root / "cluster"
        self.dashboard_url = ""
        self.check_counts: Counter[str] = Counter()
        self.difference_count = 0

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        with (self.root / "commands.log").open("a") as log:
            print("$ ldfi", *arguments, file=log, flush=True)
            return subprocess.Popen(
                [self.launcher, *map(str, arguments)], stdout=subprocess.PIPE, stderr=log, text=True
            )

    def run_command(self, *arguments: object) -> tuple[int, str]:
        process = self.start_command(*arguments)
        output, _ = process.communicate(timeout=COMMAND_TIMEOUT_S)
        return process.returncode, output

    def check_equal(self, name: str, output: Path, actual: object, expected: object) -> None:
        self.check_counts[name] += 1
        if actual != expected:
            self.difference_count += 1
            print(f"{output}: {name}: got {actual}, expected {expected}", flush=True)

    def start_cluster(self, *options: str) -> None:
        if self.run_command("cluster", "up", "--dir", self.cluster, *CLUSTER_OPTIONS, *options)[0] != 0:
            raise RuntimeError(f"cluster up failed; see {self.root / 'commands.log'}")

    def fetch_dashboard(self, path: str) -> str:
        url = urlsplit(self.dashboard_url)
        credentials = base64.b64encode(f"{url.username}:{url.password}".encode()).decode()
        request = urllib.request.Request(
            f"http://{url.hostname}:{url.port}/{path}", headers={"Authorization": f"Basic {credentials}"}
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=COMMAND_TIMEOUT_S
        ) as response:
            return str(response.read().decode())

    def find_last_campaign_id(self) -> int:
        overview = json.loads(self.fetch_dashboard("status.json"))
        return max((campaign["id"] for campaign in overview["running"] + overview["ended"]), default=0)

    def check_seed(self, seed: int) -> None:
        generator = random.Random(seed)
        reference = None
        for layout in ("alone", "divided"):
            directory = self.root / str(seed) / layout
            directory.mkdir(parents=True)
            mesh, monday, accepted = directory / "mesh.yaml", directory / "monday", directory / "accepted.yaml"
            mesh.write_text(generate_mesh(seed, False, layout == "divided"))
            accepted.write_text("version: 1\naccepted: []\n")
            self.run_command("run", mesh, "--output", monday)
            unaccepted_count = 1 if seed % 4 == 0 else 0
            for finding_id in sorted(read_answer(monday, 0).finding_ids)[unaccepted_count:]:
                self.run_command(
                    "accept",
                    monday,
                    finding_id,
                    f"--accepted={accepted}",
                    "--reason=known",
                    "--owner=shop",
                    "--expires=2999-01-01",
                )
            mesh.write_text(generate_mesh(seed, True, layout == "divided"))
            options = [f"--baseline={monday}", f"--accepted={accepted}"]
            if reference is None:
                output = directory / "reference"
                reference = read_answer(output, self.run_command("run", mesh, "--output", output, *options)[0])
                self.check_equal(
                    "the reference is complete", output, reference.verdict in ("no-bug", "bugs-found"), True
                )
            for disturbance in ("embedded-kill", generator.choice(["client-kill", "cancel", "outage", "long-outage"])):
                self.check_night(mesh, directory / disturbance, options, reference, generator.uniform(0, 2))
        assert reference is not None
        print(
            f"seed {seed}: exit code {reference.exit_code}, {sorted(status for _, status in reference.statuses)}",
            flush=True,
        )

    def check_night(self, mesh: Path, output: Path, options: list[str], reference: Answer, delay_s: float) -> None:
        """The name of `output` is the disturbance, which comes `delay_s` after the campaign has started."""
        disturbance = output.name
        is_embedded = disturbance == "embedded-kill"
        previous_id = self.find_last_campaign_id()
        command = ["run", mesh, "--output", output, "--experiment-delay=150ms", *options]
        command += ["--workers=2"] if is_embedded else ["--cluster", self.cluster]
        process = self.start_command(*command, *(["--max-duration=12s"] if disturbance == "long-outage" else []))
        wait_until(lambda: (output / "unfinished-run.json").exists() or process.poll() is not None)
        time.sleep(delay_s)
        if disturbance.endswith("kill"):
            process.kill()
        elif disturbance == "cancel":
            wait_until(lambda: self.find_last_campaign_id() > previous_id)
            self.run_command("cancel", self.find_last_campaign_id(), "--cluster", self.cluster)
        else:
            nodes = json.loads(self.run_command("cluster", "status", "--json", "--dir", self.cluster)[1])["nodes"]
            os.kill(next(node["pid"] for node in nodes if node["role"] == "coordinator"), signal.SIGKILL)
            if disturbance == "long-outage":
                process.communicate(timeout=COMMAND_TIMEOUT_S)
            self.start_cluster()
        process.communicate(timeout=COMMAND_TIMEOUT_S)
        if process.returncode >= 0:
            self.check_partial_answer("run", output, process.returncode, reference)
        # This command names no baseline and no accepted findings, so it must take the stored ones.
        self.check_partial_answer("report", output, self.run_command("report", output)[0], reference)
        self.check_equal("repeated run", output, read_answer(output, self.run_command(*command)[0]), reference)
        self.check_sets(mesh, output, read_json(find_main_part(output) / "result.json")["findings"])
        if not is_embedded:
            self.check_cluster_views(mesh, output, options, reference)

    def check_partial_answer(self, command: str, output: Path, exit_code: int, reference: Answer) -> None:
        answer = read_answer(output, exit_code)
        if answer.verdict != "incomplete":
            self.check_equal(f"{command} of an ended campaign", output, answer, reference)
            return
        expected_codes = {INCOMPLETE_EXIT_CODE} | {FINDINGS_EXIT_CODE} & {reference.exit_code}
        self.check_equal(
            f"{command} of an interrupted campaign, {output.name}", output, {exit_code} - expected_codes, set()
        )
        self.check_equal("further findings", output, answer.finding_ids - reference.finding_ids, set())
        resolved = {status for status in answer.statuses if status[1] == "resolved"}
        self.check_equal("wrongly resolved findings", output, resolved - reference.statuses, set())

    def check_sets(self, mesh: Path, output: Path, findings: list[Any]) -> None:
        for finding in findings:
            faults = [f"--fault={fault}" for fault in finding["faults"]]
            evidence = json.loads(
                self.run_command("inject", mesh, "--flow=main", f"--seed={finding['seed']}", *faults)[1]
            )
            self.check_equal("inject", output, evidence["outcome"], "fail")

    def check_cluster_views(self, mesh: Path, output: Path, options: list[str], reference: Answer) -> None:
        campaign_id, exported = self.find_last_campaign_id(), output.with_name("exported")
        exit_code = self.run_command("wait", campaign_id, "--cluster", self.cluster)[0]
        self.check_equal("wait", output, exit_code, FINDINGS_EXIT_CODE if reference.finding_ids else 0)
        exit_code = self.run_command("export", campaign_id, "--cluster", self.cluster, "--output", exported, *options)[
            0
        ]
        self.check_equal("export", output, read_answer(exported, exit_code), reference)
        status = json.loads(self.run_command("status", campaign_id, "--cluster", self.cluster, "--json")[1])
        page = json.loads(self.fetch_dashboard(f"campaigns/{campaign_id}/status.json"))
        for name, view in (("status", status), ("dashboard", page)):
            actual = (view["verdict"], {finding["id"] for finding in view["findings"]})
            self.check_equal(name, output, actual, (reference.verdict, reference.finding_ids))
        self.check_equal("sets of the dashboard", output, page["findings"], status["findings"])
        self.check_sets(mesh, output, status["findings"])

    def check_seeds(self, seeds: range) -> None:
        with ExitStack() as cleanup:
            cleanup.callback(self.run_command, "cluster", "down", "--dir", self.cluster)
            self.start_cluster("--coordinators=1", "--workers=1", "--slots=2")
            dashboard = self.start_command("dashboard", "--cluster", self.cluster, "--port=0")
            cleanup.callback(dashboard.terminate)
            assert dashboard.stdout is not None
            self.dashboard_url = re.findall(r"http://\S+", dashboard.stdout.readline())[0]
            for seed in seeds:
                self.check_seed(seed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--ldfi", type=Path, default=Path(__file__).resolve().parent.parent / "ldfi", help="the launcher"
    )
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=10, help="the number of seeds")
    arguments = parser.parse_args()
    check = LayoutCheck(arguments.ldfi, Path(tempfile.mkdtemp(prefix="ldfi-layouts-")))
    check.check_seeds(range(arguments.first_seed, arguments.first_seed + arguments.count))
    for name, count in sorted(check.check_counts.items()):
        print(f"{count:6} {name}")
    print(f"{check.difference_count} differences")
    if check.difference_count == 0:
        shutil.rmtree(check.root)
    return 1 if check.difference_count else 0


if __name__ == "__main__":
    sys.exit(main())

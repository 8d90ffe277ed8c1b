"""The cases of docs/performance.md."""

from dataclasses import dataclass, replace
from enum import Enum, auto
from pathlib import Path

EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[2] / "examples"
LARGE_MESH = "large"
WIDE_MESH = "wide"
COMPANY_MESH = "company"
# The options of `ldfi mesh generate`.
GENERATED_MESHES = {
    LARGE_MESH: "--services 1000 --points 50000 --request-count 10000 --seed 77",
    WIDE_MESH: "--shape wide --request-count 10000",
    COMPANY_MESH: "--flows 50 --services 1000",
}


class Disturbance(Enum):
    NONE = auto()
    # The leader and 10% of the workers are killed and restarted, and another 5% stop for the rest of the run.
    KILL_AND_STALL = auto()
    # 5% of the workers run for a tenth of the time.
    THROTTLE = auto()
    # Every 5 s a worker is killed or paused, and one with a new name replaces it.
    CHURN = auto()
    # 30% of an elastic cluster's workers get SIGTERM, and do not return.
    DEPARTURES = auto()


@dataclass(frozen=True)
class Case:
    options: str
    max_duration_s: int
    mesh: str = "playback"
    # With 0 the campaign is embedded.
    worker_count: int = 200
    slot_count: int = 1
    worker_options: str = ""
    worker_java_options: str = ""
    disturbance: Disturbance = Disturbance.NONE
    # The interval, in seconds from the submission, over which rates, latencies and CPU use are measured. It ends before
    # max_duration_s, which also counts the time that the command takes to submit.
    window_s: tuple[int, int] | None = None
    # Each worker whose index is a multiple of this records its history, which gives the latencies and the pace.
    history_stride: int | None = None
    campaign_count: int = 1
    concurrency: int = 1
    # For each campaign, its start in seconds after the first one's, and its team.
    arrivals: tuple[tuple[int, str], ...] = ()
    # The options of the campaigns on playback.yaml that are submitted first, and outlast the timed ones.
    background_options: str | None = None
    background_count: int = 1
    # The live heap of the nodes is measured after each of these numbers of campaigns.
    heap_sample_counts: tuple[int, ...] = ()
    # The target is this command, followed by the mesh file, instead of the emulator.
    serve_command: str | None = None
    logs_timeline: bool = False


MAIN = Case("--experiment-delay 36s", 1200)
FAIR_SHARE_ALONE = Case("--max-faults 2 --pack on --experiment-delay 2s", 600, "playback-small", worker_count=10)
# The optimizing compilers of 1,000 JVMs would occupy a few machines for minutes.
SCALING = Case(
    "--search whole-run --experiment-delay 200ms",
    50,
    "playback-small",
    worker_java_options="-XX:TieredStopAtLevel=1 -Xmx96m -Xms48m -Xmn16m",
    window_s=(20, 40),
    history_stride=20,
)

RETAINED_HEAP = Case(
    "--max-faults 2",
    120,
    "playback-small",
    worker_count=4,
    campaign_count=100,
    concurrency=3,
    heap_sample_counts=(10, 100),
)
SEEDS = "--seed " + ",".join(str(seed) for seed in range(1, 21))
LEADER_CAPACITY = replace(SCALING, options=f"--search whole-run --max-faults 2 --experiment-delay 3ms {SEEDS}")
# By its start in seconds, each burst with one letter for the team of each check. Its checks start 10 s apart.
# The 20 checks of an hour arrive in half of that, since the time between bursts shows nothing.
MERGE_CHECK_BURSTS = {0: "aab", 300: "c", 540: "abab", 900: "ad", 1170: "aba", 1470: "be", 1740: "abacb"}
MERGE_CHECKS = Case(
    "--max-faults 2 --experiment-delay 36s --priority high",
    1200,
    campaign_count=20,
    concurrency=20,
    arrivals=tuple(
        (start_s + 10 * index, team)
        for start_s, teams in MERGE_CHECK_BURSTS.items()
        for index, team in enumerate(teams)
    ),
    background_options="--search whole-run --experiment-delay 36s --team night",
    background_count=8,
)

CASES = {
    "main": MAIN,
    "twenty-at-once": replace(MAIN, max_duration_s=3600, campaign_count=20, concurrency=20, history_stride=1),
    "main-with-faults": replace(MAIN, disturbance=Disturbance.KILL_AND_STALL),
    "main-with-slow-workers": replace(MAIN, disturbance=Disturbance.THROTTLE),
    "main-with-churn": replace(MAIN, disturbance=Disturbance.CHURN),
    "main-with-departures": replace(MAIN, disturbance=Disturbance.DEPARTURES),
    "merge-checks": MERGE_CHECKS,
    "pack-off": Case("--experiment-delay 36s --pack off", 250, window_s=(100, 240), history_stride=1),
    "no-delay": Case("", 300),
    "main-in-512-mib": replace(MAIN, worker_options="--memory-mib 512"),
    "k4": Case("--max-faults 4 --pack on", 600),
    "capacity": Case("--search whole-run --max-faults 2", 55, window_s=(25, 45), history_stride=10),
    # Like "capacity" for the coordinators, but with experiments so cheap that a few machines can run all the workers.
    "leader-capacity": LEADER_CAPACITY,
    # 200 JVMs leave the coordinators too little of one machine.
    "leader-capacity-one-host": replace(
        LEADER_CAPACITY, worker_count=12, slot_count=16, worker_java_options="", history_stride=12
    ),
    "scaling-200": SCALING,
    # On a few machines, 1,000 JVMs spend the first minute interpreting.
    "scaling-1000": replace(SCALING, worker_count=1000, max_duration_s=110, window_s=(80, 100)),
    "fair-share-alone": FAIR_SHARE_ALONE,
    "fair-share": replace(
        FAIR_SHARE_ALONE,
        worker_count=200,
        campaign_count=19,
        concurrency=19,
        background_options="--search whole-run --experiment-delay 2s",
    ),
    "retained-heap": RETAINED_HEAP,
    "retained-heap-400": replace(RETAINED_HEAP, campaign_count=400, heap_sample_counts=(100, 200, 300, 400)),
    "wide": replace(MAIN, mesh=WIDE_MESH, history_stride=1),
    "wide-1000": replace(MAIN, mesh=WIDE_MESH, worker_count=1000, history_stride=1),
    "large": replace(MAIN, mesh=LARGE_MESH, max_duration_s=1800, history_stride=1),
    "company-night": Case("--experiment-delay 36s --no-probes", 14400, COMPANY_MESH),
    "solver-bound": Case("", 900, history_stride=1),
    # The later campaigns run on JVMs that have compiled the solver.
    "solver-bound-thrice": Case("", 900, campaign_count=3),
    "large-k3": Case("", 900, LARGE_MESH),
    "embedded": Case("", 300, worker_count=0),
    "embedded-large-k2": Case("--max-faults 2", 240, LARGE_MESH, worker_count=0),
    "embedded-large-k3": Case("", 600, LARGE_MESH, worker_count=0),
}

# Shared functions of run.sh, which passes the launcher as $1.
set -u
ldfi=$(readlink -f "${1:?usage: run.sh LAUNCHER}")
script_directory=$(dirname "$(readlink -f "$0")")
library_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
work_directory=$(mktemp -d)
cluster=$work_directory/cluster
node_java_options="-Xmx500m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"
heap_options=()
for option in -Xms64m -Xmx500m -XX:TieredStopAtLevel=1; do
  heap_options+=("--coordinator-jvm-option=$option" "--worker-jvm-option=$option")
done
background_pids=()
cd "$work_directory" || exit 2

remove_resources() {
  local pid config
  for pid in "${background_pids[@]}"; do kill -KILL "$pid"; done
  for config in "$work_directory"/*/cluster.json; do
    [[ -f $config ]] && "$ldfi" cluster down --dir "${config%/*}" &>/dev/null
  done
  wait
  if [[ -n ${KEEP_DIRECTORY:-} ]]; then echo "kept $work_directory"; else rm -rf "$work_directory"; fi
}
trap "remove_resources 2>/dev/null" EXIT

fail_setup() { echo "INCONCLUSIVE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }

# choose_hosts NODE_COUNT prints loopback addresses with three free ports each, from LDFI_TEST_FIRST_PORT upwards.
choose_hosts() {
  python3 - "$1" "${LDFI_TEST_FIRST_PORT:-23300}" <<'PYTHON'
import random, socket, sys
node_count, first_port = int(sys.argv[1]), int(sys.argv[2])
while True:
    base_port = first_port + random.randrange(650)
    try:
        for port in range(base_port, base_port + 3 * node_count):
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port))
    except OSError:
        continue
    print(",".join(f"127.0.0.1:{base_port + 3 * index}" for index in range(node_count)))
    break
PYTHON
}

# start_cluster COORDINATOR_COUNT [OPTION...] creates and starts $cluster, with $cluster_launcher if that is set.
start_cluster() {
  "${cluster_launcher:-$ldfi}" cluster up --dir "$cluster" --hosts "$(choose_hosts "$1")" "${heap_options[@]}" "${@:2}" \
    &>up.log || fail_setup "cluster up: $(tail -n 3 up.log)"
}

restart_cluster() {
  "$ldfi" cluster up --dir "$cluster" "${heap_options[@]}" "$@" &>up.log || fail_setup "cluster up: $(tail -n 3 up.log)"
}

# wait_until TIMEOUT_S COMMAND... repeats COMMAND until it exits with 0.
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < deadline)) || return 1; sleep 0.2; done
}

# evaluate_json EXPRESSION prints a Python expression on the JSON of standard input, which is `value`.
evaluate_json() {
  python3 -c 'import json, sys; value = json.load(sys.stdin); print(eval(sys.argv[1]))' "$1"
}

# get_cluster_status EXPRESSION evaluates EXPRESSION on `cluster status --json`.
get_cluster_status() { "$ldfi" cluster status --dir "$cluster" --json 2>/dev/null | evaluate_json "$1"; }

# get_node_pids PREFIX prints the process ids of the nodes of $cluster whose names start with PREFIX.
get_node_pids() {
  get_cluster_status "' '.join(str(node['pid']) for node in value['nodes'] if node['name'].startswith('$1') and node['pid'])"
}

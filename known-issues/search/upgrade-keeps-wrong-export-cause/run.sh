#!/usr/bin/env bash
# Exit codes: 1 the bug exists, 0 it does not, 2 the set-up failed. CONTROL=1 starts the campaign with LAUNCHER instead of 0.6.0.
set -u
launcher=$(readlink -f "${1:?usage: run.sh LAUNCHER}")
[[ -n ${LDFI_0_6_0:-} ]] || { echo "set LDFI_0_6_0 to the launcher of release 0.6.0"; exit 2; }
first_launcher=$LDFI_0_6_0
[[ -z ${CONTROL:-} ]] || first_launcher=$launcher
arguments=(run "$(dirname "$(readlink -f "$0")")/mesh.yaml" --max-faults 3 --fault-kinds crash,drop-request,drop-response,host-outage)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2

run_expecting() { "${@:2}" &>log.txt; (($? == $1)) || { cat log.txt; exit 2; }; }
list_findings_by_set() {
  python3 -c '
import json, sys
rows = [json.loads(line) for line in open(sys.argv[1] + "/failing-sets.jsonl")][1:]
print(*sorted((row["seed"], row["faults"], row["finding"]) for row in rows), sep="\n")' "$1"
}

run_expecting 1 "$launcher" "${arguments[@]}" --confirm all --output confirmed
run_expecting 3 "$first_launcher" "${arguments[@]}" --max-experiments 2 --output resumed
run_expecting 1 "$launcher" "${arguments[@]}" --output resumed
diff <(list_findings_by_set confirmed) <(list_findings_by_set resumed) || { echo "BUG: a set is under another finding than its run"; exit 1; }
echo OK

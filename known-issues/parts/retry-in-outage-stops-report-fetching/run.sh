#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither.
source "$(dirname "$(readlink -f "$0")")/../lib/common.sh"

cp "$script_directory/mesh.yaml" .
start_cluster 1 --workers 1 --slots 2
options=(mesh.yaml --flow browse --cluster "$cluster" --max-faults 1 --experiment-delay 900ms --output output)

"$ldfi" run "${options[@]}" &>first.log &
run_pid=$!
background_pids+=("$run_pid")
wait_until 60 test -f output/unfinished-run.json || fail_setup "the run has not started"
kill -KILL "$run_pid"
wait "$run_pid" 2>/dev/null
background_pids=()
"$ldfi" wait 1 --cluster "$cluster" &>wait.log
(($? == 1)) || fail_setup "the campaign has no finding: $(tail -n 3 wait.log)"
cp -r output control

"$ldfi" cluster down --dir "$cluster" &>down.log || fail_setup "cluster down: $(tail -n 3 down.log)"
"$ldfi" run "${options[@]}" --max-duration 10s &>retry.log
(($? == 3)) || fail_setup "the retry: $(tail -n 3 retry.log)"
restart_cluster

"$ldfi" report control &>control.log
exit_code=$?
echo "control: exit code $exit_code, $(grep -E '^(PASS|BUGS FOUND|INCOMPLETE)' control.log)"
((exit_code == 1)) || fail_setup "the control has no finding"
"$ldfi" report output &>report.log
exit_code=$?
echo "after the retry: exit code $exit_code, $(grep -E '^(PASS|BUGS FOUND|INCOMPLETE)' report.log)"
((exit_code == 3)) && report_bug "report no longer fetches the interrupted run's result from the healthy cluster"
((exit_code == 1)) && report_success "report has fetched the result"
fail_setup "unexpected result: $(tail -n 3 report.log)"

#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither.
source "$(dirname "$(readlink -f "$0")")/../lib/common.sh"

cp "$script_directory/mesh.yaml" .
start_cluster 1 --workers 1 --slots 2
options=(mesh.yaml --cluster "$cluster" --max-faults 1 --max-duration 10m)

# Control: the outage begins after the run has submitted its first part.
"$ldfi" run "${options[@]}" --experiment-delay 1s --output control &>control.log &
control_pid=$!
background_pids+=("$control_pid")
wait_until 60 grep -qs experiments control.log || fail_setup "the control has not started"
"$ldfi" cluster down --dir "$cluster" &>down.log || fail_setup "cluster down: $(tail -n 3 down.log)"

start_s=$SECONDS
"$ldfi" run "${options[@]}" --output output &>run.log &
run_pid=$!
background_pids+=("$run_pid")
has_run_ended() { ! kill -0 "$run_pid" 2>/dev/null; }
wait_until 50 has_run_ended && echo "run ended $((SECONDS - start_s)) s after its start, with --max-duration 10m"
restart_cluster
wait "$run_pid"
exit_code=$?
wait "$control_pid"
control_exit_code=$?
background_pids=()
echo "control: exit code $control_exit_code, $(grep -E '^(PASS|BUGS FOUND|INCOMPLETE)' control.log)"
echo "run: exit code $exit_code, $(grep -E '^(PASS|BUGS FOUND|INCOMPLETE)' run.log)"
((control_exit_code == 1)) || fail_setup "the control has no verdict"
((exit_code == 3)) && report_bug "run does not wait for a leader that is missing at its start"
((exit_code == 1)) && report_success "run has waited for the leader"
fail_setup "unexpected result: $(tail -n 3 run.log)"

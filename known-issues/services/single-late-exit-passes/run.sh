#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither. FIRST_PORT and the next three must be free.
set -u
launcher=$(readlink -f "${1:?usage: run.sh LAUNCHER}") || exit 2
script_directory=$(dirname "$(readlink -f "$0")")
first_port=${FIRST_PORT:-28320}
export RECORDER_PORT=$first_port DELAY_S=${DELAY_S:-0.5}
work_directory=$(mktemp -d) || exit 2
cd "$work_directory" && mkdir system && cp "$script_directory/system.py" system || exit 2
PORT=$RECORDER_PORT python3 -B system/system.py recorder >events.log &
recorder_pid=$!
trap 'kill "$recorder_pid"; rm -rf "$work_directory"' EXIT
sleep 1
kill -0 "$recorder_pid" || exit 2
cat >system/services.yaml <<YAML
version: 1
late_window_ms: ${LATE_WINDOW_MS:-1000}
services:
  front: {start: python3 -B system.py front, instances: [{upstream: $((first_port + 1))}]}
  back: {start: python3 -B system.py back, instances: [{upstream: $((first_port + 2)), listen: $((first_port + 3))}]}
request: {service: front, path: '/page?id=\${run_id}'}
YAML
"$launcher" run --services system/services.yaml --max-faults 1 --fault-kinds error --max-duration 5m --output output &>run.log
exit_code=$?
grep -E '^(PASS|INCOMPLETE|BUGS|FAIL)' run.log
grep -B 8 -A 5 EXITS events.log || { echo "front never exited"; exit 2; }
# An exit during a restart that ldfi has already begun does not count.
grep -q "/$(grep EXITS events.log | cut -d / -f 2)/sigterm" events.log && exit 2
case $exit_code in
  0) echo "BUG: front exited with code 1 within the window of a fault, and the campaign passed"; exit 1 ;;
  1 | 3) exit 0 ;;
  *) tail run.log; exit 2 ;;
esac

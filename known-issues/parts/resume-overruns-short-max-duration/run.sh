#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither.
set -u
ldfi=$(readlink -f "${1:?usage: run.sh LAUNCHER}") || exit 2
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
export LDFI_JAVA_OPTIONS=-Xmx2g
{
  echo "version: 2"
  echo "scopes: {night: {max_faults: 1}}"
  echo "flows:"
  echo "  long: {entry: {call: gateway.long, attempts: 2, timeout_ms: 100000}}"
  printf '  f%d: {entry: {call: gateway.get, attempts: 2}}\n' {1..999}
  echo "services:"
  echo "  store: {replicas: 2, endpoints: {get: {}}}"
  echo "  gateway: {replicas: 2, endpoints: {get: {}, long: {steps: ["
  printf '    {name: c%d, call: store.get, attempts: 2},\n' {1..300}
  echo "    ]}}}"
} >mesh.yaml
command=("$ldfi" run mesh.yaml --search whole-run --output output)
"${command[@]}" --max-experiments 100 2>/dev/null | grep "no verdict for 1 of 1,000 parts" || exit 2
start_s=$SECONDS
"${command[@]}" --max-duration 5s &>resume.log
exit_code=$?
elapsed_s=$((SECONDS - start_s))
echo "exit code $exit_code after $elapsed_s s"
((exit_code == 0 || exit_code == 3)) || exit 2
((elapsed_s <= 8))

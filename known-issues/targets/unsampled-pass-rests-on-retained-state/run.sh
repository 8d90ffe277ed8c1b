#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit codes: 1 bug present, 0 right result, 2 inconclusive.
set -uo pipefail
launcher=$(readlink -f "${1:?usage: run.sh LAUNCHER}")
input_directory=$(dirname "$(readlink -f "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
cp "$input_directory"/target.py "$input_directory"/../../../examples/targets/ldfi_target.py .

run_campaign() {
  "$launcher" run --target-command "python3 -B target.py $1" --max-faults 1 --workers 1 --output "$1" >"$1.log" 2>&1
}

# The target that clears its state is the control.
run_campaign cleared
[[ $? == 1 ]] || exit 2
run_campaign retained
case $? in
  0) exit 1 ;;
  1 | 3) exit 0 ;;
  *) exit 2 ;;
esac

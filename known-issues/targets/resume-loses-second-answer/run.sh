#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither.
set -u
launcher=$(readlink -f "${1:?usage: run.sh LAUNCHER}") || exit 2
script_directory=$(dirname "$(readlink -f "$0")")
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
export PYTHONDONTWRITEBYTECODE=1
fail_setup() { echo "set-up failed: $*" >&2; exit 2; }
mkdir source && cd source || exit 2
cp "$(dirname "$launcher")"/examples/targets/ldfi_*.py "$script_directory/shop.py" . || fail_setup "no example libraries"
command=("$launcher" run --target-command 'python3 shop.py' --max-faults 1 --workers 4 --output)

"${command[@]}" ../control &>../control.log
echo "control: exit code $?, $(grep -E '^(PASS|BUGS|INCOMPLETE)' ../control.log)"

# Without job control, a background process ignores SIGINT.
set -m
"${command[@]}" ../resumed &>../first.log &
run_pid=$!
for _ in {1..300}; do grep -qs 'second answer written' ../first.log && break; sleep 0.2; done
sleep 2
kill -INT "$run_pid"
wait "$run_pid"
[[ $? == 130 ]] || fail_setup "the run was not interrupted"

"${command[@]}" ../resumed &>../second.log
exit_code=$?
echo "resumed: exit code $exit_code, $(grep -E '^(PASS|BUGS|INCOMPLETE)' ../second.log)"
case $exit_code in
  0) echo "BUG: PASS, although the target answered 'fail' 2 s before the Ctrl-C"; exit 1 ;;
  1 | 3) exit 0 ;;
esac
exit 2

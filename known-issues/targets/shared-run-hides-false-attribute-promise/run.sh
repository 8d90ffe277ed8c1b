#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit codes: 1 bug present, 0 right result, 2 inconclusive.
set -uo pipefail
launcher=$(readlink -f "${1:?usage: run.sh LAUNCHER}")
input_directory=$(dirname "$(readlink -f "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
cp "$input_directory"/target.py "$input_directory"/../../../examples/targets/ldfi_target.py .
printf '{"region": "r%d"}\n' {0..199} >requests.jsonl
arguments=(--target-command 'python3 -B target.py' --requests requests.jsonl --max-faults 2)

"$launcher" run "${arguments[@]}" --output out >run.log 2>&1
[[ $? == 1 ]] || { tail run.log; exit 2; }
grep -E '^BUGS FOUND|warning|  work' run.log
# Request 76 is the control.
for request_index in 76 77; do
  "$launcher" exhaustive "${arguments[@]}" --request-index $request_index >expected 2>/dev/null
  [[ $? -le 1 ]] || exit 2
  "$launcher" fault-sets out --request-index $request_index >actual 2>/dev/null
  echo "request $request_index: $(wc -l <actual) sets, exhaustive has $(wc -l <expected)"
  cmp -s expected actual || exit $((request_index == 77 ? 1 : 2))
done

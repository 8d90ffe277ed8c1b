#!/usr/bin/env bash
# Runs tonight's campaign and compares it with the last finished one. The exit code is that of `ldfi run`.
#
#   nightly.sh RESULTS_DIRECTORY --services FILE [option of ldfi run]...
#   nightly.sh RESULTS_DIRECTORY MESH [option of ldfi run]...
#
# From cron: 0 22 * * * /opt/ldfi/examples/ci/nightly.sh /var/lib/ldfi --services /etc/ldfi/services.yaml --max-duration 8h
set -euo pipefail

results_directory=$1
shift
output_directory=$results_directory/$(date -u +%Y-%m-%dT%H%M%S.%NZ)
latest_link=$results_directory/latest

options=(--output "$output_directory")
if [[ -e $latest_link ]]; then options+=(--baseline "$(readlink -f "$latest_link")"); fi

exit_code=0
ldfi run "$@" "${options[@]}" || exit_code=$?
# A night on which the cluster was unreachable has no experiments, so it is a baseline only if it has findings.
result_file=$output_directory/result.json
if [[ -f $result_file ]] && ! { grep -q '"cluster-unavailable"' "$result_file" && grep -qF '"findings": []' "$result_file"; }; then
  ln -sfn "${output_directory##*/}" "$latest_link"
fi
exit "$exit_code"

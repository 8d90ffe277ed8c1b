#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit codes: 1 bug present, 0 right result, 2 inconclusive.
: "${1:?usage: run.sh LAUNCHER}"
exec python3 -B "$(dirname "$(readlink -f "$0")")/check.py" "$@"

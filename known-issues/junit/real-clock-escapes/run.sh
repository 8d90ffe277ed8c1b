#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither.
source "$(dirname "$(readlink -f "$0")")/../lib/junit.sh"

create_project
run_tests
check_control readsSystemClock 'BUGS FOUND'
for name in readsStaticOffsetClock readsTickClock readsDateReference readsGregorianCalendar; do check_test "$name" '^passed' '^failed'; done
exit "$exit_code"

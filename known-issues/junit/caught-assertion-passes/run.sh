#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither.
source "$(dirname "$(readlink -f "$0")")/../lib/junit.sh"

create_project org.mockito:mockito-core:5.14.2
run_tests
check_control verifiesDirectly 'BUGS FOUND'
check_control assertsInStage 'BUGS FOUND'
check_control verifiesCorrectCodeInStage '^passed'
check_test verifiesInStage '^passed' 'BUGS FOUND'
check_test assertsInStageUnderAssertDoesNotThrow '^passed' 'BUGS FOUND'
exit "$exit_code"

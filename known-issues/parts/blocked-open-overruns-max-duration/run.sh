#!/usr/bin/env bash
# Usage: run.sh LAUNCHER. Exit code 1: the bug exists; 0: the result is right; 2: the run shows neither.
set -u
ldfi=$(readlink -f "${1:?usage: run.sh LAUNCHER}") || exit 2
mesh=$(dirname "$(readlink -f "$0")")/mesh.yaml
work_directory=$(mktemp -d) || exit 2
trap 'kill ${holder_pid:-} 2>/dev/null; rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
export LDFI_JAVA_OPTIONS=-Xmx300m
"$ldfi" run "$mesh" --max-experiments 3 --output output &>first.log
# A write lease blocks each open() of the file for up to 45 s, as a file server's delegation does.
python3 -c "
import fcntl, signal, time
signal.signal(signal.SIGIO, signal.SIG_IGN)
file = open('output/campaign.json', 'r+')
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
open('leased', 'w').close()
time.sleep(40)" &
holder_pid=$!
sleep 2
[[ -e leased ]] || exit 2
start_s=$SECONDS
"$ldfi" run "$mesh" --max-duration 12s --output output &>run.log
exit_code=$?
elapsed_s=$((SECONDS - start_s))
echo "exit code $exit_code after $elapsed_s s"
((elapsed_s > 30)) && exit 1
((exit_code == 4)) && exit 0
exit 2

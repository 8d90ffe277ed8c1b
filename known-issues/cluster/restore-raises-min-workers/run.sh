#!/usr/bin/env bash
# LDFI_0_6_0 creates the cluster and the backup. KEEP_DISK=1 is a control.
source "$(dirname "$0")/common.sh"
old_ldfi=${LDFI_0_6_0:?}
cat > mesh.yaml <<'MESH'
version: 2
flows:
  browse: {entry: {call: gateway.browse, attempts: 3, timeout_ms: 2000}}
services:
  gateway: {replicas: 3, endpoints: {browse: {}}}
MESH
cluster_launcher=$old_ldfi start_cluster 1 --workers 2
"$old_ldfi" cluster retire --dir "$cluster" worker-1 || fail_setup retire
[[ $(ldfi=$old_ldfi get_cluster_status 'value["min_workers"]') == 1 ]] || fail_setup "retire did not lower min_workers to 1"
"$old_ldfi" cluster backup --dir "$cluster" upgrade.backup >/dev/null || fail_setup backup
"$old_ldfi" cluster down --dir "$cluster" >/dev/null
[[ -n ${KEEP_DISK:-} ]] || rm -r "$cluster/nodes/coordinator-0"
"$ldfi" cluster restore --dir "$cluster" upgrade.backup || fail_setup restore
for node in "coordinator --name coordinator-0" "worker --name worker-0" "worker --name worker-1"; do
  LDFI_JAVA_OPTIONS=$node_java_options "$ldfi" $node --dir "$cluster" &>>nodes.log &
done
has_leader() { [[ $(get_cluster_status 'value["min_workers"]') != None ]]; }
wait_until 60 has_leader || fail_setup "no leader"
"$ldfi" run mesh.yaml --max-faults 1 --cluster "$cluster" --output result --max-duration 30s &>run.log
exit_code=$?
state=$(get_cluster_status '"min_workers %s, worker-1 %s" % (value["min_workers"], [node["state"] for node in value["nodes"] if node["name"] == "worker-1"][0])')
[[ $exit_code == 0 && $state == "min_workers 1, worker-1 retired" ]] && report_success "$state, and the campaign passes"
[[ $exit_code == 3 && $state == "min_workers 2, worker-1 retired" ]] && report_bug "$state; no verdict: $(grep -m1 INCOMPLETE run.log)"
fail_setup "$state; run exits with $exit_code"

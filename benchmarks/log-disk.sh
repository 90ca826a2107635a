# shellcheck shell=bash
# In a deployment, log servers share their disks with no other role. On one machine, memory stands in for other disks.

# With ISOLATE_LOG_DISK=1, moves the directories of the object store, the page servers and the agents to /dev/shm.
isolate_log_disk() {
  [[ ${ISOLATE_LOG_DISK:-0} == 1 ]] || return 0
  local directory
  memory_directory=$(mktemp -d -p /dev/shm)
  chmod 755 "$memory_directory"
  trap '"$BRANCHLINE" cluster down --destroy &>/dev/null; rm -r "$memory_directory"' EXIT
  "$BRANCHLINE" cluster down &>/dev/null
  for directory in "$BRANCHLINE_CLUSTER_DIR"/nodes/{object-store,page-server,compute-agent}-*; do
    mv "$directory" "$memory_directory"
    ln -s "$memory_directory/${directory##*/}" "$directory"
  done
  start_cluster
}

# shellcheck shell=bash
# Runs stock PostgreSQL beside the cluster of common.sh, from the same binaries and on the same disk.

# Arguments are the database and the field of its compute.
get_compute() {
  "$BRANCHLINE" --json branch show "$1" | jq -r ".compute.$2"
}

# The argument is a running database.
add_clients_to_path() {
  PATH=$(dirname "$(readlink "/proc/$(get_compute "$1" pid)/exe")"):$PATH
}

stop_servers() {
  "${as_server[@]}" pg_ctl -D data -m immediate stop &>/dev/null
  rm -r "$work_directory"
  "$BRANCHLINE" cluster down --destroy &>/dev/null
}

# Arguments are a running database and the shared buffers in MB. It sets stock_uri, puts the clients on the PATH, and
# changes to a temporary directory.
start_stock_server() {
  local password port=${STOCK_PORT:-26433}
  add_clients_to_path "$1"
  work_directory=$(mktemp -d)
  as_server=()
  if ((EUID == 0)); then
    chown nobody "$work_directory"
    as_server=(runuser -u nobody --)
  fi
  cd "$work_directory" || return
  trap stop_servers EXIT
  password=$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')
  echo "$password" >password
  "${as_server[@]}" initdb --no-sync --no-data-checksums -U postgres -A scram-sha-256 --pwfile password data >/dev/null
  stock_options="-p $port -k '' -c shared_buffers=$2MB -c max_wal_size=20GB -c full_page_writes=off -c max_connections=400"
  "${as_server[@]}" pg_ctl -D data -l log -o "$stock_options" start >/dev/null
  # shellcheck disable=SC2034
  stock_uri=postgresql://postgres:$password@127.0.0.1:$port/postgres
}

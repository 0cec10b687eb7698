#!/usr/bin/env bash
# Sends batches of one row to three pinned nodes as fast as they take them, and prints the nodes' sizes meanwhile.
#
#     scripts/one-row-batches.sh target/release/tidewater [SECONDS] [CORES OF A NODE] [FIRST CORE]
#
# It needs `wrk`, which gets as many cores as a node. Each connection has one batch on its way.
set -euo pipefail
program=$1 seconds=${2:-600} cores=${3:-8} first=${4:-0} connections=${CONNECTIONS:-300}
folder=$(mktemp -d) nodes=() senders=()
trap 'kill -9 "${nodes[@]}"; rm -rf "$folder"' EXIT
cores_of() { echo "$((first + $1 * cores))-$((first + ($1 + 1) * cores - 1))"; }

cat >"$folder/batches.lua" <<'LUA'
sequence = 0
function request()
  sequence = sequence + 1
  local path = string.format("/v1/inputs/links/batches/p%d/%d", wrk.port, sequence)
  local row = string.format("from,to,delta\n%d,%d,1\n", math.random(1000), math.random(1000))
  return wrk.format("PUT", path, { ["Content-Type"] = "text/csv" }, row)
end
LUA

"$program" init "$folder/cluster" --nodes 3 --workers $((3 * cores)) --port 12000 >/dev/null
for id in 0 1 2; do
  taskset -c "$(cores_of $id)" "$program" node --config "$folder/cluster/cluster.toml" --id $id --threads "$cores" \
    --data "$folder/data-$id" --memory 16GiB 2>>"$folder/log" &
  nodes+=($!)
  disown
done
"$program" form "$folder/cluster" >/dev/null
for id in 0 1 2; do
  taskset -c "$(cores_of 3)" wrk --threads 1 --connections "$connections" --duration "$seconds" --timeout 60 --latency \
    --script "$folder/batches.lua" "http://127.0.0.1:$((12000 + id))" >"$folder/sent-$id" &
  senders+=($!)
done
for _ in {1..10}; do
  sleep $((seconds / 10))
  awk '/VmRSS/ { printf "%d ", $2 / 1024 }' "/proc/${nodes[0]}/status"
done
echo "MiB on node 0"
wait "${senders[@]}"
grep -hE ' (50|99)%|Non-2xx|errors' "$folder"/sent-* | xargs
awk '/Requests\/sec/ { sum += $2 } END { printf "%d requests a second\n", sum }' "$folder"/sent-*

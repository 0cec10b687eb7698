#!/usr/bin/env bash
# Loads a generated graph into three local nodes, until it ends, or they are short of memory and take under 1% more
# in 15 s. Prints how many rows were taken and how large the nodes are. Linux only.
#
#     scripts/fill.sh target/release/tidewater payments 0.05 2GiB [FLAGS OF `load`...]
set -euo pipefail
program=$1 shape=$2 scale=$3 budget=$4
shift 4
folder=$(mktemp -d) nodes=() port=${PORT:-12000}
trap 'kill -9 "${nodes[@]}" ${loader:-} 2>/dev/null || true; rm -rf "$folder"' EXIT
metric() { curl -s "127.0.0.1:[$port-$((port + 2))]/metrics" | awk "/^tidewater_$1/ { sum += \$2 } END { printf \"%.0f\", sum }"; }

"$program" generate --shape "$shape" --scale "$scale" --epochs 0 | cut -d, -f2- >"$folder/links.csv"
"$program" init "$folder/cluster" --nodes 3 --workers 6 --port "$port" --epoch-every manual >/dev/null
for id in 0 1 2; do
  "$program" node --config "$folder/cluster/cluster.toml" --id $id --data "$folder/data-$id" --memory "$budget" \
    2>>"$folder/log" &
  nodes+=($!)
  disown
done
"$program" form "$folder/cluster" >/dev/null
SECONDS=0 rows=0 counted=0 taken_at=0
"$program" load "$folder/links.csv" --to "127.0.0.1:$port" "$@" >>"$folder/log" 2>&1 &
loader=$!
disown
while kill -0 $loader 2>/dev/null && ! ((SECONDS > taken_at + 15 && $(metric short_of_memory) > 0)); do
  sleep 1
  rows=$(metric acknowledged_rows_total)
  ((rows <= counted + counted / 100)) || counted=$rows taken_at=$SECONDS
done
peak=$(for node in "${nodes[@]}"; do awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$node/status"; done | sort -n | tail -1)
echo "$shape: $rows of $(($(wc -l <"$folder/links.csv") - 1)) rows in $SECONDS s; on average a node has" \
  "$(($(metric memory_used_bytes) / 3 >> 20)) MiB and forecasts $(($(metric memory_needed_bytes) / 3 >> 20)); peak $peak"

#!/usr/bin/env bash
# Starts many node processes on this machine, times their forming a cluster, and kills just under
# half of them in the middle of a checked benchmark. Prints that benchmark's JSON lines.
#
#   scripts/many-nodes.sh NODES WORKERS SEED [PORT]
set -euo pipefail
nodes=$1 workers=$2 seed=$3 port=${4:-11000}
tidewater=$(dirname "$0")/../target/release/tidewater
dir=$(mktemp -d)
# Huge pages triple a small node's memory, and hundreds of nodes then queue for the kernel to zero it.
export MIMALLOC_ALLOW_THP=0
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; sleep 1; rm -rf "$dir"' EXIT

"$tidewater" init "$dir" --nodes "$nodes" --workers "$workers" --port "$port" --epoch-every manual >/dev/null
pids=() SECONDS=0
for ((id = 0; id < nodes; id++)); do
    "$tidewater" node --config "$dir/cluster.toml" --id $id --data "$dir/$id" 2>"$dir/$id.log" &
    pids+=($!)
    disown
done
"$tidewater" form "$dir" >/dev/null
for ((id = 0; id < nodes; id++)); do
    until curl -sf -m 5 -o /dev/null "127.0.0.1:$((port + id))/servingz"; do
        ((SECONDS < 120)) || { echo "node $id is not ready after two minutes" >&2; exit 1; }
        sleep 0.2
    done
done
echo "all $nodes nodes were ready within $((SECONDS + 1)) s" >&2

mapfile -t victims < <(shuf -i "0-$((nodes - 1))" -n $(((nodes - 1) / 2)) --random-source=<(yes "$seed"))
"$tidewater" bench --to "$(seq -s, -f 127.0.0.1:%g "$port" $((port + nodes - 1)))" \
    --scale 0.001 --epochs 40 --seed "$seed" --json |
    while read -r line; do
        echo "$line"
        if [[ $line == '{"epoch":10,'* ]]; then
            for id in "${victims[@]}"; do kill -KILL "${pids[id]}"; done
            echo "killed ${#victims[@]} nodes" >&2
        fi
    done

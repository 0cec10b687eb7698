#!/usr/bin/env bash
# Runs one benchmark on three local nodes, without TLS and then with it. For each, prints the
# latencies, the bytes sent between nodes, and the CPU seconds of each kind of thread. Linux only.
#
#   scripts/tls-cost.sh target/release/tidewater 7400 --shape identity --scale 0.005 --epochs 30
set -euo pipefail
tidewater=$1 port=$2
shift 2

measure() (
  dir=$(mktemp -d) pids=() scheme=http flags=() curl=(curl -s)
  trap 'kill "${pids[@]}"; wait; rm -r "$dir"' EXIT
  if [ "$1" = tls ]; then
    "$tidewater" init "$dir" "${layout[@]}" >/dev/null
    scheme=https flags=(--ca "$dir/ca.pem" --token-file "$dir/write.token")
    curl+=(--cacert "$dir/ca.pem" --oauth2-bearer "$(cat "$dir/read.token")")
  else
    "$tidewater" init "$dir" "${layout[@]}" --insecure >/dev/null
  fi
  for id in 0 1 2; do
    "$tidewater" node --config "$dir/cluster.toml" --id $id --data "$dir/$id" --threads 4 2>/dev/null &
    pids+=($!)
  done
  "$tidewater" form "$dir" >/dev/null
  to=(127.0.0.1:{$port,$((port + 2)),$((port + 4))})
  echo "== $1"
  "$tidewater" bench --to "$(IFS=,; echo "${to[*]}")" "${flags[@]}" --json "${@:2}" | tail -1
  for node in "${to[@]}"; do "${curl[@]}" "$scheme://$node/metrics"; done |
    awk '/^tidewater_peer_sent_bytes/ { sum += $2 } END { printf "%.0f MB between nodes\n", sum / 1e6 }'
  for task in $(printf '/proc/%s/task/* ' "${pids[@]}"); do
    echo "$(cut -d- -f1 "$task/comm") $(cat "$task/schedstat")"
  done | awk '{ cpu[$1] += $2 / 1e9; all += $2 / 1e9 }
    END { for (name in cpu) if (cpu[name] > 0.05) printf "%s %.2f, ", name, cpu[name]; printf "all %.2f\n", all }'
)

layout=(--hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port "$port" --epoch-every manual)
measure plain "$@"
measure tls "$@"

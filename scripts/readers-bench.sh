#!/usr/bin/env bash
# Times the main job on one node of this machine: alone, then with 100,000 flagged accounts, their
# alerts, and other readers. First: cargo build --release --bin tidewater --example readers
#
#   scripts/readers-bench.sh SHAPE SCALE SECONDS LOOK_UPS_A_SECOND
set -euo pipefail
shape=$1 scale=$2 seconds=$3 look_ups=$4
built=${CARGO_TARGET_DIR:-target}/release
folder=$(mktemp -d)
trap 'kill $(jobs -p) 2> /dev/null; wait; rm -rf "$folder"' EXIT
export TIDEWATER_TO=127.0.0.1:7400

parts=$(awk "BEGIN { print int($scale * 200) + 1 }")
"$built/tidewater" generate --shape "$shape" --scale "$scale" --epochs 0 --part "0/$parts" > "$folder/sample"
"$built/tidewater" up "$folder/cluster" --nodes 1 --epoch-every manual > "$folder/up.log" &
"$built/tidewater" status > /dev/null
"$built/tidewater" bench --to "$TIDEWATER_TO" --shape "$shape" --scale "$scale" --epochs 10000 \
    --no-check --json > "$folder/epochs" &

# The latency of so many epochs from this one, once they have been announced.
main_job() {
    "$built/tidewater" watch --from $(($1 + seconds)) --count 1 > /dev/null
    sed -n 's/^{"epoch":\([0-9]*\),.*"latency_ms":\([0-9.]*\).*/\1 \2/p' "$folder/epochs" |
        awk -v first="$1" -v count="$seconds" '$1 >= first && $1 < first + count { print $2 }' | sort -n |
        awk '{ ms[NR] = $1 } END { print "main job: p50 " ms[int((NR + 1) / 2)] " ms, worst " ms[NR] " ms" }'
}
with_readers() {
    "$built/examples/readers" "$TIDEWATER_TO" "$seconds" "$@" < "$folder/sample" | tee "$folder/readers"
    main_job "$(sed -n 's/^reading from epoch //p' "$folder/readers")"
}
echo "== alone"
main_job 6
echo "== with readers"
with_readers 100000 "$look_ups" 20 1

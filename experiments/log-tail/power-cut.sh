#!/bin/bash
# Cuts the power under one node and damages the end of its log, on a real ext4. Needs root.
# A copy of a mounted image holds just what was synced, so that is the power cut.
# Usage: power-cut.sh PROGRAM PORT BYTES_TO_DAMAGE
set -eu
program=$(realpath "$1") port=$2 damage=$3 dir=$(mktemp -d)
cd "$dir"
trap 'kill -9 $node 2>/dev/null || true; wait; umount disk; rm -r "$dir"' EXIT
start() {
    "$program" node --config cluster/cluster.toml --id 0 --data disk/data > node.log 2>&1 &
    node=$!
    [ -e cluster/formed ] || "$program" form cluster > /dev/null
    until curl -sf "127.0.0.1:$port/servingz" > /dev/null; do
        kill -0 $node 2>/dev/null || { tail -1 node.log; exit; }
        sleep 0.1
    done
}
close() { curl -sf -X POST "127.0.0.1:$port/v1/epochs/$1/close" > /dev/null; }
closed() { curl -s "127.0.0.1:$port/metrics" | grep '^tidewater_closed_epochs'; }

truncate -s 512M image && mkfs.ext4 -q image && mkdir disk && mount -o loop image disk
"$program" init cluster --nodes 1 --workers 1 --port "$port" --epoch-every manual > /dev/null
start
printf 'from,to,delta\n1,2,1\n' | curl -sf -X PUT -H 'Content-Type: text/csv' --data-binary @- \
    "127.0.0.1:$port/v1/inputs/links/batches/me/0" > /dev/null
sync -f disk
for epoch in $(seq 0 19); do close "$epoch"; done
echo "before: $(closed)"
kill -STOP $node && cp image after-the-cut && kill -9 $node
wait 2>/dev/null; umount disk && mount -o loop after-the-cut disk

python3 - disk/data/tidewater-log/log "$damage" <<'PYTHON'
import sys
with open(sys.argv[1], "r+b") as log:
    count = int(sys.argv[2])
    log.seek(len(log.read().rstrip(b"\0")) - count)
    log.write(bytes(count))
PYTHON
start
echo "after:  $(closed)"

#!/bin/bash
# Times order entry by FIX on a new local cluster. From the repository's root:
#   experiments/fix-orders/run.sh "1 100 10" "16 10000 10"      (sessions, requests a second, seconds)
set -euo pipefail
export MERIDIAN_CLUSTER=$(mktemp -d)
trap './meridian down --erase > /dev/null' EXIT
port=$(./meridian up | sed -n 's/^ *clearing *[^:]*:\([0-9]*\).*/\1/p')
for id in $(seq 101 116); do
  dist/latest/meridian open-account $id --max-open-orders 100000
  dist/latest/meridian open-session $id --account $id --orders-per-second 0
  dist/latest/meridian deposit $id 100000000 USD --reference load-$id
done > /dev/null
for load in "$@"; do
  java --add-opens java.base/jdk.internal.misc=ALL-UNNAMED -cp 'dist/latest/lib/*' experiments/fix-orders/FixLoad.java $port "$MERIDIAN_CLUSTER/passwords" 101 $load
done

#!/usr/bin/env bash
# Which collector should a front end have? Runs churn.toml once with each, on a copy of the current build.
#   experiments/front-end-jvm/run.sh SCRATCH-DIRECTORY [OPTIONS OF BENCH, SUCH AS --tls]
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
scratch=${1:?give a scratch directory}
shift
"$here/../../meridian" --help >/dev/null

for variant in ${VARIANTS:-zgc serial g1 zgc-no-traps}; do
  rm -rf "${scratch:?}/$variant" && mkdir -p "$scratch/$variant" && cd "$scratch/$variant"
  cp -R "$here/../../dist/latest/." .
  case $variant in
    serial) cp jvm/replica.options jvm/frontend.options ;;
    g1) printf '%s\n' -XX:+UseG1GC -XX:MaxGCPauseMillis=5 >jvm/frontend.options ;;
    zgc-no-traps) printf '%s\n' -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 >>jvm/frontend.options ;;
  esac
  echo -Xlog:safepoint >>jvm/frontend.options
  jar uf lib/meridian-operator-*.jar jvm/frontend.options
  timeout 300 ./meridian bench "$here/churn.toml" --data data --keep --report report.json "$@" >bench.log || true
  pauses=$(cat data/*/logs/orders-*.log | sed -n 's/.*At safepoint: \([0-9]*\) ns.*/\1/p' | sort -n |
    awk '{ sum += $1 } END { printf "%d pauses, %.0f ms in all, longest %.1f ms", NR, sum / 1e6, $1 / 1e6 }')
  jq -r --arg variant "$variant" --arg pauses "$pauses" '"\($variant): \($pauses); \(.cpu_cores.orders) cores, \(.max_rss_mb.orders) MB;"
    + " p50 \(.latency_us.p50) us, p99 \(.latency_us.p99) us; after the kill, worst wait \(.faults[0].worst_wait_ms) ms and"
    + " ready in \(.faults[0].caught_up_ms) ms; violations \(.violation_counts)"' report.json
done

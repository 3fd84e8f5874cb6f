#!/usr/bin/env bash
# Should the replica or the front end certify responses? See README.md.
#   experiments/certify-at-front-end/run.sh SCRATCH-DIRECTORY [OPTIONS OF BENCH]
set -euo pipefail
readonly COMMIT=9d07c97
here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "${1:?give a scratch directory}" && cd "$1"
shift
if [[ ! -d patched ]]; then
  mkdir patched
  git -C "$here/../.." archive $COMMIT | tar -x -C patched
  patch -s -p1 -d patched <"$here/front-end-certifies.patch"
fi

# WHERE RATE DELAY-IN-MICROSECONDS [OPTIONS OF BENCH]
run() {
  local name=$1-$2-$3-$(date +%H%M%S) at_front_end=false
  [[ $1 == replica ]] || at_front_end=true
  { sed "s/^rate = .*/rate = $2/" "$here/workload.toml" && echo "${faults:-}"; } >"$name.toml"
  MERIDIAN_JVM_FLAGS="-Dmeridian.certifyAtFrontEnd=$at_front_end -Dmeridian.delayMicros=$3 -Dmeridian.misreadOrder=true" \
    patched/meridian bench "$name.toml" --data "$name" --report "$name.json" "${@:4}" >"$name.log" 2>&1 || true
  jq -r --arg name "$name" '"\($name): p50 \(.latency_us.p50) us, p99 \(.latency_us.p99) us, \(.cpu_us_per_request) us of processor a request;"
    + " market data p50 \(.marketdata_lag_us.p50) us; violations \(.violation_counts)"' "$name.json" || tail -3 "$name.log"
  grep -rhE 'copy_held_back|copies_differ' "$name" --include='orders-*.log' || true
}

for plan in ${PLAN:-40000:0 40000:0 40000:0 40000:500 40000:500 40000:500 150000:0 corrupt}; do
  if [[ $plan == corrupt ]]; then
    faults=$(printf '[[fault]]\nat_s = %d\naction = "corrupt_state"\ntarget = "gateway"\n' 8 18) run front-end 40000 0 --keep "$@"
  else
    run replica "${plan%:*}" "${plan#*:}" "$@"
    run front-end "${plan%:*}" "${plan#*:}" "$@"
  fi
done

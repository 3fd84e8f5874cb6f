#!/usr/bin/env bash
# run.sh [WORKLOAD]   the figures of journal entry 168, from five seconds of each of the workload's phases
set -euo pipefail
cd "$(dirname "$0")/../.."
./meridian --help >/dev/null
out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
javac -nowarn -cp 'dist/latest/lib/*' -d "$out" experiments/conflation/Conflations.java
java --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -Xmx6g -XX:+UseSerialGC -cp "$out:dist/latest/lib/*" \
  meridian.harness.core.Conflations "${1:-workloads/audience.toml}"

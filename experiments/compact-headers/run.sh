#!/usr/bin/env bash
# run.sh JDK [TRIALS]: opens the market of peak.toml with and without compact object headers, and then tries the JDK alone.
set -euo pipefail
cd "$(dirname "$0")/../.."
./meridian --help >/dev/null
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
"$1/bin/javac" -cp 'dist/latest/lib/*' -d "$work" experiments/compact-headers/*.java
for sign in + -; do
  java=("$1/bin/java" @dist/latest/jvm/common.options -XX:+UseParallelGC "-XX:${sign}UseCompactObjectHeaders"
    -XX:CompileCommand=quiet '-XX:CompileCommand=exclude,*::main' -cp "$work:dist/latest/lib/*")
  echo "${sign}UseCompactObjectHeaders"
  for _ in $(seq "${2:-120}"); do "${java[@]}" Credentials workloads/peak.toml; done | sort | uniq -c
  "${java[@]}" JdkAlone || true
done

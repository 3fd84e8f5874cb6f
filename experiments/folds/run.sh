#!/usr/bin/env bash
# What would folding a session's shed orders into one record save? See journal/184.
# Run it from the root of a checkout of the commit that added it. It takes about twenty minutes and 12 GB.
# fold.patch is a fold at its cheapest: nothing is clipped or checked, and the core's output goes nowhere.
set -euo pipefail
here=experiments/folds work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
./meridian --help >/dev/null
jdk=$(ls -d /usr/lib/jvm/* | sort -V | tail -1)
lib=$(readlink -f dist/latest)
sed -n 's|^+++ b/||p' $here/fold.patch | xargs cp --parents -t "$work"
patch -s -p1 -d "$work" <$here/fold.patch
find "$work" -name '*.java' | xargs "$jdk/bin/javac" -proc:none -cp "$lib/lib/*" -d "$work" $here/Folds.java

run() {
  echo "== $*"
  "$jdk/bin/java" "@$lib/jvm/common.options" -XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms12g -Xmx12g -cp "$work:$lib/lib/*" Folds "$@"
}
run workloads/flood.toml 400000 0 1000 each-kind-alone # Only what has waited a second is shed,
run workloads/flood.toml 400000 0 0                    # or the whole queue behind it, which makes the longest runs.
run workloads/flood.toml 300000 0 0
run workloads/peak.toml 400000 4 1000
run workloads/peak.toml 400000 4 0
run workloads/flood.toml 1000000 0 1000                # Nothing is shed: what real requests cost.

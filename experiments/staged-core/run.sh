#!/usr/bin/env bash
# Builds the staged core in a scratch copy of the commit that it was written for, and runs a command there.
#   run.sh                      time crash.toml on one and on four threads
#   run.sh COMMAND...           any other command, from the top of that copy
#   STALE=1 run.sh ...          with stale-figures.patch too
#   KEEP=DIRECTORY run.sh ...   make the copy there, and leave it
# STALE is off because that design lost; journal/171 has its figures. Set it to time that design again. KEEP gains nothing to measure,
# and is off so that copies do not pile up. Set it to read the patched tree.
set -euo pipefail

readonly COMMIT=6eceaef
here=$(cd "$(dirname "$0")" && pwd)
tree=${KEEP:-$(mktemp -d)}
[[ ${KEEP:-} ]] || trap 'rm -rf "$tree"' EXIT

mkdir -p "$tree"
git -C "$here/../.." archive $COMMIT | tar -x -C "$tree"
cd "$tree"
patch -s -p1 <"$here/core.patch"
patch -s -p1 <"$here/tests.patch"
chmod +x core/scenarios/races/plant
cp -R "$here/stages" core/exchange/src/main/java/meridian/core/
cp "$here"/*.toml workloads/
[[ -z ${STALE:-} ]] || patch -s -p1 <"$here/stale-figures.patch"

(($# > 0)) || set -- ./meridian bench workloads/crash.toml --core-only --threads 1,4
"$@"

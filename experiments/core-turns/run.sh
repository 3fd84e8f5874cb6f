#!/usr/bin/env bash
# Builds of the core take turns on one tape in one JVM, so that a busy machine disturbs them all alike.
#   run.sh TAPE BUILD:THREADS...
# TAPE is what 'meridian bench W.toml --core-only --keep' leaves, and each BUILD is a copy of some checkout's dist/latest.
# More than one thread needs a build of ../staged-core. It needs about 1.5 GB for each build.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

for argument in "${@:2}"; do
  build=${argument%:*}
  if unzip -l "$build"/lib/meridian-core-[0-9]*.jar | grep core/stages/ >/dev/null; then
    cp "$here/Turn.java" "$scratch"
  else
    sed 's/meridian.core.Intake/meridian.core.ReadAhead/; s|threads > 1 ?.*// STAGES||' "$here/Turn.java" >"$scratch/Turn.java"
  fi
  javac -proc:none -cp "$build/lib/*" -d "$build/turn" "$scratch/Turn.java"
done
javac -d "$scratch" "$here/Turns.java"
"${JAVA:-java}" "@$build/jvm/common.options" "@$build/jvm/node.options" "@$build/jvm/replica.options" \
  -Xmx16g -XX:CICompilerCount=5 -cp "$scratch" Turns "$@"

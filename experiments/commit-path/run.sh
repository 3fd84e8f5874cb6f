#!/usr/bin/env bash
# run.sh DIRECTORY RATE SECONDS [kill|pause|isolate|transfer|corrupt|wipe|full]...   after ./meridian has built once
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
bin=${JAVA_HOME:+$JAVA_HOME/bin/}
classes=$(mktemp -d)
trap 'rm -r "$classes"' EXIT
path="$classes:${CLASSES:-$root/sequencer/target/classes}:$root/dist/latest/lib/*"
jvm="@$root/dist/latest/jvm/common.options"
export NODE_FLAGS="$jvm ${GC:-@$root/dist/latest/jvm/node.options} ${OPTS:-}"
"${bin}javac" -nowarn -proc:none -cp "$path" -d "$classes" "$(dirname "$0")/CommitPath.java"
"${bin}java" "$jvm" -XX:+UseZGC -Xmx4g ${OPTS:-} -cp "$path" CommitPath run "$@"

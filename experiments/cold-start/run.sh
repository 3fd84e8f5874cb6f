#!/usr/bin/env bash
# How long three killed sequencers take to come back, by how much log they replay.
#   run.sh CLASSPATH DIRECTORY PORT SEGMENT_MB...     CLASSPATH is the sequencer module's, with its dependencies
# JAVA names the JVM. STEPS=true prints each member's steps.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
options=$here/../../operator/src/main/resources/jvm
classpath=$1 directory=$2 port=$3
shift 3
mkdir -p "$directory/classes"
javac -cp "$classpath" -d "$directory/classes" "$here/ColdStart.java"
for megabytes in "$@"; do
  "${JAVA:-java}" "@$options/common.options" "@$options/sequencer.options" "-Dsteps=${STEPS:-false}" \
    -cp "$classpath:$directory/classes" ColdStart "$directory/cluster" "$port" "$megabytes"
  rm -rf "$directory/cluster"
done

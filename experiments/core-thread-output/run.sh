#!/usr/bin/env bash
# What keeping its output costs the core's thread (journal/164): run.sh WORKLOAD.toml, after a build with ./meridian.
# It compares the old ring, the present one, the present one without fetching ahead, and one that sums first and copies afterwards.
set -euo pipefail
workload=$(readlink -f "$1")
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
output=cluster/replica/src/main/java/meridian/replica/output
mkdir "$work"/{before,nofetch,twopasses,tape}
git show "5b153ca:$output/RecentOutput.java" | sed 's/^package .*/package before;/' >"$work/before/RecentOutput.java"
for variant in nofetch twopasses; do
  for class in Entries OutputRing RecentOutput; do
    sed "s/meridian.replica.output/$variant/" "$output/$class.java" >"$work/$variant/$class.java"
  done
done
sed -i 's/AHEAD_BYTES = 32 << 10/AHEAD_BYTES = 0/' "$work/nofetch/OutputRing.java"
sed -i '/entries.putLong(at + MESSAGE + word/d; s/entries.putLong(at + MESSAGE + lastWord.*/entries.putBytes(at + MESSAGE, message, offset, length);/' "$work/twopasses/Entries.java"
javac -proc:none -cp 'dist/latest/lib/*' -d "$work" "$work"/*/*.java experiments/core-thread-output/Paired.java
"${JAVA:-java}" @apps/cli/src/main/resources/jvm/common.options -Xms8g -Xmx8g -XX:+UseSerialGC -XX:+UseTransparentHugePages \
  -XX:ObjectAlignmentInBytes=64 -XX:-UseCompressedOops -cp "$work:dist/latest/lib/*" meridian.harness.core.Paired \
  "$workload" "$work/tape" meridian.replica.output nofetch twopasses

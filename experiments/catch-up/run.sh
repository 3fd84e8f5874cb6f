#!/bin/bash
# Times readers of the archive on a new local cluster. Run it from the root of the checkout that is to be timed.
set -euo pipefail
export MERIDIAN_CLUSTER=$(mktemp -d)
trap './meridian down --erase > /dev/null' EXIT
./meridian up --set recent_output_mb=8 > /dev/null
java "$@" --add-opens java.base/jdk.internal.misc=ALL-UNNAMED -cp 'dist/latest/lib/*' "$(dirname "$0")/CatchUp.java" "$MERIDIAN_CLUSTER"

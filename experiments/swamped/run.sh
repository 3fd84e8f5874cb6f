#!/usr/bin/env bash
# How long do requests wait in a large flood, or when a zone is lost in one? See journal/785 and journal/786.
# Run it from the root of a checkout. A scene takes a few seconds.
#   experiments/swamped/run.sh cold:20:18:40:5000:1500 flood:20:10:160:1000:1000 zone-link:20:30:30:400:1500
# SWITCHES=-Dtrace=true prints the desks every 100 ms. slope.patch applies to a01667e2, and has switches of its own.
# folds.patch and loss.patch apply to d0d4b4b1. The second is for StormTest, with -Dloss=true. For the first:
#   MAIN=Folded SWITCHES=-Dfolded=0.125 experiments/swamped/run.sh 40:6:25 20:18:4
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mvn -q -DskipTests -pl frontend/orders -am package
./meridian --help >/dev/null
jdk=$(printf '%s\n' /usr/lib/jvm/* | sort -V | tail -1)
lib=$(readlink -f dist/latest)
path="$work:frontend/orders/target/test-classes:testing/simulator/target/classes:$lib/lib/*"
read -ra switches <<<"${SWITCHES:-}"
"$jdk/bin/javac" -proc:none -cp "$path" -d "$work" experiments/swamped/*.java
"$jdk/bin/java" "@$lib/jvm/common.options" -Xmx10g "${switches[@]}" -cp "$path" "meridian.frontend.orders.${MAIN:-Scenes}" "$@"

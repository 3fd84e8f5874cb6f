#!/usr/bin/env bash
# Where does a late request spend its time, and would credit help? See journal/775.
# Run it from the root of a checkout of c973b0e8, which it patches. A scene takes a few seconds.
#   SWITCHES=-Dcredit=250 experiments/debts/run.sh zone:20:40:40:400:y cold:20:4:40:1500:y
# The faults are flood, steady, closes, closes-election, cold, outage, power, zone, zone-lag and zone-link.
# -Dtrace=true prints the desks every 100 ms. The other switches are in switches.patch.
# Apply sooner-by-age.patch first to try that. longer-window-for-closes.patch applies to 6bd407c8.
set -euo pipefail
here=experiments/debts work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git apply --reverse --check $here/switches.patch 2>/dev/null || patch -s -p1 <$here/switches.patch
mvn -q -DskipTests -pl frontend/orders -am package
./meridian --help >/dev/null
jdk=$(printf '%s\n' /usr/lib/jvm/* | sort -V | tail -1)
lib=$(readlink -f dist/latest)
path="$work:frontend/orders/target/test-classes:testing/simulator/target/classes:$lib/lib/*"
read -ra switches <<<"${SWITCHES:-}"
"$jdk/bin/javac" -proc:none -cp "$path" -d "$work" $here/Debts.java
"$jdk/bin/java" "@$lib/jvm/common.options" -Xmx10g "${switches[@]}" -cp "$path" meridian.frontend.orders.Debts "$@"

#!/usr/bin/env bash
# run.sh WORKLOAD SECONDS [OPTION...]: a workload without its faults, cut to its first measured phase, in a few lines.
here=$(dirname "$0") work=$(mktemp -d)
awk -v s="$2" '/^\[\[fault/ || (/^\[\[phase/ && ++n > 2) { exit } n == 2 && /^seconds/ { $3 = s } 1' "workloads/$1.toml" >"$work/load.toml"
cc -O2 -o "$work/limits" "$here/limits.c" -lpthread
rm -rf /dev/shm/stages && mkdir /dev/shm/stages
./meridian bench "$work/load.toml" "${@:3}" >"$work/log" 2>&1
echo "$1 ${*:3} $JAVA_TOOL_OPTIONS: exit $?"
grep -E "^(Orders|Violations|Processors${MORE:+|$MORE})" "$work/log" | sed 's/  */ /g; s/, p99.9.*//' | paste -sd' '
python3 "$here/stages.py" $(($2 - 2)) 2>&1 | tail -20
"$work/limits" yardstick .meridian | awk '{ split($(NF-2), m, "="); split($(NF-1), t, "=") } /two disks/ { y = m[2]; p = t[2] } /hop/ { print "Y", y + 5 * m[2], "hop", m[2], "p99", p }'
rm -rf "$work" /dev/shm/stages

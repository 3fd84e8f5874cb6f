#!/usr/bin/env bash
# run.sh BUILD TAPE FEED|CLEARING [JVM option...]: the processor time of one message, from two roles to its client.
# It needs the harness's test classes. ./meridian bench W.toml --core-only --keep records a tape.
set -euo pipefail
cd "$(dirname "$0")/../.."
path=target/output-path:testing/harness/target/test-classes:$1/lib/*
javac -nowarn -cp "$path" -d target/output-path experiments/output-path/OutputPath.java
exec "${MERIDIAN_JAVA_HOME:-/usr}/bin/java" "@$1/jvm/common.options" -Xms4g -Xmx4g -XX:+UseSerialGC "${@:4}" -cp "$path" meridian.harness.feeds.OutputPath "$2" "$3"

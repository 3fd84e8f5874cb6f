#!/usr/bin/env bash
# What do TLS's handshakes and records cost?   experiments/tls-records/run.sh DISTRIBUTION CONNECTIONS [JVM OPTIONS]
set -euo pipefail
distribution=$1 connections=$2
shift 2
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
keytool -genkeypair -alias own -keyalg EC -groupname secp256r1 -dname CN=own -ext SAN=ip:127.0.0.1 -keystore "$scratch/keys" -storepass password 2>/dev/null
javac -cp "$distribution/lib/*" -d "$scratch" "$(dirname "$0")/RecordCost.java"
"${JAVA:-java}" "@$distribution/jvm/common.options" "@$distribution/jvm/frontend.options" "$@" -cp "$scratch:$distribution/lib/*" \
  meridian.platform.net.RecordCost "$scratch/keys" "$connections"

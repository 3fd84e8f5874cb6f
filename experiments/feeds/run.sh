#!/usr/bin/env bash
# run.sh          the costs quoted in journal entries 070 and 071
# run.sh fuzz S   Jazzer on the risk, market data and drop copy ports for S seconds
set -euo pipefail
cd "$(dirname "$0")/../.."
out=$PWD/harness/target/feeds-experiment
plugin=org.apache.maven.plugins:maven-dependency-plugin:3.11.0
java=(java --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -Xms4g -Xmx4g -XX:+UseParallelGC -XX:ParallelGCThreads=2)
mvn -q -B -pl harness -am package -DskipTests "$plugin":build-classpath -Dmdep.outputFile=target/classpath
path=$out:$PWD/harness/target/test-classes:$(cat harness/target/classpath)
mkdir -p "$out/corpus"
if [ "${1:-}" = fuzz ]; then
  mvn -q -B -N "$plugin":copy -Dartifact=com.code-intelligence:jazzer:0.30.0 -DoutputDirectory="$out"
  mvn -q -B -N "$plugin":copy -Dartifact=com.code-intelligence:jazzer-api:0.30.0 -DoutputDirectory="$out"
  "${java[@]}" -cp "$path" meridian.harness.feeds.HostileInputTest "$out/corpus"
  cd "$out"
  exec "${java[@]}" -cp "$path:$out/*" com.code_intelligence.jazzer.Jazzer --instrumentation_includes='meridian.**' \
    --disabled_hooks=com.code_intelligence.jazzer.sanitizers.UnsafeSanitizer \
    --target_class=meridian.harness.feeds.FeedsFuzzer -max_total_time="$2" -max_len=1024 corpus
fi
javac -nowarn -cp "$path" -d "$out" experiments/feeds/FeedsCosts.java
exec "${java[@]}" -cp "$path" meridian.harness.feeds.FeedsCosts

#!/usr/bin/env bash
# Times the cores of several commits in turns, deciding and publishing apart (journal/280).
#   experiments/core-turns/lean/run.sh TAPE COMMIT...    'meridian bench W --core-only --keep' leaves a tape
# A release that .ci/old-release has built keeps its own schema. With JDK_JAVA_OPTIONS=-Dnewest=true each core runs its newest cluster version.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
tape=$(realpath "$1")
shift
cd "$here/../../.."
build=$PWD/dist/latest work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

for commit in "$@"; do
  mkdir "$work/$commit"
  git archive "$commit" core/exchange/src/main | tar -x -C "$work/$commit"
  lib=$build/lib
  [[ ! -d dist/release-$commit ]] || lib=$PWD/dist/release-$commit/lib
  ln -s "$lib" "$work/$commit/lib"
  if git cat-file -e "$commit:core/exchange/src/main/java/meridian/core/ChainListener.java" 2>/dev/null; then
    cp "$here/Turn.java" "$work/$commit"
  else
    grep -v TRANSCRIPT "$here/Turn.java" >"$work/$commit/Turn.java"
  fi
  find "$work/$commit" -name '*.java' -exec javac -proc:none -cp "$lib/*" -d "$work/$commit" {} +
done
cd "$work"
java "@$build/jvm/common.options" "@$build/jvm/node.options" "@$build/jvm/replica.options" -Xms12g -Xmx12g \
  "$here/Turns.java" "$tape" "$build/lib" "$@"

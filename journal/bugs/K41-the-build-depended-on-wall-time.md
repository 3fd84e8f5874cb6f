# K41, L17: `BenchTest` held every build to two seconds of wall time, and skipped tests went unnoticed

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

On a starved machine `BenchTest` failed with late outcomes and nothing else. A build without `strace` passed with the only proof of durability skipped.

## Cause

One test judged both bytes and time, and nothing looked at what had been skipped.

## Fix

In `mvn verify` the test fails on every violation but lateness. `.ci/run` then runs it again, alone, with `-Dmeridian.timed=true`, where every earlier assertion holds with its limit unchanged. `.ci/nothing-skipped` fails the run if a test was skipped. It allows the tests of open bugs, which did run, and the three fuzzers, which search at random and are started by hand.

## Test

`.ci/run`.

## Cost

About a minute more for `.ci/run`.

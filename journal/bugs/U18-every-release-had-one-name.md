# U18: Every release had the same name, and the build failed on JDK 25

Status: fixed.

Found by: trying the venue as a new user would.

## How it showed

With `JAVA_HOME` at JDK 25 the build stopped at compiler warnings. Every archive was called `meridian-0.1.0`, so the upgrade runbook unpacked the new release over the running one.
No command said which release it was.

## Cause

Warnings are errors, and `-Xlint:all` gains checks with each JDK. The version in the POMs had never been raised.

## Fix

The POM no longer turns on whatever checks a newer JDK adds. The POMs carry the release's name, which the archive and `meridian --version` take from there.

## Test

`ReleaseTest` compares `--version` with the POM. The build on JDK 25 was run by hand; continuous integration builds only on 17.

## Cost

None.

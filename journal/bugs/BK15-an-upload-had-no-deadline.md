# BK15: An upload to an object store had no deadline

Status: fixed.

Found by: comparing the code with what its libraries promise, at 24bad843.

## How it showed

It was found by reading. In the test, a store accepts a large upload and stops reading, and the backup waits for as long as the connection lives, with no warning and no second attempt.

## Cause

A socket's timeout covers only reads.

## Fix

Each upload may take 30 s, and one more for every 256 KB. The SDK now uses Apache's HTTP client, which ends a connection by resetting it. By our reading, the JDK's would wait for the stuck write when it closes a TLS socket. We did not try that.

## Test

`S3PlaceTest`, without TLS.

## Cost

A store that takes less than about 200 KB a second fails the largest uploads. Apache's client adds three jars.

# K50: `ActionCopiesTest` failed once under load, and then passed

Status: fixed in the test. The product was not at fault in the one failure that we could reproduce.

Found by: a full build on a busy machine. Its log was not kept, so we cannot be sure that it failed in the way described here.

## How it showed

We ran the class beside busy loops. It passed three times with about a quarter of a processor for each thread, and once with a fifteenth of one. With a forty-sixth, its first case failed with `Broken pipe` in a TLS handshake. The other twelve passed.

## Cause

An admin port gives a newcomer 5 s, and then drops it. The first case makes the JVM's first TLS handshake, in which both ends load and interpret all of TLS. With so little processor time that took longer.

## Fix

Before each case the test asks a node for its status until it answers. No assertion or limit has changed.

## Test

The same class, with the same forty-five busy loops on its processor. All thirteen cases passed, in one run.

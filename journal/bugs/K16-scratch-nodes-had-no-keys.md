# K16: the scratch nodes of a warm-up listened without TLS, even in a cluster with keys

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. For some seconds after a start, any local user could speak as a node to ports inside a real node's process.

## Cause

A scratch cluster's configuration never had keys.

## Fix

If the real node has keys, the scratch cluster gets its own, from an authority that is made for it and deleted with it. The scratch sequencers then check rights too, so their
input now comes from a scratch front end with tickets, and a scratch gateway reads their blocks.

## Test

`ScratchKeysTest`. There is no reproduction.

## Cost

With keys, a warm-up first loads the library that makes certificates, which takes about a third of a second.

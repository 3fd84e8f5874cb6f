# FX8: The highest reference stopped the `DropCopyClient`

Status: fixed.

Found by: a model's test of the client libraries on real processes, at f7269d1f2.

## How it showed

After a deposit with a reference from 2^63 - 8 up, the client logged on without end, as in [FX3](FX3-a-drop-copy-client-stopped-at-a-fill-that-it-did-not-know.md).

## Cause

The check for an overflow refused a nineteenth digit without looking at it.

## Fix

It now reads every number that fits in 64 bits.

## Cost

None.

## Test

`DropCopyClientTest.theHighestNumberIsRead`.

# FD2: With one replica dead, a quiet firm that restarted got no drop copy

Status: fixed.

Found by: the outside test of readers, on a venue older than its retention period.

## How it showed

A firm resumed from its last report, after which only heartbeats had expired. Its Logon was accepted, and nothing followed.

## Cause

The gap fill for expired session messages waited for a final `gone`, as in [FD1](FD1-a-kept-report-could-not-be-fetched.md), and new reports waited behind it.

## Fix

The oldest message in reach says how long ago the last report was. If the range has none, it is gap-filled at once. Otherwise the firm still waits for the absent node.

## Test

`DropCopyTest.alsoWhileAnArchiveIsAway` and `butAFillThatItMayHaveIsWaitedFor`.

## Cost

The repeat of a rejected report is gap-filled if only the absent node has it. The report can still be fetched by its number.

# CM14: A running backup kept its link to a revoked key

Status: fixed.

Found by: the second outside test of the operator's tools, by reading.

## How it showed

A link with the backup's keys stayed open after the relay's key was revoked, so whoever had that key could go on feeding the backup. It was shown on one link, and not with a whole backup.

## Cause

A tool with a node's key read the list once for each set of links, and a continuous backup keeps those of the stream until something fails.

## Fix

It reads the list every second, as nodes and other commands do.

## Test

`ToolRevocationTest`.

## Cost

None.

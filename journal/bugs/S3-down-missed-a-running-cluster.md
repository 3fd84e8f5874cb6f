# S3: Through a link, `down` missed a running cluster and erased it while it traded

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

`down --erase -c link` said that it had stopped no nodes, and deleted their files. A deposit was then acknowledged with no log on any disk.

## Cause

A process was known only by the spelling of its `--cluster` argument.

## Fix

The directory is resolved first. That alone would still miss a cluster that was moved while it ran, or a node started by hand. So each node holds a lock on `.running` in its directory, and `down` and `erase` fail while one is held. Asking the ports instead would have refused to erase a stopped cluster whose ports another now uses.

## Test

`EraseTest.aRunningClusterIsFoundThroughALink` and `aClusterThatWasMovedWhileItRunsIsNotErased`, seen to fail first. The reproduction says "gone".

## Cost

One empty hidden file in each node's directory.

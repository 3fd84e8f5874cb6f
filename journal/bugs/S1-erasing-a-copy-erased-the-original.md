# S1: `down --erase` on a copy of a cluster's directory deleted the original

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

After `cp -r cluster backup`, erasing `backup` deleted all twelve node directories of `cluster`, and left the copy's.

## Cause

`up` wrote absolute paths into the cluster file, and `erase` deleted whatever the file named.

## Fix

Paths beside the file are written relative to it. `ClusterFiles` erases nothing if the file names anything outside the cluster's directory. Commands that start or stop processes also refuse a file other than `cluster.toml`, which they used to take as naming the cluster beside it.

## Test

Three cases of `EraseTest`, each seen to fail first. The reproduction says "gone".

## Cost

A local cluster whose file was edited to keep a node elsewhere must be erased by hand.

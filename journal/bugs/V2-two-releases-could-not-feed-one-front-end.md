# V2: Replicas of two releases could not feed one front end

Status: fixed. It was never released.

Found by: following the next release's messages through this one's readers ([370](../370-what-a-release-must-already-tolerate.md)).

## How it showed

With half the nodes on the scratch release, disabling a session made a front end report `copies_differ`. With one more field in `SnapshotStart`, `meridian book` got no book.

## Cause

A replica's warnings, `AccessChanging` and `TimelineEnded`, had the header of the binary's own schema, and a front end compares the two copies. The answer about a book began with a `SnapshotStart` of the sender's length, which the reader took to be its own.
Four more readers took whatever they did not know for something that they did: a topic, a query, a message of a feed, and a longer login.

## Fix

The warnings are cut to the active version, and the state of a book follows its length. What is unknown is refused, left unanswered or passed on, as [docs/versions.md](../../docs/versions.md#what-the-release-before-will-do-with-it) lists.

## Test

`ReleaseUpgradeTest.theTwoReleasesMakeTheSameBytesSideBySide`, `LaterReleaseTest`, `LevelEncodingTest` and `InputRightsTest`. Each failed before its fix.

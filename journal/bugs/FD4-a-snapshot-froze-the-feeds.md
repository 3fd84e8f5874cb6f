# FD4: A snapshot of a long level could hold up a front end's feeds

Status: fixed.

Found by: the outside test of readers, which left it as a lead.

## How it showed

It has not been shown to break a promise on real processes. The scene has traders cancel from one long level just as a snapshot of it is taken, and watches a subscriber of another book.

## Cause

The copy applied each cancellation by searching the level from its back, so the time grew with the square of the level's length.

## Fix

A level is indexed by order ID when it is first searched.

## Test

`LevelTest`.

## Cost

About 40 bytes for each order of a level that changes while it is copied, for as long as the copy lasts.

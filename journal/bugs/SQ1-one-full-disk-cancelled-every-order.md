# SQ1: One full disk of three cancelled every order once a sequencer had been removed

Status: fixed.

Found by: the outside test of the sequencer and the stream.

## How it showed

A removed sequencer was still in the cluster file. One of the three members ran short of disk, and every order was cancelled with `DisksFull`.

## Cause

The quorum in a report on a disk was a majority of the file's sequencers. Running non-members also counted as having room.

## Fix

Only voters report, and the quorum is a majority of the voters, also where the leader checks the report. A sequencer goes by the leader's list, since it may never hear of its own removal.
`Forks` still counts the file's sequencers, on purpose: the voters on a disk of another history cannot be believed.

## Test

`DiskQuorumTest`. On real processes the orders stayed, and a new one was accepted.

## Cost

None.

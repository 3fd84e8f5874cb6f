# D29: `override` went by what a foreign disk had said before it was emptied

Status: fixed.

Found by: a review of the fix for D27, by reading.

## How it showed

Of three sequencers one was sound, one empty and one on another cluster's disk, so `override` was refused. The foreign one was emptied and started again. Until it had opened its log,
the empty one took an `override`, and went by the foreign log for where history ends. It also counted that disk among those that have their data.

## Cause

The doubt rests on each peer's last greeting, and `override` on each peer's last report, however old ([D26](D26-an-override-dropped-a-silent-survivors-history.md)). A process greets before it can report.

## Fix

A report counts only while its sender greets with the origin that it had then (`Survey`). So the emptied one is silent until it reports again.

## Test

`ForeignDiskTest.anOverrideDoesNotGoByWhatTheForeignOneSaidBeforeItWasEmptied`, which failed before.

## Cost

Just after a sequencer has been emptied, an `override` at another may be refused until the emptied one has opened its log.

# BS2: Stopping a relay whose disk hung deleted the records that it had not written

Status: fixed.

Found by: the outside test of the sequencers' mends.

## How it showed

A relay whose disk hung was stopped, and killed when that hung too. After two sequencers had lost their disks, `put-back` lacked about 20 accepted orders.

## Cause

A relay deleted its shared memory before it wrote and forced its log, so the fix of [X12](X12-a-killed-relay-forgot-its-last-records.md) found nothing.

## Fix

The log is closed first, and the memory stays if a write has failed.

## Test

`RelayRestartTest.aRelayThatIsStoppedKeepsItsMemoryIfItCouldNotWrite`.

## Cost

None.

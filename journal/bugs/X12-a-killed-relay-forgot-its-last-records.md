# X12: A killed relay forgot records that clients had heard of

Status: fixed.

Found by: a review of the limits that the manual admitted.

## How it showed

The list of records that an override had given up lacked the last tenth of a second of a relay that had been killed. `put-back` lacked them too.

## Cause

A relay passes a block on through shared memory at once, and writes it up to 100 ms later. The memory outlives the process, but the next relay to start on the machine deleted it unread.

## Fix

A relay first writes what its predecessor left there. Other relays leave the memory alone while its directory names it.
A power cut still takes the memory. If the sequencers' disks are lost as well, no copy is left to list.

## Test

`RelayRestartTest.blocksThatAKilledRelayHadOnlyInMemoryAreWrittenByTheNext`. On real processes a trader had heard of record 2,087 when the relays were killed. Their files ended at 2,044 and 2,045, and `put-back` restored all 2,087.

## Cost

A start after a kill reads the newest segment twice. A killed relay's 34 MB stay in use until it starts again or its directory goes.

# R34: A replica learned of a new timeline up to 25 ms late

Status: fixed. It was never released.

Found by: `AbandonedBranchTest.aReplicaTakesNothingFromARelayThatRanOn`, which failed in one full build of four.

## How it showed

One relay of a machine had run on with records that were given up, and the other had just entered the new timeline. The replica never came to rest at the new timeline's last record.

## Cause

The replica read its relays' tables every 25 ms, and otherwise only for a block of another timeline. In between it could take abandoned blocks, after which it halts.

## Fix

It compares its timeline with each relay's before every block, which costs two reads of shared memory for each relay.

## Test

The same test. With the interval raised to 2.5 s for the experiment, it failed without the fix and passed with it. At 25 ms it shows the fault only by chance.

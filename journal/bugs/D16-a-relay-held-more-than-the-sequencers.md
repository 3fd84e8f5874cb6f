# D16, K1, K2: Sequencers went on, unasked, from a shorter history than a relay held, and its records could not be put back

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

One disk was lost and another silently lost its newest writes. The sequencers went on without an acknowledged deposit, which the relay still had.

## Cause

The end of history was taken from sequencers alone, and a log that has lost its tail looks like one that never had it.

## Fix

While nobody leads and a member waits, each numbers its log without writing anything and compares the result with the relays, by number and digest (`RelayCheck`). If one is beyond the best log, the members wait. `meridian put-back` makes a checkpoint from that relay's records, beyond every log, and the others fetch it as they would after any absence. That also works when the best log ends with entries that were never committed, and when all three disks are gone.

If every holder loses an order and no relay that has it answers within 3 s, nothing is left that could show the loss. That needs a majority of disks to fail, which is outside the promise.

## Test

Three cases in `RelayAheadTest`, all of which failed before. The reproduction says that the sequencers wait.

## Cost

A cold start numbers the log once more, about a second at peak, and waits up to 3 s for a relay that is silent. Records do not say which batch or front end they came from. So after a put-back a node that kept running could repeat a service message, and a session that logged in among those records is not tied to its front end until its next login. The runbook restarts those nodes.

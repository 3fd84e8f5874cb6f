# D33: The sequencers asked for `put-back` a moment before it would be taken

Status: fixed.

Found by: `RelayAheadTest.aRelayAloneCanBringBackAllThree`, which failed once on a busy machine.

## How it showed

Every sequencer named one to give `put-back` to, and that one refused, saying that no relay was known to hold more. Nothing was lost, and the command would have worked a moment later.

## Cause

Of equal logs, any one's finding made all ask for the command. But the one that is asked goes by its own finding, which it may not have yet.

## Fix

Until that one has heard the relays, they all say that they are waiting for the relays.

## Test

`RejoinGuardTest.putBackIsAskedForOnlyOnceTheOneToAskHasHeardTheRelays`, which failed before.

## Cost

None.

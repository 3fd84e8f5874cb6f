# R12: After one witness had been fenced and stopped, a pause in another made the third throw its core away

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

A pause of 3 s in one witness made a sound one rebuild: "the witnesses differ and none has a majority".

## Cause

A dissent was forgotten only when that witness agreed again, so the dispute lasted for as long as it was away.

## Fix

Only a dissent at a number that is not yet certified is a dispute.

## Test

`CertifierTest.aDissentThatWasOutvotedIsNoLongerADispute`. The reproduction says that the bug is gone.

## Cost

None.

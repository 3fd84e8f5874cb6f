# R11: One wrong reading of the head disabled a replica until its process was restarted

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

One bit of a relay's shared memory was wrong for 0.1 s. A replica that was later fenced stayed at "catching up: 1099511627325 behind".

## Cause

`RelayTail` kept the highest head that it had ever seen.

## Fix

It reports what the relays say now.

## Test

`WrongHeadTest`. The reproduction says that the bug is gone.

## Cost

None.

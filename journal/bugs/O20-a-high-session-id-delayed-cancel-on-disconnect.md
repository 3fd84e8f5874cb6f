# O20: One high session ID made cancel-on-disconnect many seconds late for everybody

Status: fixed.

Found by: a model's test of the clients, and one of the core, on real processes.

## How it showed

With one idle session at ID 999,999, a dead front end's orders stayed for up to 23 s instead of 3, and traded meanwhile. On a busy machine 60,000 was enough to be late.

## Cause

A gateway replica looked for a silent front end's sessions by walking all session IDs, 400 to each look at the core. [K10](K10-a-front-ends-twin-cancelled-orders.md) had only started that walk earlier.

## Fix

The walk is gone. The replica sees every login and logout in the output, and keeps the sessions of each life of a front end (`AbandonedSessions`). A login that is sequenced after its front end has been given up is now ended too.

## Test

`FrontEndFaultTest.evenIfASessionHasTheHighestIdThereIs`, whose two cases failed before.

## Cost

A gateway replica keeps about 20 bytes for each session that is logged in. It still reads every ID once when it starts, before it serves, while the others go on.

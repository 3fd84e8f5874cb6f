# L12, P14: The audit's 50 ms for a replica's fault were measured from its worst calm, and left requests out

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading.

## Cause

The allowance was added to the worst of four calm stretches, one of them while the nodes were compiling. Requests that were answered on another connection were not timed. The forgery that proves the check had been made larger.

## Fix

The allowance is added to the lower median of the four. Every request is timed. It counts from when its trader made it, less only the client's own rests between connections, which the client records. The forgery is the smallest delay that must show.

A first draft timed those requests from when they were first sent, and failed with waits of 115 to 156 ms, which were reported as P14. The draft was wrong, and P14 is no bug: the audit's own client rests for up to 150 ms
before it logs in again, and the same record has waits of 144 and 113 ms in calm stretches. A second draft left out everything before the last Login Request, which was too much.

## Test

The audit's own forgery. [Journal 192](../192-the-promises-checked-from-outside.md) has its runs. The present form has been run once, at five times as much load as processors. It caught the forgery, and failed: 57 requests waited up to 126 ms, against 36 in the calm, just after a paused replica was resumed. The four slowest had no rest in them. That is [P17](P17-a-replicas-pause-was-noticed.md). A later run passed.

## Cost

None to the venue. The audit needs idle processors more than it did.

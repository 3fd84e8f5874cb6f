# 800: Testing the engine behind a doubtful reset

## The problem

A Logon with ResetSeqNumFlag passes over the reports that its session has not read. If the network delivers one that its engine has abandoned, those are lost ([BC1](bugs/BC1-a-logon-held-up-in-the-network-resets-its-session.md)).
Such a Logon is older than the last one accepted, but so is that of an engine whose clock has been set back. No rule about the Logons alone can tell the two apart.

## The options

| Option | Result |
|---|---|
| Refuse until the engine's clock has passed the last Logon | A clock that was an hour ahead locks its trader out for an hour |
| Accept the second that seems equally late | This was built first. Two Logons that are held up equally long, to within 500 ms, reset the session |
| Hold a doubtful Logon, and see whether a close follows | A proxy can hold the close back for any time |
| Refuse while the session's connection shows life | The engine may be between two connections, which is when it has unread reports |
| Go by when the connection was opened | A proxy can hold that up too |
| Answer it, and act only once the engine replies | Chosen |

The last had been dismissed, because the answer would use numbers that the core has not given. That is true only of a Logon that resumes. After a reset the engine expects 1, whatever the stream holds.

## The design

The core bars the reset as `Overtaken`. The front end sends the answer as number 1 and a TestRequest as 2, and keeps what the engine sends (`Probation`).
The Heartbeat for that test, or any request, shows that the engine has read the answer. A Logout does not, since an engine that gives up may send one.

The front end then sequences the Logon again, marked `tested`. The core reserves one number before its answer, so the stream has used 1 and 2 as well. The kept messages are then read as usual.
That goes on if the engine has hung up meanwhile, so a kill switch on a machine with a slow clock still cancels.

## The cost

Only a doubtful reset pays, with a second record and one round trip to its engine. If the front end dies between the answer and that record, the engine has reset its numbers and the venue has not, so it must reset again.

# 760: Bridging a front end's gap

## Problem

A new link to a replica begins wherever that replica is. If the old link did not bring what came before, the front end sent all its clients away, even for a gap of two records ([X20](bugs/X20-a-damaged-archive-disconnects-readers.md)).
We had blamed `SupplyWatch` by reading. The story of the seed showed `output_gap` instead.

## Options

| Option | Result |
|---|---|
| Every new link resumes at the front end's position | A front end that is behind redials every 300 ms, and would be sent its backlog again each time. Not built |
| Keep the clients, check every login again, and replay each stream | Every book and cursor would need a new state. Not built |
| **Ask the new link for the missing records, only when a gap is about to be accepted** | Chosen. It is one more topic of question, which an older replica leaves unanswered |

The replica finds the records in its ring by bisecting the notes that the ring already keeps of its pages, and answers 16,384 messages at a time. The front end asks during the last half second of the patience that it had anyway.
A risk replica has no output, so nothing need be asked. For drop copy only the warnings of changed access are sent, since a firm's stream may have holes on any new link.

## What is left

A gap is still accepted if the ring lacks the records, if they take too long, or if a timeline has begun in it. It is never bridged for orders, because where a response went depends on the logins of its time.
When both links are lost at once and the new replica is of an older release, clients are sent away half a second later than before.

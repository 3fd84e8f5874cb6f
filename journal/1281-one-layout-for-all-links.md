# 1281: The feed is laid out once for all links

## The problem

On separate machines the role market data was 50 to 75% busy at 440,000 records a second ([1280](1280-where-the-targets-time-goes.md)), so it would have been the next limit after the core.
A third of its time went on appending each message to the batches of twelve links, one by one.

## Options

| Option | |
|---|---|
| **Messages for all go into one buffer, and each link takes them in one piece** | Chosen. A link's own messages and answers keep their places, and nothing changes on the wire |
| Links share the finished frame too | It would also save a copy and a checksum for each link, which are 8% of the thread. But a link that has had an answer ends its batch elsewhere. Not built |
| One link for each front end, which hands the feed to its threads | It halves the bytes, but a front end's threads would no longer be independent. Not built |

## What it gains

[fan-out](../experiments/fan-out/run) sends 700,000 messages a second over loopback. These are nanoseconds of the role's processor time for a message, with the kernel's, in three turns on a Zen 5 machine that had other work.

| Links | Before | After |
|---|---|---|
| 1 | 115, 100, 86 | 113, 104, 110 |
| 3, as on one machine | 187, 179, 207 | 178, 157, 159 |
| 12, as in the target | 651, 577, 553 | 347, 464, 465 |

In the next run of the target, laying out and copying messages for links was 12% of that thread, from 30%. It has not been timed on a quiet machine, and no whole run shows a gain from it alone.

## A wrong guess

We took the 14% that LZ4 has in the profile for twelve compressions of the same bytes. The link already compresses equal frames once.

# 970: Leads after the mends of version 6

An outside test recorded clients of all three protocols under faults: at one site (dc9494324), at two sites with an arbiter (cb719cd7a), and through a roll from 0.5.0 and back (a2eafef77). It found five bugs, TA1 to TA5, which are mended.
The machine was badly overloaded, so it judged no promise of time. These are what it and the authors left unexamined.

## Seen once

- Orders stalled for 13.7 s after a front end's disk was wiped, at a load average of about 260.
- Three plain restarts on starved processors moved a venue with an arbiter to its other site.
- Under `max_loss_ms`, a standby that only the arbiter fed never certified.
- `testing/standby/arbiter` had waits of 2.4 and 2.6 s in its restarts, and has never run to its end.
- In a short run of the outsider on full processors, drop copy was 3.7 s late around the kill of a front end, while market data was 0.25 s late. It was not late on processors of its own.
- One run of X14's scene reported `annex-rejected-executed`, and its log was not kept. Its web client had been killed, which the checker then did not allow for.

## From reading only

- A promotion closes the books but needs no `confirm-access`, although it can lose a revocation too.
- A failover between sites makes three replicas the witnesses, also where there were five.
- A stale replica or backup of an unknown branch can block a cold start.

## Not tried on real processes

- The order in which pages of tags leave their queue, under faults, and FIX or the web at rates that fill the memory of tags.
- A restore, `put-back` or `override` with an arbiter, removing an arbiter, and rolling two sites back to 0.5.0.
- The sightings of replicas and backups under TLS, with an arbiter, or beside 0.5.0.
- Release 0.5.0 on a PostgreSQL database that this release has migrated.
- The outside test did not cover TLS, PostgreSQL, the console, the new limits of market orders, old disks or doubtful clocks.

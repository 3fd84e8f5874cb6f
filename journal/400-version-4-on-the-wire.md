# Version 4 on the wire

**Problem.** [The draft](325-rules-for-stops-quotes-and-auctions.md) appended a trigger, a partner, an expiry, an amount and a 36-byte tag to `NewOrder`, and repeated the tag in five outputs.
Every byte of a plain order is logged three times, hashed by every replica and archived, and the speed was to stay within 5% of 0.3.0's.

| Option | A plain order; its acceptance; a fill, in bytes | Why not |
|---|---|---|
| Append the fields | 125; over 87; 144 | The request passes 64 bytes, which is the slot of the core's read-ahead, a unit of allowance, and where front ends began to count waste |
| Append them, and cut a block whose tail is zero | 55; 51; 108 | Generated decoders go by the header's version and not by its length, so a third party's would read past the end |
| Separate messages that begin as the plain ones do | 55; 51; 108 | Chosen |

These were counted from the schema, and only the last was built. `ExtendedOrderAccepted` has the tag once. Later responses name the order by its reference, and a client needed such a map already, since `OrderCancelled` does not even name the instrument.
Of the common messages only `Rejected` grew, by 16 bytes, and `MassCancel` by one.

## What went wrong

- **Stale bytes.** `Rejected` got its two fields before anything wrote them. The core encodes into a reused buffer, so they held whatever had been there, and a replica that had loaded a snapshot differed. Three tests of versions failed on it. Appending to an output is never only a change of the schema.
- **Waste.** Front ends would have held a session to 2,500 long requests a second. No test noticed. It was found by reading the protocol's page, and padding is now measured against the template.
- **The load changed.** The generator's mass cancels grew by the new byte, which `MakersTest` noticed. It sends the old form again.
- **The migration** wanted a step for each new table. It now leads to version 3 and reads only that version's columns, so it needs none.
- **Nothing would have frozen version 4.** Histories were recorded for each version of the rules, and version 4 adds none. `record-sample` now records one for the cluster version, from the most varied of 200 seeds. It is to be run when the release is cut.

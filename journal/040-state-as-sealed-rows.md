# 040: The core's state is sealed rows, hashed field by field

**Problem.** Every record needs a state hash that ignores memory layout. Damage must be caught before it reaches an output
or a query, and found in idle state. The same state must be saved, loaded, dumped and corrupted on demand, for a dozen kinds
of record, with a million orders in under 1 GB and no pause for growth.

**Options** (reasoned; only the last was built).

| | For | Against |
|---|---|---|
| An object for each record, rehashed after each change | Plain code | Five hand-written routines for each kind, which can each forget a field. Rehashing launders damage unless every path verifies first |
| Rows off the heap, by address | Fewest instructions; aligned to cache lines | A bug is a crash or silent damage. Memory is freed late |
| Rows in chunked `long[]`, described by columns | One routine for each job. A field cannot be left out of the hash. Few objects | A chunk lookup and two bounds checks for each access; handles are bare `int`s |

**Choice.** Chunked rows, which [042](042-making-the-core-cheaper.md) later made into slabs. The state hash is the sum of value × column weight × a factor drawn from the record's key. That is
linear in the value, so a write adds one product, and a field of 0 adds nothing, so a later version can add a column without
changing old hashes. All multipliers are odd, so a change to one field always shows. Changes to several can cancel, with a
chance of about 2^-64 for small differences, but much more if they are all in the top bits: two flipped sign bits cancel.

Each row also has a seal over all its words, moved by differences and checked at each lookup.

**Measured.** A million orders, 60,000 sessions and their positions retain 243 MB. The snapshot is 33 MB, written in 0.6-0.7 s
and read in 0.7-0.9 s. Scrubbing all 1.8 million rows takes 35-40 ms. In 400 random corruptions (`DamageTest`) no chain value
was ever wrong: the core threw first, or never used the record, and scrubbing found all 400.

**Wrong guess.** We expected the integrity work to dominate. With everything in the cache, a message took 546 ns; without
seal checks 508, without hashing input and output 503, and with no seals or hashes at all 422 (one run each, side by side on
a shared machine). The rest is the trading and the row access itself, which plain objects would probably do faster.

**Books.** Occupied prices are a tree of 64-bit masks kept in a hash index. A sorted array would be simpler, but a member may
rest orders at any price on the passive side, and would make each insertion move megabytes. Open orders are listed by account
and instrument, which serves every kind of mass cancel with one pair of links. A session's mass cancel does walk its
colleagues' orders on that book; that is bounded by the account's `maxOpenOrders`.

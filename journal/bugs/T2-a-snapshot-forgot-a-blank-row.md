# T2: A replica that had loaded a snapshot differed from the others, and halted at every start

Status: fixed.

Found by: a review of what a long uptime does, at a8213a42, and then on real processes.

## How it showed

Both price feeds of a book were disabled, a replica was restarted from a snapshot, and the sequence then stood still for 1.5 s. That replica computed another state hash and was fenced. It rebuilt itself from the same snapshot, and differed again.

## Cause

The state hash and snapshots both take a row whose fields are all 0 for no row. But `DenseTable.exists` said that such a row existed, and `FeedPrices` wrote a flag into every row that did.

## Fix

`exists` is false for a blank row, so no rule can tell the two apart, in any table. We could have saved blank rows instead. But their existence is not in the hash, so replicas could then have differed in it unseen.

We read every other use of a row's existence, and every count that is derived from rows. Blank balances were already left out of answers. A position is removed when it becomes blank.
The footprint counts the highest account, session and transfer, none of which can be blank.

## Test

`LoadingChangesNothingTest` has two cases, on generated traffic of every kind.

- One saves and loads at random records, by both ways of writing a snapshot. It compares the chain after every record, and the answers to queries. **It passed without the fix,** because the generator did not make that blank row in 12 seeds.
  It guards against the rest of the kind: an order, a cache or an estimate that is derived differently after a load. In 60 seeds it found none.
- The other plants blank rows in every table of one core, and compares it with a core that has none. It failed without the fix.

## Cost

One more field is read when a row is looked up by its ID.

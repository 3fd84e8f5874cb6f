# RV8: A stricter default isolation stopped the history

Status: fixed.

Found by: a review of release 0.6.0, and then shown on real processes.

## How it showed

With `default_transaction_isolation` above Read Committed, the packed history stopped, and said that its connections led to different databases.

## Cause

Its main transaction must see the rows that its other connections have just committed, and it set no level.

## Fix

Every connection of the role and its commands asks for Read Committed, unless it then sets a level of its own.

## Test

`PackedLayoutTest.itIsWrittenWhateverTheServersDefaultIsolation`.

## Cost

None.

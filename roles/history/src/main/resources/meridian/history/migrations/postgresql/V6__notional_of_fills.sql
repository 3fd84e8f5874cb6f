-- What a fill was settled at, which an auction's does not let a reader work out.

-- While this waits for a dump to end, every reader waits behind it. So it soon gives up, and the node tries again.
set local lock_timeout = '100ms';

-- An older dump that is loaded with 'pg_restore --clean' can leave a table that has the column already.
alter table fills add column if not exists notional bigint;
alter table if exists abandoned_fills add column if not exists notional bigint;

-- What a fill was settled at, which an auction's does not let a reader work out.

-- An older dump that is loaded with 'pg_restore --clean' can leave a table that has the column already.
alter table fills add column if not exists notional bigint;
alter table if exists abandoned_fills add column if not exists notional bigint;

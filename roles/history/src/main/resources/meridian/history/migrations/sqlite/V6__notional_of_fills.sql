-- What a fill was settled at, which an auction's does not let a reader work out.

-- A rewind makes this table if need be. One that it has made already must keep the same columns.
create table if not exists abandoned_fills as
select cast(0 as bigint) as abandoned_timeline_id, * from fills where false;

alter table fills add column notional bigint;
alter table abandoned_fills add column notional bigint;

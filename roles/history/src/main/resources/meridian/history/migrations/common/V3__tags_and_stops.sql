-- An order's tag and trigger, and the indexes by which an account's ended orders are found.

-- A rewind makes this table if need be. One that it has made already must keep the same columns.
create table if not exists abandoned_order_events as
select cast(0 as bigint) as abandoned_timeline_id, * from order_events where false;

alter table order_events add column reduce_only integer;
alter table order_events add column trigger_price bigint;
alter table order_events add column trigger_kind text;
alter table order_events add column trigger_source text;
alter table order_events add column tag text;

alter table abandoned_order_events add column reduce_only integer;
alter table abandoned_order_events add column trigger_price bigint;
alter table abandoned_order_events add column trigger_kind text;
alter table abandoned_order_events add column trigger_source text;
alter table abandoned_order_events add column tag text;

create index order_events_by_tag on order_events (account_id, tag) where tag is not null;
create index new_tags_by_order on order_events (account_id, session_id, order_ref, sequence) where event = 'Replaced' and tag is not null;
create index cancels_by_account on order_events (account_id, time_nanos) where event = 'Cancelled';

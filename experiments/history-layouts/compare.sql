-- Stores the events of a packed database in the layouts that lost (journal/1320), and prints each one's bytes for an event. Run it as root:
--   THEN='psql -qf experiments/history-layouts/compare.sql' experiments/history-writer/run dist/latest experiments/history-writer/calm.toml
-- Rows go in batch by batch and sorted by account, as the role sends them, so that the indexes' pages split as they would.
create table source as select * from keyed_order_events order by pack_through, account_id, sequence;
\timing on

\echo Rows as in 0.5.0, without indexes and then with them
create table bare (like order_event_rows);
insert into bare select sequence, time_nanos, account_id, session_id, order_ref, quantity, price, instrument_id, event, side, order_type,
    time_in_force, cancel_reason, reduce_only, trigger_price, trigger_kind, trigger_source, tag from source;
create table wide (like order_event_rows including indexes);
insert into wide select * from bare;

\echo Narrow rows, whose words are codes and whose rare columns would be elsewhere
create table narrow (sequence bigint, time_nanos bigint, order_ref bigint, quantity bigint, account_id integer, session_id integer, terms integer, price bigint);
create index on narrow (account_id, session_id, order_ref);
create index on narrow (account_id, time_nanos) where terms = 0;
insert into narrow select sequence, time_nanos, order_ref, quantity, account_id, session_id, case event when 'Cancelled' then 0 else 1 end, price from source;

\echo One narrow row for each order and batch
create table by_order (sequence bigint, time_nanos bigint, order_ref bigint, quantity bigint, account_id integer, session_id integer, later bytea, price bigint);
create index on by_order (account_id, session_id, order_ref);
create index on by_order (account_id, time_nanos) where get_byte(later, 0) = 1;
insert into by_order select min(sequence), min(time_nanos), order_ref, max(quantity), account_id, session_id,
    set_byte(decode(repeat('00', cast(12 * count(*) - 9 as integer)), 'hex'), 0, cast(bool_or(event = 'Cancelled') as integer)), max(price)
from source group by pack_through, account_id, session_id, order_ref order by pack_through, account_id;

\timing off
select name, sum(pg_total_relation_size(oid)) / (select count(*) from source) as bytes
from pg_class, unnest(array['bare', 'wide', 'narrow', 'by_order', 'order_packs']) as name
where relkind = 'r' and relname like name || '%' group by 1 order by 2 desc;

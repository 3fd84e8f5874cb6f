-- The packed layout: see docs/history.md and journal/1320. Release 0.5.0 cannot use it, so it is no Flyway migration: the role
-- applies it once cluster version 6 is final. It reads and moves no row. Like a migration, it never changes once it has been released.

-- This lock keeps no reader out, and an ordinary autovacuum gives way to it after a second.
set local lock_timeout = '1500ms';
lock table fills, order_events in share update exclusive mode;

-- While this waits for a dump to end, every reader waits behind it. So it soon gives up, and the role goes on as before.
set local lock_timeout = '100ms';
lock table fills, order_events;

-- Whatever is bound to these two tables would follow them to their new names, and silently miss the rows to come. Views are
-- bound again below.
do $$
declare
    obstacles text;
    views text[];
begin
    select string_agg(distinct name, ', ') into obstacles from (
        select pg_describe_object(classid, objid, 0) from pg_depend
        where refclassid = cast('pg_class' as regclass) and refobjid in (cast('fills' as regclass), cast('order_events' as regclass))
            and case classid
                when cast('pg_rewrite' as regclass) then not exists (
                    select from pg_rewrite r join pg_class v on v.oid = r.ev_class
                    where r.oid = objid and r.ev_type = '1' and v.relkind = 'v' and pg_has_role(v.relowner, 'usage'))
                when cast('pg_trigger' as regclass) then not exists (select from pg_trigger where oid = objid and tgname = 'with_progress')
                when cast('pg_constraint' as regclass) then exists (select from pg_constraint where oid = objid and contype = 'f')
                else deptype = 'n' or classid = cast('pg_policy' as regclass) end
        union all
        select 'publication ' || pubname from pg_publication_tables
        where schemaname = current_schema and tablename in ('fills', 'order_events')) as found (name);
    if obstacles is not null then
        raise 'the tables fills and order_events cannot become views while these depend on them: %', obstacles;
    end if;

    select array_agg(distinct format('create or replace view %s %s as %s', cast(v.oid as regclass),
                                     'with (' || array_to_string(v.reloptions, ', ') || ')', pg_get_viewdef(v.oid))) into views
    from pg_depend d join pg_rewrite r on r.oid = d.objid join pg_class v on v.oid = r.ev_class
    where d.classid = cast('pg_rewrite' as regclass) and d.refobjid in (cast('fills' as regclass), cast('order_events' as regclass));
    perform set_config('meridian.views', array_to_string(views, ' '), true);
end $$;

alter table fills rename to stored_fills;
alter table order_events rename to order_event_rows;

-- Up to 64 events of one session that came in one batch. An order's number is that of the request that made it.
create table order_packs (
    through    bigint not null,   -- The batch's last record.
    last_nanos bigint not null,   -- That of the newest event. None is 2^32 ns older.
    block      bigint not null,   -- The orders' numbers divided by 64, or minus the number in a pack of one order's amendments.
    ends       bigint not null,   -- Where each of an event's seven fields ends, in nine bits each. The last is also the event's width.
    account_id integer not null,
    session_id integer not null,
    low        smallint not null, -- The least and the greatest of the numbers' remainders.
    high       smallint not null,
    cancels    smallint not null,
    bits       bit varying not null,
    tags       text[],            -- By place; null if no event has one.
    tag_keys   integer[]          -- Likewise, the CRC-32C of the account's ID, a space and the tag.
) with (toast_tuple_target = 8160);
create index order_packs_by_order on order_packs (account_id, session_id, block, low, high);
create index order_packs_by_cancel on order_packs (account_id, last_nanos) where cancels > 0;
create index order_packs_by_batch on order_packs (through);
create index order_packs_by_tag on order_packs using gin (tag_keys) with (gin_pending_list_limit = 1024) where tag_keys is not null;

-- A row for each part of a batch that has been committed ahead of the batch.
create table unfinished_parts (through bigint not null);
create index unfinished_parts_by_batch on unfinished_parts (through);

-- These have no key, and PostgreSQL would refuse to delete from them under a publication for all tables.
alter table unfinished_parts replica identity full;
alter table order_packs replica identity full;

-- The packs up to here have been pruned. Whoever rewrites packs locks its row.
create table order_pruning (singleton integer primary key check (singleton = 1), through bigint not null);
insert into order_pruning values (1, 0);

-- The role reads these lists, and stores an event with any other word as a row. So words may be appended.
create function pack_word(list text, code bigint) returns text language sql immutable parallel safe
return (case list
    when 'event' then cast('{Accepted,Replaced,Triggered,Cancelled}' as text[])
    when 'cancel_reason' then '{Requested,MassCancel,Disconnected,Unfilled,SelfTrade,MatchLimit,ReduceOnly,AccountBlocked,Liquidation,
        Deleveraging,Delisted,RulesChanged,MarkMoved,SessionDisabled,DisksFull,PairedOrder,TriggerRefused,Protection,TimerExpired,Expired,
        VenueRestarted,PositionClosed,ParentEnded}'
    when 'side' then '{Buy,Sell}'
    when 'order_type' then '{Limit,Market}'
    when 'time_in_force' then '{GoodTillCancel,ImmediateOrCancel,FillOrKill,PostOnly}'
    when 'trigger_kind' then '{Stop,TakeProfit,Either,Trailing}'
    when 'trigger_source' then '{Mark,LastTrade}' end)[code];

-- 'OrderPacks' in the role writes what this reads. A value that can be null is stored plus one.
create function events_of(pack order_packs) returns table (
    sequence bigint, time_nanos bigint, account_id integer, session_id integer, order_ref bigint, quantity bigint, price bigint,
    instrument_id integer, event text, side text, order_type text, time_in_force text, cancel_reason text, reduce_only integer,
    trigger_price bigint, trigger_kind text, trigger_source text, tag text, place integer)
language sql immutable parallel safe
begin atomic
    select pack.through - records, pack.last_nanos - nanos, pack.account_id, pack.session_id,
           (ref >> 6) * @ORDER_REF_STEP@ + case when pack.block < 0 then -pack.block else (pack.block << 6) + (ref & 63) end,
           quantity, nullif(price, 0) - 1, cast(nullif(terms >> 18, 0) - 1 as integer), pack_word('event', terms & 7),
           pack_word('side', (terms >> 9) & 3), pack_word('order_type', (terms >> 11) & 3), pack_word('time_in_force', (terms >> 13) & 7),
           pack_word('cancel_reason', (terms >> 3) & 63), cast(nullif((terms >> 16) & 3, 0) - 1 as integer),
           nullif(stop >> 6, 0) - 1, pack_word('trigger_kind', stop & 7), pack_word('trigger_source', (stop >> 3) & 7),
           pack.tags[place + 1], place
    from (select cast(pack.ends & 511 as integer), cast((pack.ends >> 9) & 511 as integer), cast((pack.ends >> 18) & 511 as integer),
                 cast((pack.ends >> 27) & 511 as integer), cast((pack.ends >> 36) & 511 as integer),
                 cast((pack.ends >> 45) & 511 as integer), cast(pack.ends >> 54 as integer)) as ends (a, b, c, d, e, f, width),
         -- The planner would expect a thousand rows of 'generate_series', and compile every query.
         lateral unnest((cast('{0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,
             40,41,42,43,44,45,46,47,48,49,50,51,52,53,54,55,56,57,58,59,60,61,62,63}' as integer[]))[:length(pack.bits) / width]) as place,
         lateral (select int8(substring(pack.bits, place * width + 1, a)), int8(substring(pack.bits, place * width + a + 1, b - a)),
                         int8(substring(pack.bits, place * width + b + 1, c - b)), int8(substring(pack.bits, place * width + c + 1, d - c)),
                         int8(substring(pack.bits, place * width + d + 1, e - d)), int8(substring(pack.bits, place * width + e + 1, f - e)),
                         int8(substring(pack.bits, place * width + f + 1, width - f))) as fields (ref, records, nanos, quantity, price, terms, stop);
end;

-- Fills and packs are committed ahead of 'progress', by several connections. These views show none before that has reached them.
create view fills as
select * from stored_fills where sequence <= (select sequence from progress where singleton = 1);

create view all_order_events as
select sequence, time_nanos, account_id, session_id, order_ref, quantity, price, instrument_id, event, side, order_type, time_in_force,
       cancel_reason, reduce_only, trigger_price, trigger_kind, trigger_source, tag,
       false as is_packed, sequence as pack_through, time_nanos as pack_first_nanos, time_nanos as pack_last_nanos,
       order_ref % @ORDER_REF_STEP@ / 64 as pack_block, cast(0 as smallint) as pack_low, cast(63 as smallint) as pack_high,
       cast(1 as smallint) as pack_cancels, cast(null as integer[]) as pack_tag_keys
from order_event_rows
union all
select sequence, time_nanos, p.account_id, p.session_id, order_ref, quantity, price, instrument_id, event, side, order_type, time_in_force,
       cancel_reason, reduce_only, trigger_price, trigger_kind, trigger_source, tag,
       true, through, last_nanos - (cast(1 as bigint) << cast(((ends >> 18) & 511) - ((ends >> 9) & 511) as integer)), last_nanos,
       block, low, high, cancels, tag_keys
from order_packs p, events_of(p)
where through <= (select sequence from progress where singleton = 1);

create view order_events as
select sequence, time_nanos, account_id, session_id, order_ref, quantity, price, instrument_id, event, side, order_type, time_in_force,
       cancel_reason, reduce_only, trigger_price, trigger_kind, trigger_source, tag
from all_order_events;

-- These two are for whoever may read 'order_events', so that no grant has to be added.
create view keyed_order_events as
select * from all_order_events where has_table_privilege(cast('order_events' as regclass), 'select');

create view order_pack_keys as
select account_id, session_id, block, last_nanos, cancels from order_packs
where through <= (select sequence from progress where singleton = 1) and has_table_privilege(cast('order_events' as regclass), 'select');

grant select on keyed_order_events, order_pack_keys to public;

-- One order's events. No condition on 'order_ref' reaches the packs' index through 'order_events'.
create function events_of_order(account integer, session integer, ref bigint) returns setof order_events language sql stable
begin atomic
    select sequence, time_nanos, account_id, session_id, order_ref, quantity, price, instrument_id, event, side, order_type, time_in_force,
           cancel_reason, reduce_only, trigger_price, trigger_kind, trigger_source, tag
    from keyed_order_events
    where account_id = account and session_id = session and order_ref = ref
        and pack_block = any (array[ref % @ORDER_REF_STEP@ / 64, -(ref % @ORDER_REF_STEP@)])
        and pack_low <= ref % @ORDER_REF_STEP@ % 64 and pack_high >= ref % @ORDER_REF_STEP@ % 64;
end;

create procedure copy_grants(original regclass, copy regclass) language plpgsql as $$
declare
    statement text;
begin
    for statement in
        select format('grant %s %s on %s to %s %s', privilege_type, '(' || quote_ident(attname) || ')', copy,
                      case grantee when 0 then 'public' else cast(cast(grantee as regrole) as text) end,
                      case when is_grantable then 'with grant option' end)
        from (select cast(null as name), relacl from pg_class where oid = original
              union all
              select attname, attacl from pg_attribute
              where attrelid = original and attname in (select attname from pg_attribute where attrelid = copy)) as lists (attname, list),
             aclexplode(list)
    loop
        execute statement;
    end loop;
end $$;

call copy_grants('stored_fills', 'fills');
call copy_grants('order_event_rows', 'order_events');
call copy_grants('order_event_rows', 'order_packs');
call copy_grants('order_event_rows', 'unfinished_parts');
call copy_grants('order_event_rows', 'order_pruning');

do $$
begin
    execute current_setting('meridian.views');
end $$;

-- A part's transaction cannot update 'progress'. It says instead that it has found that row held for it, which no dump does.
create or replace function require_progress() returns trigger language plpgsql as $$
declare
    is_held boolean := current_setting('meridian.writes', true) = 'on';
begin
    if is_held is not true then
        execute format('select xmin = cast(pg_current_xact_id() as xid) from %I.progress', tg_table_schema) into is_held;
    end if;
    if is_held is not true then
        raise 'the history role has made the table %, which takes no rows from elsewhere', tg_table_name
        using hint = 'Stop the history node, and load a dump into an empty database.';
    end if;
    return null;
end $$;
create trigger with_progress before insert on order_packs execute function require_progress();

-- Each month repeats this constraint, so another database's dump cannot add a month of its own: their numbers would conflict.
do $$
declare
    mark text := format('add constraint of_this_database check (%s >= 0) not valid', floor(random() * 2e9));
begin
    execute 'alter table stored_fills ' || mark;
    execute 'alter table order_packs ' || mark;
end $$;

-- By inheritance, since attaching the old fills as a declared partition would have to read them all.
create procedure add_month(parent regclass, month text, time_column text, from_nanos bigint, before_nanos bigint) language plpgsql as $$
declare
    child text := format('%s_%s', parent, month);
begin
    if to_regclass(child) is null then
        execute format('create table %I (like %s including all, check (%3$I >= %4$s and %3$I < %5$s)) with (toast_tuple_target = 8160)',
                       child, parent, time_column, from_nanos, before_nanos);
        execute format('alter table %I inherit %s', child, parent);
        if (select relreplident = 'f' from pg_class where oid = parent) then
            execute format('alter table %I replica identity full', child);
        end if;
        execute format('create trigger with_progress before insert on %I execute function require_progress()', child);
        call copy_grants(parent, cast(child as regclass));
    end if;
end $$;

-- 'pg_restore --clean' of an earlier dump cannot drop what is made here, but it does take this away.
comment on table flyway_schema_history is 'packed';

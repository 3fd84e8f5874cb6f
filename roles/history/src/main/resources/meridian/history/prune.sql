-- Takes orders that were cancelled without a fill out of the packed layout, and counts their events. It looks at the cancels in a
-- slice of the packs, and if asked at those that are rows. What is left of a pack goes into 'order_packs' itself, so that old months empty.

with asked (after, last, with_rows, through, before_nanos) as not materialized (
    select cast(? as bigint), cast(? as bigint), cast(? as boolean), cast(? as bigint), cast(? as bigint)),
slice as materialized (
    select p as pack from order_packs p, asked where p.through > asked.after and p.through <= asked.last),
cancelled as materialized (
    select account_id, session_id, order_ref, order_ref % @ORDER_REF_STEP@ as number
    from (select sequence, time_nanos, account_id, session_id, order_ref from slice, events_of(pack)
          where (pack).cancels > 0 and event = 'Cancelled'
          union all
          select sequence, time_nanos, account_id, session_id, order_ref from order_event_rows, asked
          where with_rows and event = 'Cancelled') as c, asked
    where time_nanos < before_nanos and sequence <= asked.through
        and (select true from stored_fills f
             where f.session_id = c.session_id and f.order_ref = c.order_ref and f.account_id + 0 = c.account_id limit 1) is null),
wanted as materialized (
    select account_id, session_id, block, min(low) as low, max(high) as high
    from (select account_id, session_id, number / 64, number % 64, number % 64 from cancelled
          union all
          select account_id, session_id, -number, 0, 63 from cancelled
          union all
          select (pack).account_id, (pack).session_id, (pack).block, (pack).low, (pack).high from slice, asked
          where (pack).last_nanos < before_nanos) as places (account_id, session_id, block, low, high)
    group by 1, 2, 3),
gone as (
    delete from order_packs p using wanted w, asked
    where p.account_id = w.account_id and p.session_id = w.session_id and p.block = w.block and p.low <= w.high and p.high >= w.low
        and p.through + 0 <= asked.last
    returning p as pack),
taken as materialized (select row_number() over () as id, pack from gone),
events as materialized (select id, place, account_id, session_id, order_ref, event from taken, events_of(pack)),
doomed as materialized (
    select account_id, session_id, order_ref from cancelled
    intersect
    (select account_id, session_id, order_ref from events where event = 'Accepted'
     union all
     select account_id, session_id, order_ref from cancelled c
     where (select true from order_event_rows r
            where r.account_id = c.account_id and r.session_id = c.session_id and r.order_ref = c.order_ref and event = 'Accepted' limit 1))),
rows_gone as (
    delete from order_event_rows r using doomed d
    where r.account_id = d.account_id and r.session_id = d.session_id and r.order_ref = d.order_ref
    returning 1),
-- By grouping, since a planner that misjudges these sizes would join each with each.
judged as materialized (
    select id, place, event, bool_or(id is null) over (partition by account_id, session_id, order_ref) as is_doomed
    from (select * from events union all select null, null, account_id, session_id, order_ref, null from doomed) as both_kinds),
kept as (
    select (array_agg(pack) filter (where place is null))[1] as pack, array_agg(place order by place) filter (where place is not null) as places,
           count(*) filter (where event = 'Cancelled') as cancels
    from (select id, pack, cast(null as integer) as place, cast(null as text) as event from taken
          union all
          select id, null, place, event from judged where not is_doomed) as both_kinds
    group by id having count(place) > 0),
put_back as (
    insert into order_packs
    select (pack).through, (pack).last_nanos, (pack).block, (pack).ends, (pack).account_id, (pack).session_id, (pack).low, (pack).high,
           cancels, left_over.*
    from kept, cast((pack).ends >> 54 as integer) as width, lateral (
        select cast(string_agg(cast(substring((pack).bits, place * width + 1, width) as text), '' order by place) as bit varying),
               case when count((pack).tags[place + 1]) > 0 then array_agg((pack).tags[place + 1] order by place) end,
               case when count((pack).tags[place + 1]) > 0 then array_agg((pack).tag_keys[place + 1] order by place) end
        from unnest(places) as place) as left_over)
select (select count(*) from rows_gone) + (select count(*) from judged where is_doomed and id is not null)

-- So that a page of orders costs the same however many fills its orders, or its account, have had.

create index fills_by_order on fills (session_id, order_ref, time_nanos);
create index last_fills_by_account on fills (account_id, time_nanos) where open_quantity = 0;

-- The sums of an order's fills up to one of them, for orders that have many. A row counts only while that fill is there.
create table fill_totals (
    account_id     integer not null,
    session_id     integer not null,
    order_ref      bigint not null,
    time_nanos     bigint not null,
    execution_id   bigint not null,
    total_quantity bigint not null,
    total_notional bigint not null,
    total_fee      bigint not null,
    primary key (account_id, session_id, order_ref)
);

-- Before cluster version 5, only a spot fill says what it was settled at.
insert into fill_totals
select account_id, session_id, order_ref, max(time_nanos), max(execution_id), sum(quantity), sum(coalesce(notional, abs(proceeds))), sum(fee)
from fills where order_ref <> 0
group by account_id, session_id, order_ref
having count(*) >= 32 and count(coalesce(notional, base_asset_id)) = count(*);

-- A mending can change the fills beneath a total. It is a trigger, since release 0.5.0 may do the mending after a rollback.
create trigger forget_totals after insert on mendings begin
    delete from fill_totals where not exists (
        select 1 from fills f
        where f.account_id = fill_totals.account_id and f.time_nanos = fill_totals.time_nanos
            and f.execution_id = fill_totals.execution_id and f.sequence <= new.after_sequence);
end;

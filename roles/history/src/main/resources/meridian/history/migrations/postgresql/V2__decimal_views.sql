-- For people and their reporting tools: symbols, timestamps and exact decimals.

create function venue_time(nanos bigint) returns timestamptz language sql stable
return to_timestamp(nanos / 1000000000) + nanos % 1000000000 / 1000 * interval '1 microsecond';

create function scaled(units bigint, decimals integer) returns numeric language sql immutable
return units * cast('1e-' || cast(decimals as text) as numeric);

create view decimal_ledger as
select l.sequence, venue_time(l.time_nanos) as time, l.account_id, l.other_account_id, l.kind, a.symbol as asset,
       scaled(l.amount, a.decimals) as amount, i.symbol as instrument, l.execution_id, l.reference
from ledger l
join assets a on a.asset_id = l.asset_id
left join instruments i on i.instrument_id = l.instrument_id;

create view decimal_fills as
select f.sequence, venue_time(f.time_nanos) as time, f.account_id, f.execution_id, f.session_id, f.order_ref,
       i.symbol as instrument, f.side, f.liquidity, scaled(f.price, i.price_decimals) as price,
       scaled(f.quantity, i.quantity_decimals) as quantity, a.symbol as quote_asset,
       scaled(f.proceeds, a.decimals) as proceeds, scaled(f.funding, a.decimals) as funding, scaled(f.fee, a.decimals) as fee
from fills f
join instruments i on i.instrument_id = f.instrument_id
join assets a on a.asset_id = f.quote_asset_id;

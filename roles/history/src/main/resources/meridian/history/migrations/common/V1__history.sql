-- See docs/history.md. Money is in atoms, prices and quantities are in the instrument's units, and times are venue
-- nanoseconds since 1970. A migration never changes once it has been released.

create table progress (
    singleton       integer primary key check (singleton = 1),
    cluster_id      bigint not null,
    opened_at       bigint not null,
    opened_nanos    bigint not null,
    sequence        bigint not null,
    time_nanos      bigint not null,
    abandoned_after bigint
);

create table timelines (
    sequence    bigint primary key,
    time_nanos  bigint not null,
    timeline_id bigint not null,
    cause       text not null
);

create table assets (
    sequence   bigint not null,
    time_nanos bigint not null,
    asset_id   integer primary key,
    symbol     text not null,
    decimals   integer not null
);

create table instruments (
    sequence          bigint not null,
    time_nanos        bigint not null,
    instrument_id     integer primary key,
    symbol            text not null,
    kind              text not null,
    base_asset_id     integer,
    quote_asset_id    integer not null,
    price_decimals    integer not null,
    quantity_decimals integer not null
);

create table order_events (
    sequence      bigint not null,
    time_nanos    bigint not null,
    account_id    integer not null,
    session_id    integer not null,
    order_ref     bigint not null,
    quantity      bigint not null,
    price         bigint,
    instrument_id integer,
    event         text not null,
    side          text,
    order_type    text,
    time_in_force text,
    cancel_reason text
);
create index order_events_by_order on order_events (account_id, session_id, order_ref);

create table fills (
    sequence       bigint not null,
    time_nanos     bigint not null,
    execution_id   bigint not null,
    account_id     integer not null,
    session_id     integer not null,
    order_ref      bigint not null,
    price          bigint not null,
    quantity       bigint not null,
    open_quantity  bigint not null,
    proceeds       bigint not null,
    funding        bigint not null,
    fee            bigint not null,
    base_amount    bigint,
    base_asset_id  integer,
    quote_asset_id integer not null,
    instrument_id  integer not null,
    side           text not null,
    liquidity      text not null,
    primary key (account_id, time_nanos, execution_id)
);
create index fills_of_makers on fills (instrument_id, execution_id) where liquidity = 'Maker';

create table transfers (
    sequence        bigint not null,
    time_nanos      bigint not null,
    kind            text not null,
    from_account_id integer not null,
    to_account_id   integer not null,
    asset_id        integer not null,
    amount          bigint not null,
    reference       text
);
create index transfers_by_payer on transfers (from_account_id, time_nanos);
create index transfers_by_payee on transfers (to_account_id, time_nanos);

create table opening_positions (
    sequence      bigint not null,
    time_nanos    bigint not null,
    account_id    integer not null,
    instrument_id integer not null,
    size          bigint not null,
    cost          bigint not null,
    primary key (account_id, instrument_id)
);

create table liquidations (
    sequence       bigint not null,
    time_nanos     bigint not null,
    account_id     integer not null,
    instrument_id  integer not null,
    quantity       bigint not null,
    penalty        bigint not null,
    insurance_paid bigint not null
);
create index liquidations_by_account on liquidations (account_id, time_nanos);

create table fundings (
    sequence      bigint not null,
    time_nanos    bigint not null,
    instrument_id integer not null,
    index_price   bigint not null,
    funding_index bigint not null,
    change        bigint not null,
    primary key (instrument_id, sequence)
);

create table candles (
    sequence      bigint not null,
    time_nanos    bigint not null,
    instrument_id integer not null,
    open          bigint not null,
    high          bigint not null,
    low           bigint not null,
    close         bigint not null,
    volume        bigint not null,
    turnover      numeric not null,
    trades        bigint not null,
    primary key (instrument_id, time_nanos)
);

create view trades as
select sequence, time_nanos, instrument_id, execution_id, price, quantity, side as maker_side
from fills where liquidity = 'Maker';

create view movements as
select sequence, time_nanos, kind, from_account_id, to_account_id, asset_id, amount,
       cast(null as integer) as instrument_id, cast(null as bigint) as execution_id, reference
from transfers
union all
select sequence, time_nanos, cast('Trade' as text), -3, account_id, base_asset_id, base_amount,
       instrument_id, execution_id, cast(null as text)
from fills where base_asset_id is not null
union all
select sequence, time_nanos, cast('Trade' as text), -3, account_id, quote_asset_id, proceeds,
       instrument_id, execution_id, cast(null as text)
from fills where base_asset_id is not null and proceeds <> 0
union all
select sequence, time_nanos, cast('RealisedProfit' as text), -4, account_id, quote_asset_id, proceeds,
       instrument_id, execution_id, cast(null as text)
from fills where base_asset_id is null and proceeds <> 0
union all
select sequence, time_nanos, cast('Funding' as text), account_id, -4, quote_asset_id, funding,
       instrument_id, execution_id, cast(null as text)
from fills where funding <> 0
union all
select sequence, time_nanos, cast('Fee' as text), account_id, 0, quote_asset_id, fee,
       instrument_id, execution_id, cast(null as text)
from fills where fee <> 0;

create view ledger as
select sequence, time_nanos, kind, to_account_id as account_id, from_account_id as other_account_id, asset_id, amount,
       instrument_id, execution_id, reference
from movements
union all
select sequence, time_nanos, kind, from_account_id, to_account_id, asset_id, -amount,
       instrument_id, execution_id, reference
from movements;

-- Each perpetual's mark by the minute, in the shape of 'candles'. Volume and turnover are 0, and 'trades' counts the updates.

drop table if exists mark_candles; -- Loading an older dump can leave it behind.
create table mark_candles (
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

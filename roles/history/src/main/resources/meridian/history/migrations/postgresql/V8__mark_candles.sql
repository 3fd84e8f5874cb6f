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

-- Web servers' users are granted each table by name.
do $$
declare
    reader text;
begin
    for reader in select distinct cast(cast(grantee as regrole) as text) from pg_class, aclexplode(relacl)
                  where oid = cast('candles' as regclass) and privilege_type = 'SELECT' and grantee <> 0 loop
        execute format('grant select on mark_candles to %s', reader);
    end loop;
end $$;

-- Gives account 1 forty earlier days like its last.
create temporary table f as select * from fills where account_id = 1;
create temporary table e as select * from order_events where account_id = 1;
do $$ begin
    for day in 1..40 loop
        update f set time_nanos = time_nanos - 86400000000000, order_ref = order_ref + 10000000;
        update e set time_nanos = time_nanos - 86400000000000, order_ref = order_ref + 10000000;
        insert into fills select * from f;
        insert into order_events select * from e;
    end loop;
end $$;

-- Rows go in only together with the number of the last record. So a dump cannot be loaded on top of another history. Unique keys
-- would not be enough, since a dump's rows need not repeat any that are there to be counted twice with the opening balances.

create function require_progress() returns trigger language plpgsql as $$
declare
    is_held boolean;
begin
    execute format('select xmin = cast(pg_current_xact_id() as xid) from %I.progress', tg_table_schema) into is_held;
    if is_held is not true then
        raise 'the history role has made the table %, which takes no rows from elsewhere', tg_table_name
        using hint = 'Stop the history node, and load a dump into an empty database.';
    end if;
    return null;
end $$;

do $$
declare
    guarded text;
begin
    foreach guarded in array array['timelines', 'assets', 'instruments', 'order_events', 'fills', 'transfers', 'opening_positions',
                                   'liquidations', 'fundings', 'candles'] loop
        execute format('create trigger with_progress before insert on %I execute function require_progress()', guarded);
    end loop;
end $$;

-- 'pg_restore --clean' drops only what its dump has. A dump from before V4 therefore leaves what V4 and V5 made, and forgets that they ran.

do $$
begin
    if to_regclass('flyway_schema_history') is not null then
        if (select max(cast(version as integer)) from flyway_schema_history) < 4 and to_regclass('mendings') is not null then
            drop table mendings;
            drop function if exists require_progress() cascade;
        end if;
    end if;
end $$;

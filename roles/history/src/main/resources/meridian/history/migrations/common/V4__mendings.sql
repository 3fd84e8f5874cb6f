-- One row for each run of records whose rows 'meridian mend-history' has changed.

create table mendings (
    number         bigint primary key,
    after_sequence bigint not null,
    sequence       bigint not null,
    rows_added     bigint not null,
    rows_set_aside bigint not null
);

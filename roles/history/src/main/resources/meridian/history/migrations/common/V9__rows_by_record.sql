-- So that the back office's stream of events can go on from any record.

create index if not exists fills_by_record on fills (sequence);
create index if not exists transfers_by_record on transfers (sequence);
create index if not exists liquidations_by_record on liquidations (sequence);

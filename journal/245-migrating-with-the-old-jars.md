# Migrating with the old release's jars

This entry was written afterwards, from commit 326c95e9 and its tests. They do not show what else was tried, and have no timings.

## The problem

Release a8213a42 wrote data format 6, and its nodes cannot agree on a version with any other. Its data has to cross once, in a stopped cluster.
A cluster that was killed has acknowledged records that are only in the sequencers' Raft logs, and the rules have changed since, so today's core
would answer them differently than their clients were told.

## The decision

- The old release's own jars number the Raft log and execute the last records. The present core keeps no code for the old rules. The price is that the
  operator needs the old release's directory.
- The state crosses by the names of its tables and columns (`StateSteps`), and today's writers write it. Later changes of format have each cost a few lines there, as in 9314a80b.
- The old stream is kept as it is. `replay` prints it, but cannot execute it.
- New files are written beside the old, read back and compared before anything is switched. `--undo` goes back.

## The evidence

`MigrationTest` runs the real old release with its own clients, kills it under load, migrates, and lets those clients check what they were told.
`MigrationFaultsTest` has 15 cases of interrupted or damaged migrations.

`MigrationTest` failed twice on a busy machine, when the first order after `up` got `StaleIndex`. Even a spot order needs a fresh index if its account has a position.

- The first time it was this release's `up`, and the log is lost. A new timeline expires every index, and `up` returned without waiting for the price feed until 256551ed,
  which was merged 27 minutes after the test. Two ways to the failure remained: `up` did not wait if the feed's process had outlived the nodes, and it waited for a fresh feed,
  not for a trusted index. It now always waits for both (`UpAgainTest`).
- We missed that the old release's `up` never waits, which showed after `--undo`, once its index was over 30 s old. That release cannot change, so the test repeats an order that gets this one rejection.

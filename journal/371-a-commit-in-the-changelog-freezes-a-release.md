# 371: A commit in the changelog freezes a release

## The problem

The recorded histories were made again whenever the rules changed. From a release on that must fail a test, and the schemas may only grow. But formats change until the last hour before a release, and its commit is named by a change of documents alone.

## Options

| Option | Verdict |
|---|---|
| A list of checksums beside the recordings | Whoever records again updates the list in the same breath. Before the release it fails every honest change |
| The same list, enforced only once the release has a date | If it is stale at that moment, the commit that names the release fails |
| Copies of the schemas in a folder for each release | Another thousand lines for each release, which can be edited too |
| Ask Git what the commit in the changelog had | Chosen. Nothing can be stale, and the tests of the migration need the history already |

Until 0.3.0 has its commit, the test is held against 0.2.0: the schema must extend that one, and the check of recordings must notice that they have changed since.

## The sample

Building the old release in every test run would show the same as a sample, for a minute more. But it shows what the old *sources* write on today's JDK and libraries, and a sample is what was really on a disk.
It is a whole cluster that was killed, so the Raft log's end is replayed too. It has no keys, since those expire.

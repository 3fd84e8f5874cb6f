# K15: admin ports showed the timeline and the venue's figures to anybody

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. With keys, `/status`, `/metrics` and the console gave anybody operators' names and actions, sessions' IDs, the insurance fund and the number of distressed accounts.

## Cause

Only books and actions asked for a certificate.

## Fix

A stranger sees nodes' addresses and health. The timeline and the figures that `Confidential` lists need the certificate of an operator, or of a node that is no front end, which is how the console asks the other nodes.
The operator called `monitor` can only read, and is for Prometheus. Health stays open, because a tool without a key would otherwise take missing numbers for zeros.

A cluster without keys still takes any caller for a node. It listens only on loopback unless it is given `--insecure`.

## Test

`TlsTest.aStrangerSeesANodesHealthButNeitherItsTimelineNorTheVenuesFigures`. There is no reproduction.

`TlsTest.anActionNeedsAnOperatorsKeyAndIsRecordedUnderItsName` counted events without a key. It now counts them with one.

## Cost

Prometheus needs a key, and without it the alerts on money and on events never fire. A console that a front end serves shows no timeline.

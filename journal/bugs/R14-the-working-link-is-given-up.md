# R14: When a machine stopped, a front end could close its only working link and miss output

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed
The leader and one replica froze together. If the election took about 310 ms, the front end had a gap and dropped its clients.

## Cause
After 300 ms of stall the link that is not foremost is replaced. Silence counted against the foremost only after 500 ms, so the frozen link was the one kept.

## Fix
A link that has been silent for 100 ms longer than the other, which is two pings, is no longer the one that is kept.

## Test
`ReplicaPairTest.theWorkingLinkIsKeptThroughAnElection`, for 30 lengths of election, of which three failed before. The reproduction says "gone".

## Cost
None.

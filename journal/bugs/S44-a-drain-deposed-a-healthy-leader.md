# S44: A drain of any node could depose a healthy leader

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

With TLS on busy processors, the leader handed over soon after `drain` or `await-ready` of another node, saying that most submitters of a role could not reach it. Traders waited up to 1.8 s. Nothing was lost.

## Cause

A claim is an action at every node, and each node records it through a new client. That client complained as soon as a follower had finished its handshake before the leader. Relays and sequencers have no other submitter, so it spoke for their whole role.

## Fix

A client for one message announces no role, so it has no say in who leads.

## Test

`SayInWhoLeadsTest.oneForASingleMessageSpeaksForNone`, seen to fail first.

## Cost

A leader that only relays or sequencers cannot submit to keeps the lead, and their records of actions wait meanwhile.

## The second cause

With that fix, drains under TLS on full processors still deposed leaders. We held a whole `up --tls --traders` to two processors beside three busy loops, and drained its nodes in turn for about two minutes.
The leader tried to hand over for the same reason nine times in one run, and four in another.

A submitter dials the leader afresh when that has committed nothing for a second, and only the leader. It then complained to the followers for as long as its handshake took. A leader that is short of processor time also sends its statuses late, and believed the complaints about that.

A submitter now keeps quiet while a handshake is under way, for 5 s at most, since a machine that has taken the connection is within reach. A leader that has itself been held up for 200 ms ignores complaints for the next 500 ms.
In two more runs nobody handed over. The two changes were not tried apart. One of those runs still had elections, because its leader was silent for longer than the timeout.

`StrandedTest` covers the submitter's half, and `ComplaintsTest` the leader's.

## Two leaders that then stayed too long

A leader that submitters could not reach, and that was held up twice a second, never believed them. It now does once their complaints have lasted for 40 of its surveys. Those about a pause end 300 ms after its next status.

A leader whose link slowed within 3 s of a handover for a slow link took the load for the cause, and stayed. The predecessor now reports how many records a second it got through, and a successor that gets less than half of that hands over too. Each such move needs another halving, so the lead does not go round for ever.
`LinkWatchTest.butNotIfItGetsFarLessThrough` shows it. Neither change was tried on real processes.

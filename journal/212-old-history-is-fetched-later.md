# 212: An emptied sequencer fetches old history after it has rejoined

## The problem

A wiped member used to fetch the whole retained stream before it counted, at about 1.5 million records a second. The stream is now kept for four days. At 40,000 requests a second that is 14 billion records, or two and a half hours
in which three members cannot spare another.

## Options

| Option | Verdict |
|---|---|
| Fetch all first, as before | The time without a spare member grows with the retention |
| Never fetch old history | Replacing disks one by one would in the end lose the audit trail |
| Fetch what replicas need first, and the rest afterwards | Chosen |

## The design

The member counts once it has the last two snapshot intervals. It then fetches one segment at a time, newest first, with the code that repairs a damaged segment. Each is proved by the digest that the next one starts from, so no peer has to be trusted.
It rests for as long as it has worked, because orders wait for the same disk. `BackfillTest` shows both halves. We have not timed it on days of history.

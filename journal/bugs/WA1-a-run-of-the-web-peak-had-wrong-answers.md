# WA1: One run of the peak by the web had wrong answers

Status: open. The cause is not known, and no test shows it.

Found by: a checked run of `workloads/web.toml --tls` at 79d32fda3, on a machine of 32 processors that could not carry it.

## How it showed

In one run of three, the check reported `WRONG_ANSWER` for 51 sessions of the web or FIX. In that run 2,994 sessions gave up, and 92,434 requests had no answer. Only the counts were kept. [Journal 1830](../1830-the-peak-by-the-web-on-one-machine.md#the-whole-workload-afterwards) has the runs.

## What is known

That verdict is given when a session's answers differ from the model's, and also when the sequence has an outcome that the session was never told. A session that gives up with requests under way can cause the second by itself.
About as many sessions gave up as the workload has on FIX. The load gives up at a BusinessMessageReject, which the venue sends once its room for tags has run out ([TG1](TG1-tags-stopped-the-venue.md)). Neither guess has been checked.

Two more runs of the same code had no wrong answer, and both failed worse on time. In one, 43,741 sessions gave up, and those that were printed had REST requests that were over 5 s old when the server read them. It had 274,713 late answers.
The other shed 73% and had 408,224. The processors waited for the host for 324 and 722 s in all. So sessions can give up without that verdict.

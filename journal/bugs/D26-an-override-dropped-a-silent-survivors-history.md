# D26: `override` ended history at nothing if the last sound sequencer was silent for half a second

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

Two of three sequencers had lost their disks, and the third had everything. It was paused just as the operator, following the runbook, overrode the other two. Both took the command and began a new venue from record 1.
When the third woke, its log and stream were replaced, and a confirmed deposit was on no sequencer.

## Cause

What a sequencer told the operator rested on every answer since it had opened its log. The override rested on the answers of the last half second, and never asked whether that was less.

## Fix

Both now rest on the same answers. So history ends with the silent one's log, and the others wait for it.

A sequencer that has restarted has heard nothing. So `override` is also refused while a member has not answered, unless those that have their data meet every majority (`RejoinGuard`).
That leaves its use when one is dead and another has rebooted. A sequencer that is gone for good is started with an empty directory, as the runbook already said.

## Test

`OverrideTest`. Its first two cases failed before, and the third shows that an empty replacement still lets the operator go on. The reproduction, with the survivor paused and with it killed, now keeps the deposit.

## Cost

With one of three dead and another's disk lost, an empty replacement for the dead one must run somewhere before an override is taken.
If a sequencer dies with entries that nobody else has, just after a rebooted one has heard it, the rebooted one's process must be restarted before an override helps.

## Review

A test of the operator's tools, on real processes, found that the runbook could leave the venue down. If the survivor was replaced by an empty one after the others had been overridden,
they said for ever that they waited for a leader to bring a log that nobody had. Nothing was lost.

Once no member reports that log, they now give the survey's own reason, which asks for `put-back` or another `override`. They still give nothing up by themselves.
`OverrideTest.thoseThatWereOverriddenBeforeItWasReplacedAskForTheOperatorAgain` failed first.

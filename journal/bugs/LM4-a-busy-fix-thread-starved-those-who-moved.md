# LM4: A busy FIX thread starved the engines that had moved to it

Status: fixed.

Found by: a model's test of the venue's limits on real processes, at f7269d1f2.

## How it showed

After a front end's death, some of 8,000 engines waited over 35 s for their reports, while the same thread answered the others within a second.

## Cause

Replays are paced by an allowance that saves up 1 ms, and each costs half of that. So a cycle asked for two or three, however long it had taken.

## Fix

Replays that have waited through a cycle are owed all of its time. In that scene the last such report now came 2 s after the last Logon, on a busy machine.

## Cost

A long cycle asks for more at once, up to the same bound of 32,768 messages.

## Test

`ReplaysTest`.

# RU1: The reference model forgot the wrong name when the lines were full

Status: fixed. The sequences of the two runs that showed it are gone, so that this was their cause is inferred. [Journal 870](../870-where-the-core-and-the-model-parted.md) has the evidence.

Found by: `bench`, in two runs of five of an overloaded squeeze with 110,000 sessions.

## How it showed

The checker reported millions of wrong responses, feed messages and reports. The earliest that it printed were deleveragings, and the replicas agreed with each other.

## Cause

When [the lines for deleveraging](../../docs/rules/liquidation.md#lines) hold 32,768 names, the rules forget the one that joined first, and so does the core. The model forgot the *first in that name's line*.
Those were the same while lines were plain queues, but not once names had places ([KD1](KD1-a-line-passed-over-the-first-in-the-ranking.md)). So the model dropped a holder whom the core went on to deleverage, and every later execution could have another number.

No seed of the fuzzer had ever filled the lines.

## Fix

The model forgets the oldest name. The core is unchanged, so stored records replay as they did, and it costs nothing.

The model also counted session 1 in the footprint before Genesis had opened it. That was a difference of 256 bytes while no request could be made, and it is gone too.

## Test

`DifferentialTest.theyAlsoDoUnderVersionFive` failed without the fix, once its generator filled the lines. It now insists on that case, and compares the footprints after every record.
`DeleveragingLinesTest.itIsTheOldestThatGoesEvenIfANewerNameIsAheadOfIt` holds the core to the rule.

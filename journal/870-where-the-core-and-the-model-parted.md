# 870: Where the core and the model parted

## The problem

In two runs of five of an overloaded squeeze, the checker called millions of answers wrong ([RU1](bugs/RU1-the-model-forgot-the-wrong-name.md)). It printed five of each kind in no order, and had deleted the sequence, so nobody could say which side was wrong.

## The evidence

| Step | Result |
|---|---|
| Read both sides against the rules | The model forgot the wrong name when the lines were full. The core followed the rules |
| Have the fuzzer fill the lines | The old model failed within 24 seeds, at a deleveraging whose execution had another number. The mended one passes 100 seeds of each of versions 5 and 6 |
| Run the workload once more, with the old model | The two agreed on all 14,167,539 records, as in three of the first five runs |
| Count in that sequence | In its first 6 million records, 65,598 names joined lines and 28,163 were forgotten. Of those, 8,117 were not first in their line, which is where the old model went wrong |

So that workload does reach the fault, in the phase in which the failing runs parted. It shows only if a later proposal needs a name that the two sides treated differently. **No failing sequence of a real run was caught,** not in two smaller runs with 200 sessions either, so a second cause is not ruled out. If there is one, the next run that meets it will name its record.

## Showing both sides' output

| Option | Result |
|---|---|
| The checker keeps the model's messages | Not built. It keeps 8 bytes of each, and the messages have about ten times that, in every run that passes too |
| Run a core beside the model in every check | Not built. That sequence took 282 s and a heap of 8 GB on a busy machine, and it would not show a fault between the core and the client |
| **Keep the sequence, and replay it after a wrong answer** | Chosen. Those 14 million records took 1 GB. The same code is `meridian compare`, so a fix can be tried on the run that failed |

## What else the fuzzer had not reached

Its list of cases has only what somebody thought of. So we ran the seeds of versions 5 and 6 under JaCoCo, and read every branch of the model that none took.
Beside the lines, these bounds of liquidation are now required cases, and the two sides agree on all of them:

- A line, and the largest holders, run out of their 1,000 turns.
- A roll call runs out of work, or stops in the middle of a round.
- An account is liquidated while its orders are on a frozen book.

These were not reached by those seeds, and are not yet: a session's 4,097th kept tag, a request end on a full venue, an order that crosses over 10,000 of its owner's in an auction, a sweep that is cut short, void orders on a frozen book, and a stop that is released for a blocked account or a disabled session.
Whoever checks a new core against the model should add them first.

## Wrong guesses

- Late and doubled proposals were the suspect. They only help to fill the lines, and both sides treat them alike.
- The footprints' 256 bytes had nothing to do with it.
- The first story for the 1,000 turns gave the holders bids near the old price. The liquidation simply met those on the book.
- The checker seemed to hang on that last run. The run had lasted over five minutes, and the model looked through all 110,000 sessions for each kept tag that it displaced. It now keeps them in a sorted set, as it did for the comparison above.

# 1700: The outsider under cluster version 7

**Problem.** Version 7 changed rules that the outsider predicts, and five of its checks had been lost or eased. It was changed from the documents alone.

## What had to change

| Rule | Evidence |
|---|---|
| A close may spend its share of the equity | The old checker called 2 of 50,443 accepted orders `wrong-margin` in one run of `short` |
| A parent does not outlive its stop, and an isolated pool's margins count its position alone | Changed before any run |
| Every 422 is final, and cancels and busts repay the venue's losses | `debts.py` predicts each repayment. Its first form kept the debts of busts and of reversals apart, as the rules then did, and failed five repayments once they had become one list |

## Choices

| Question | Options | Choice |
|---|---|---|
| An isolated pool's margins count what its reserve lacks, which no answer shows | Model `own` and `reserve`, or bound the amount | A bound, since the reference model predicts both. The first bound held at all times, so a core with no reserve would have passed. It now holds only after a fill |
| Should CI count FIX repeats exactly? | Always, or outside `short` | Outside `short`. The 1,473 and 858 repeats of two runs met the exact rule, which is too few runs to put in every build |
| Three price feeds everywhere? | As the default, or by schedule | By schedule. One feed's marks are predicted exactly and those of three only bounded, so both are worth running |

## What went wrong

- With three feeds for each of the annex's two markets, the venue had nine. A listing that names none gets them all, and a book may have seven, so the shop was not listed. Only `never-tried` showed it.
- The old audit's combinations of faults were first carried over by name. Here a replica has only its own machine's relays, so four of them left no risk replica, and queries waited up to 13.5 s. Each now takes the risk replica of the machine whose relays fail.

## What the runs showed

All ran on three processors, where a restarted node needs 12 to 60 s, and all but `short` at 200 or 300 requests a second. None found a wrong answer or a loss. Each failed some limit of time, so they say nothing about those.

# 1590: The model of version 7 was written from the rules alone

**Problem.** In release 0.6.0 one hand had changed both the core and the reference model, so their agreement showed little. Version 7 changes about twenty rules.

The authors of the core wrote each rule in `docs/rules` first. Another wrote the model from that text, and read the core's change only after the first duels had passed. The later and smaller changes of the text were also modelled before their code was read.

## Where the two parted

The first 30 seeds of 100,000 records gave 11 differences, and later seeds two more. They had four causes.

| Difference | Which was wrong | Mend |
|---|---|---|
| A parent that was itself a stop lost its dormant stops when it was released | The model | Only a reduce-only stop is detached |
| A FIX replace asks when the cluster version last changed. A change to version 7 counts there, although it does not for stop-losses | The model | It keeps both numbers |
| A bust that leaves no position can now leave a shortfall | The model | It looks for one after that fill, as after any other |
| A parent that is a limit order with the price 0 is rejected either way, but for different reasons | The text | It now says what the core does |

No difference was the core's fault. That is no proof that the rules are wise: a tester then broke the rules for corrections in six ways within minutes ([CE16](bugs/CE16-a-bust-refunded-a-reversed-deposit.md), and CE2 to CE6), and the model agreed with the core on all of them.

## What the duel did not reach at first

The model has a `Case` for each new branch, and `DifferentialTest` demands all of them under version 7. Six did not come up, or came up only once or twice.

- The generator listed its stories' books with no feeds, which under version 7 take only closing orders. About 600,000 orders in 45 seeds were rejected for that, and no story ran. Those books now have one feed.
- No `Liquidate` was ever rejected by the witnesses, and no operator was logged in across a loss.
- `Safeguards` adds stories for a stop that needs several turns, a stop that lacks margin, two busts in a row, and a reversal of isolated money.

A whole stop that grows beyond its own quantity needs a book's `maxQuantity` to be raised while it waits. The duel does not play that.

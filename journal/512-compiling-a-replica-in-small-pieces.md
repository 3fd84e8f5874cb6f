# 512: Compiling a replica in small pieces

## The problem

Compilers took 1.5 to 2 processors in a fall, two thirds of that in the five replicas. A branch that has never been taken discards all the code that was compiled with it, and the core was compiled in a few very large pieces.

[481](481-a-cheaper-risk-replica.md) had the warm-up freeze a state, and could not say why the first snapshot still discarded the core. The scratch tables are small enough to be copied at once, so they had no undo log.

## Options

These are nanoseconds for a record of `crash.toml`, from [risk-costs](../experiments/risk-costs), with the runs of one row taking turns on a busy Zen 5 machine.

| Change | Without | With | Kept |
|---|---|---|---|
| The warm-up itself, against none | 1,572 | 1,674 | Yes. It is one reason why the venue's core is slower than `--core-only` |
| `Table.takeCare` is never inlined | 1,674 | 1,631 | Yes. A snapshot now discards only that method, so the warm-up's freezing is gone |
| No branch is ever left out (`PerMethodTrapLimit=0`) | 1,631 | 1,758 | No |
| `FreqInlineSize=100` and `InlineSmallCode=1000`, with no profiled loop predicates; three rounds | 1,684; 1,765; 1,447 | 1,608; 1,736; 1,380 | Yes. Compiling in the fall took about two fifths as long |
| The same with 60 and 500 | 1,765 | 1,841 | No |

In one pair of shortened runs of `twice-the-peak.toml` on 32 processors, the replicas' compilers took 1.01 processors without the inlining options and 0.51 with them. In the whole of `crash.toml`, all compilers took 0.86.

The warm-up also rehearses four more things that had discarded the order path: an account with 10,000 orders, an index that grows old, a proposal on no book, and one for an account that has recovered.
In a replay of the crash, the traps in the core after the books had been filled fell from 18 to 14. **So compiled code is still discarded in a crash,** now in small pieces and mostly off the common path.

## Wrong guess

That less inlining would cost speed, and be worth it for the tail. It gained speed, probably because the large pieces had used up the compiler's budget before they reached the small accessors. We did not confirm that.

# 1221: Reading ahead for every interface

## The problem

Every tape of the core had held plain binary orders. But a web order comes inside a `Once`, a FIX order inside a `FixRequest`, and both have tags, by which they are cancelled and replaced.
`ReadAhead` knew neither carrier, so it fetched only the session and a few lines for the tag. It knew no mass quote either.

[Retell](../experiments/one-thread) turns the crash's tape into the one that the same traders would have made by the web or by FIX. Both give the same rejections and open orders. **The deciding thread took 9.6 and 10.1 µs for such a record, against 1.4 for a plain one.**
So a venue of web traders could not have carried much over 100,000 a second, whatever its front ends did. The method is that of [1220](1220-one-thread-and-lanes-again.md).

## What each step gained

| Step, on the overloaded machine | Web | FIX | Mass quotes |
|---|---|---|---|
| Read the cargo ahead like any request. Also fetch nonces, a FIX session's counts, the order that a tag names, and what an ending tag needs. Pack tags eight characters at a time | 0.57 | 0.57 | |
| End a batch at 6 KB of requests, and not only at 64 of them | 0.93 | 0.99 | |
| Keep nonces' horizons by session ID, fetch an order's second line in walks, and fetch new pages of tags | Not timed alone | | |
| Fetch a mass quote's levels and go round the ring of the quotes that it replaces, for a whole batch at once | | | 0.71; 0.76; 0.87 |

Each figure is the time against the step before, from one pair of runs. The parts of the first were not timed apart. Batches of 4 KB gave 0.92 and 0.98, and of 2.8 KB 0.94 on the web.
A tagged record needs over 40 lines, and with 64 such records the first have left the translation buffer before they are used.

On the quiet machine of 1220, on two processors each, the first 3 million records of the fall took these wall nanoseconds for a request. Both builds ended on the same chain.

| | a54928fff | 850f53959 | Speed, by the medians | Processor time, before and after |
|---|---|---|---|---|
| Web | 6,653; 6,698; 6,246 | 4,363; 4,069; 4,107 | **1.6 times** | 7,523; 4,958 |
| FIX | 7,325; 7,530; 6,806 | 4,857; 4,622; 4,902 | **1.5 times** | 8,438; 5,987 |

Mass quotes were not timed there. On the overloaded machine, ten quotes in a request of `quotes.toml` went from 8.8, 9.3 and 9.4 µs to 6.2, 7.7 and 8.0. That tape has only 220,000 requests, so the compiler is still at work in it.

## What is left

A web record still takes two and a half times as long as a plain one. After the first step it read 44 cold lines ahead and missed 7 more, and it takes about 17,000 instructions. At 12 ns for a line and 11 for its first use, memory alone needs 1 µs.

| Work | Share of the web's profile | A way |
|---|---|---|
| Closing a page of tags, under the rules from before [1200](1200-five-minutes-whatever-the-load.md) | 5% | Those rules' lists have since gone |
| Moving the index of remembered tags while it grows | 3% | It ends once the memory is full. These tapes never fill it, so forgetting is not timed |
| Counting each account's tags, which only earlier rules ask for | 1.5 lines | Stop once version 6 is final and no older row is left |
| Tags' rows are written and weighed column by column, and their messages go through the generated encoders | About 2,500 instructions | A cursor for the row, and events for those messages |

We also tried two things for deleveraging, which makes the target's dearest seconds: remembering the last search of a line, and fetching the names that join one together.
On the first 9 million records of the target they gave 0.99 and 1.01, and no second stood out. So they are only [a patch](../experiments/one-thread/deleveraging.patch). That tape has one proposer who is never behind, and its seconds differ by a third where the venue's differ twofold, so it may hide a gain.

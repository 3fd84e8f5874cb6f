# 534: Slow desks warn sooner

**Problem.** With desks whose cycles take 150 ms, an election in the first second of an overload made waits of 2.24 s ([C1](bugs/C1-the-workloads-at-full-size-were-late.md)). Cold code at the start of a flood makes such cycles too ([P22](bugs/P22-late-at-the-start-of-a-flood.md)).

**Cause.** A desk says `overloaded` when it holds a second's work beyond a round trip, and a long cycle counted as part of that trip. So the slower a desk was, the more it let pile up, although each request also waits for about four of its cycles.

**Options.** Each takes some cycles off that second, down to 400 ms. These are the longest waits in ms at twice the capacity, in simulated time. Only the first column is a test.

| Cycles taken off | Cycle 150 ms; an election of 500 ms after 500 | The same after 250 | After 750 | Cycle 100; 700 after 500 | Cycle 200; 300 after 400 | Orders accepted in all five |
|---|---|---|---|---|---|---|
| 0 | 2,239 | 1,951 | 1,801 | 1,901 | 1,800 | 275,188 |
| 2 | 2,099 | 1,801 | 1,801 | 1,802 | 1,758 | 282,425 |
| 3 | 1,951 | 1,801 | 1,801 | 1,900 | 1,631 | 284,113 |
| **4** | 1,801 | 1,501 | 1,645 | 1,901 | 1,631 | 287,825 |

We feared that an earlier warning would refuse orders that could have executed. More are accepted, since fewer records go to orders that have passed their deadlines.

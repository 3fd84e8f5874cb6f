# 170: Four threads give the same bytes, but gain only two fifths, so the core keeps one

**Problem.** One thread is the venue's ceiling: in a crash it is 80% busy at 300,000 requests a second. A toy exchange that worked in stages ran 2.5 times as fast
on four threads. The goal was twice as fast, and we agreed beforehand to keep one thread if the real core could not gain half as much again.

**What we built** is in [experiments/staged-core](../experiments/staged-core). It is the real core under unchanged rules, with one implementation of them, in three stages.
[171](171-guess-check-and-take-back.md) says why it guesses and checks.

## The figures

They are from Java 25, on 8 of the 32 processors of a virtual EPYC. **The other 24 were overloaded throughout**, and the same command varied by a quarter from one
run to the next. We never had a quiet machine. Times are nanoseconds for a request, from `bench --core-only --threads 1,4`, and every run ended on the recorded chain.

| | One thread | Four threads | Gain, by medians | Processor time on one; on four |
|---|---|---|---|---|
| `peak.toml` | 896; 980; 892 | 705; 731; 705 | 1.27 | 959; 2,845 |
| `crash.toml` | 2,075; 1,784; 1,773 | 1,438; 1,320; 1,143 | 1.35 | 2,104; 5,676 |
| `five-million.toml` | 847; 1,145; 1,295 | 935; 842; 825 | 1.36 | 1,355; 3,609 |
| `one-book.toml`, with 90% on one book | 950; 840; 845 | 1,116; 1,140; 1,200 | **0.74** | 1,126; 4,398 |

To share the noise, the builds also [took turns](../experiments/core-turns) in one JVM, in two sittings for each workload:

| | Before (`af3bdee`) | Staged, one thread | Two | Four | Eight | Gain from four |
|---|---|---|---|---|---|---|
| `peak.toml` | 888; 944 | 880; 925 | 1,071 | 612; 697 | 611 | 1.44; 1.33 |
| `crash.toml` | 1,898; 2,221 | 1,745; 1,962 | 2,121 | 1,217; 1,459 | 1,284 | 1.43; 1.34 |

Two threads are slower than one, and so are four when one book has most of the traffic. While we worked, the best runs on four threads were 580 and 1,122, and the worst of the later builds 830 and 1,818.
We did not run `57e8122`, which cannot read these tapes. By [128](128-what-the-new-rules-cost.md), four threads would be about as fast as it was on one, or a fifth faster.

## Where the time goes

These are the two best runs, with timers around each stage. A stage lasts as long as its slowest lane.

| Nanoseconds for a request | Peak: elapsed | Work in all four lanes | Crash: elapsed | Work in all four lanes |
|---|---|---|---|---|
| Guess, by account | 89 | 288 | 152 | 461 |
| Match, by book | 280 | 955 | 516 | 1,703 |
| Settle, by account | 105 | 347 | 204 | 681 |
| Handing over, on one thread | 47 | | 78 | |
| Taking records in, and those that are not staged | 54 | | 143 | |
| Runs taken back | 4 | | 10 | |
| In all | 579 | 1,590 | 1,103 | 2,845 |

**The stages do 1.6 to 1.9 times the work of one thread.** That is the main loss, and it is there without any threads: one lane alone took 1.3 to 1.8 times as long as the ordinary core beside it.
An account is visited twice instead of once, and each visit has to be read ahead. Each request and response is copied twice more. The book's half of the work,
which cannot be spread by account, is about 70% of it. Waiting for the slowest lane then costs a seventh, and a fifth is done on one thread.

| Tried | Result |
|---|---|
| The first build | Peak 923, crash 1,652: hardly faster than one thread |
| Filling a buffer before reusing it | 8% faster. A line that another processor last read stalls its writer for 100 ns among other work, but takes 2 ns in `memset` |
| Reading the senders ahead again before settling | 6% faster |
| Making a margin estimate exact only when a dry run finds it in doubt | A quarter off the first stage |
| Runs of 256, 512, 1,024 and 2,048 | 814, 786, 785 and 814 |
| Conditional card marks; spinning without a pause, or without yielding; touching the outputs before handing over; less inlining of the undo log; more inlining | Nothing |
| Handing over during the next run's matching (reasoned) | At most 6% at peak and 3% in a crash, where a third of the runs end at a liquidation or a login |
| Stealing books between lanes within a stage (reasoned) | About 5%, for a mailbox from each of 16 shards to each lane |

**Wrong guesses.** We expected sharing between processors to be the cost, since a line took 50 to 300 ns to pass between them. Once the buffers were filled ahead, four lanes on four
threads took between 1.0 and 1.3 times the work of four lanes on one. We also expected long runs to even out the lanes. They did not, probably because some processors were slower than others for seconds at a time.

## It is right, as far as we could test

- The differential test ran 100 million records, with a staged core on one to eight threads and random cuts beside the model, and found no difference. An earlier run found one real
  defect: a lane did not see the queue of unfinished cancels, which lay outside the shared rows. Most runs in that test are short, so another 5 million records were rearranged into long ones.
- The search for theft judged 2.9 million records of a staged core, and found nothing.
- Three planted races were all caught.
- A cluster whose replicas, witnesses included, had one, two and four threads ran `small-crash.toml` once. Nobody was fenced, and the checker reproduced every output. **The run failed** all the same, with 120
  late outcomes. The five that were printed waited 2.4 s, among the first orders of 18 cold JVMs on eight processors. With one thread everywhere it failed too, with 113.
  But p99 was then 136 ms, against 1,188 ms with threads, so **where processors are short the threads do harm**. We did not run `crash.toml` itself on a cluster.

**Choice.** The core keeps one thread. A gain of two fifths for nearly three times the processor time does not pay for 2,500 more lines, on machines that are short of processors
([006](006-one-machine-at-peak.md)). A quiet machine might show half as much again; twice is out of this design's reach. We took [172](172-rings-only-for-large-accounts.md) from the work instead.

**On a quiet machine.** The figures above were taken beside other work, so we repeated them on 32 idle processors of an EPYC (Zen 3), with the measured phases cut to about 12 s. Only the last timings of each were kept.
At peak, one thread took 1,042 ns for a request, and four took 721 and 699. In a crash, one took 2,705 and 2,521, and four 2,073. That is a gain of 1.45 to 1.49 at peak and of 1.2 to 1.3 in a crash, which is where it is needed,
for 2.6 to 2.8 times the processor time. The choice stands.

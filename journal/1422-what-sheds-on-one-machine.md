# 1422: What sheds on one machine, and whether the new admission executes less

## The problem

`crash.toml` still shed 1 to 15% while no thread seemed full. And beyond saturation, the new admission had executed 430,000 to 530,000 a second where the old one had kept 574,000 to 600,000, on other machines ([1280](1280-where-the-targets-time-goes.md)).
All runs here were on virtual Zen 3 machines of 32 processors that also made the load, with [venue-profile](../experiments/venue-profile), and were stopped before the check.

## Beyond saturation

The traffic was that of [the ramp](../experiments/machines/ramp.toml), with 8 s of warm-up and then 12 s at a million a second. The two builds took turns.

| Build | Thousands executed a second | Processors that the host withheld meanwhile |
|---|---|---|
| 0.5.0 (908eb3d2), with the old rule | 347, 251, 239 | 2.9, 6.4, 7.6 |
| 111e1db04, with the new | 227, 286, 287 | 8.3, 5.6, 5.4 |

**All six lie on one line against what the host withheld,** at about 23,000 less for each processor. So these runs show no loss, though they could not show one of a few percent. We changed nothing.

## The crash, second by second

These are three runs of the first 14 s of the fall, on a host that withheld at most 0.2 processors. They executed 256,000, 257,000 and 272,000 a second of the 300,000. Of the 32 processors 29 were busy, and threads waited for 18 more.

| Seconds | Thousands executed | What is full | How we know |
|---|---|---|---|
| 1 and 2 | 193 to 228 | The witnesses' deciding threads | 30,000 to 41,000 requests are in flight, and the compilers take 2 to 3 processors |
| 3 to 7 | 232 to 307 | The same | The witnesses are mostly 15,000 to 50,000 records behind |
| 8 to 14 | 171 to 315 | The deciding thread of the faster risk replica | In the seconds that execute least it is 100,000 to 170,000 behind, while the witnesses are often under 15,000 behind. Admission waits for it |

**No thread seemed full because each deciding thread runs for 70% of the time and waits for a processor for 25%.** That is what [1110](1110-what-limits-a-crash-on-one-machine.md) found under the old rule. We saw no second that shed while both kinds of deciding thread had room.

## Giving those threads the processors

We gave the five deciding threads `nice -10`, in turns with the runs above.

| | As it is | `nice -10` |
|---|---|---|
| Thousands shed | 613, 609, 389 | 303, 478, 230 |
| A deciding thread's wait for a processor | 0.16 to 0.29 | 0.06 to 0.09 |
| p99, ms | 995, 1,057, 1,024 | 1,958, 1,401, 1,860 |
| Worst wait, ms | 2,073, 1,647, 1,720 | 3,080, 2,458, 3,015 |

It sheds 37% less, and risk keeps up. But the desks and the load are then the limit, and they run or wait for nearly all of the time already. **It trades shed orders for broken promises, so it was not kept.** To repeat it, use `x/run` of [the variants](../experiments/venue-profile/README.md#variants).

## Processor time

The desks take 8.0 processors of the venue's 20, and about three quarters of that is the kernel's. A new profile of every process found one method of ours worth replacing outside the core: the archive sorted each batch by comparing, which was 16% of a snapshotter's background work.
It now uses a radix sort. In [three pairs of runs](1421-duplicate-proposals.md#what-it-gains) that work took 0.52, 0.71 and 0.58 processors before, and 0.47, 0.46 and 0.45 after. That is under 1% of the venue, and does not show in its total.

The next largest are the checksums of the feeds at 0.10 processors, the gateway's routing at 0.08 and the encoding of archive pages at 0.09. **45 µs a request stays out of reach** while each of 60,000 sessions has its own packets.

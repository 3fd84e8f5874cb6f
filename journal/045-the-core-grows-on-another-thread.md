# 045: The core's memory is made on another thread

**Problem.** At peak every replica stalled for 15 to 23 ms at the same record whenever a table took a new slab of 4 MB. The
first touch of fresh memory costs about 5 ms a megabyte on these guests, and identical replicas all grow at once.

**Options** (reasoned; only the last was built).

| | Against |
|---|---|
| Smaller slabs alone | With huge pages the kernel still fills 2 MB at the first touch |
| Touch the whole heap at the start | 4 GB for each of twenty processes, most of it never used |
| Touch a little at each record | Java zeroes an array when it makes it, and a huge page still comes whole |
| One size of slab, and a reserve that another thread refills | 8 to 12 MB more for each replica |

**Choice.** Tables, directories and indexes all lie in slabs of 128 KB, so one reserve serves them all and nobody need foresee
which will grow. The core still has no threads: it says when its reserve is low, and the replica's `SlabSupply` hands it a
delivery between records. Without one it makes its own, and no result depends on which happened. `SpareSlabsTest` shows that a
supplied state makes no slab itself. **The stall was not measured again in a cluster as part of this change.**

**A large mass cancel** is the other record that stalls every replica. Its orders are now read ahead, 64 at a time.

| Orders cancelled by one record | Before, ms | After, ms |
|---|---|---|
| 10,382 | 7.8 | 5.9 |
| 63,815 | 56 | 37 |

One run each, side by side. That is the cost of as many ordinary cancels, so it **still takes milliseconds**. Only a rule that
spreads it over several records, as delisting does, would end that; until then an account's `maxOpenOrders` is the bound.

# 028: Prices do not end a lull

**Problem.** With nothing but index prices and one order a second, replicas on the order path used 7 to 8.5% of a processor (023). The goal is 5.

**Cause.** Nearly two thirds of a witness's time went to falling asleep and waking, 3,270 times a second, and a seventh to scrubbing. A price is a
request, and every request brought back the shortest naps for 5 ms and more.

**Choice.** Only other requests do so now. Under load the naps are as they were. In a lull a price can wait up to 1 ms longer to be
certified, and an order no longer has the luck of arriving just after one.

| A million orders, one run each | Before | After |
|---|---|---|
| A witness wakes, times a second | 3,270 | 960 |
| Its thread, % of a processor | 6.8 | 3.5 |
| Its whole process, compilers included | 7.1 | 4.4 |
| A gateway's replica thread | 6.8 | 3.5 |
| Feeds' and snapshotters' threads | 2.8 | 2.8 |
| A risk replica's thread; its process | 4.6; 5.1 | 4.6; 5.6 |

The second run had no warm-up, so its compilers were busier. **Risk is still at the line:** it looks at every account's margin four times a second, and we
would not slow that. A gateway's socket thread is not idle while sessions are connected: with 10,000 of them sending heartbeats it uses 14 to 16%.

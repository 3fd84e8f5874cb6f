# 1204: Depth and trades over WebSockets

## The problem

One web server on eight processors should send depth and trades to 25,000 subscribers with a p99 under 100 ms. **That is missed, and nothing here has been shown to help.**

## The limit

Each subscriber needs one write in each round. At about 10 µs for a write under TLS, which we assume and did not measure apart, 25,000 take 31 ms of eight processors.
A change waits up to a round to be gathered and up to another to be written, so the best p99 of this design is about 70 ms, with all eight processors full.

## Where it stands

One run of `measure.py public:18000:40000` at a3b8d8b27, on a machine of 32 processors that ran nothing else, sent 531,000 messages a second to 18,000 subscribers. The p50 was 44 ms and the p99 115 ms, and the host withheld 11 s.
About three in ten of the senders' requests were rejected for lack of funds, so the books changed less than intended. Release 0.5.0 was not run beside it.

## What was tried

[A patch](../experiments/many-clients/one-buffer.patch) frames a subscriber's messages into one buffer, and counts the 20 ms from the start of a round and not from its end.
These runs of `measure.py public:10000:20000:40000` alternated. Other work shared the processors, so the server got only two or three of its eight, and only the processor time means much.

| Build | Messages a second | p99, ms | µs a message |
|---|---|---|---|
| 2499ed7a4 | 504,000 and 465,000 | 421 and 373 | 4.6 and 5.2 |
| With the patch | 467,000 and 558,000 | 680 and 294 | 5.6 and 5.4 |

We had guessed that a frame object for each message was the cost. It was not, so the patch stays an experiment.

One profile with 18,000 subscribers, on still fuller processors and with some of them closed, had 44% of the server's threads in writes and 35% in gathering news. Each thread reads, compares and encodes every topic for itself.
So the next thing to try is one edition of a topic's news for all threads, on a quiet machine. A process there could open only 20,000 files, so 25,000 were never connected.

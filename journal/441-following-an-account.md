# 441: Following an account

## Problem

A private stream must have all of an account's orders and fills, whichever session they belong to. A response went only to the desk that holds its session.
A stream made from the key's own login would show a read-only key nothing, and a stream at one server would displace the orders at another.

## Options

| Option | Result |
|---|---|
| Poll the history | It is a second behind, and minutes in a crash. Not built |
| Drop copy | It has fills, but no orders. Not built |
| Risk or market data replicas take the responses too | Each role has its own ring, so the core's thread would copy every response once more. Not built |
| A front end for queries asks the gateway replicas | Its key does not open their port, and should not. Not built |
| The gateway replicas push copies to the desks | Two links begin a subscription at different records, so a desk would have to put the copies in order again, and no other front end could resume it. Not built |
| A desk asks for the next responses, and the replica answers when there are some | Chosen |

The replica reads the ring of recent output that it keeps anyway. It remembers nothing between questions, so any replica and any front end can go on. While nobody follows, a response costs one test of an empty map.

## The number to resume from

The first idea was the record's number. But the ring holds little over a second at peak, and a quiet follower's last number is up to 2 s old. The replica could then not tell whether it had forgotten something of that account's.

The sum of the last response numbers of the account's sessions has no such doubt. The difference between the core's sum and the follower's is exactly how many are missing, and those are the newest in the ring.

## What went wrong

The desk took "accepted" to mean "has a session" in three places. A follower's first heartbeat found one in the first test. A search found the others: a request from a follower, and draining. Each would have ended the front end.

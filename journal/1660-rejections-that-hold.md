# 1660: Rejections that hold

Three kinds of request could act after they had been rejected. None of the options below was timed against another, since they differ in their answers and not in their speed.

## A position's stops ([WE2](bugs/WE2-a-rejected-trading-stop-closed-the-position.md))

| Option | Verdict |
|---|---|
| Check the stops at the web server first | The price moves between the check and the stop, so it only narrows the race |
| One new request with all three stops | An order's ID is the number of its record, so one record makes one order |
| A new request that claims stops which were sent before it | A trailing stop cannot wait unarmed, because runs of peaks go by order ID. The request would also need a deadline and a place in admission |
| A field that says which old stops to replace | `ExtendedOrder` has one byte left in its two units, and the web server can do that part safely by the IDs |
| **The last stop claims the others, as an order does** | Chosen. It needs no new message, field or state, and the trailing stop goes last |

## A rejection with no place ([UL13](bugs/UL13-an-order-that-got-venuefull-could-execute.md))

Rejections come at any rate, so some answer must be no outcome, or else the account must be shut out for as long as it floods.

| Option | Verdict |
|---|---|
| A Bloom filter of rejections | It fills, and then refuses all of the account's orders |
| Refuse the account's new tags for five minutes after a rejection has been forgotten | It would keep a trader from closing by the web or FIX, where every order has a tag |
| Let such a rejection leave its tag free | The first design. But a binary program that counts on the repeat getting the same rejection would then be wrong always, and not only in a flood |
| Remember it as before, and only stop calling it final | A web program that resends until it has a definite answer would get 503 for as long as the entry lasted |
| **The same, and a repeat is given a place once there is one** | Chosen. Nothing that was refused before now executes |

## Requests without an ID ([UL15](bugs/UL15-a-rejected-amendment-could-be-carried-out.md))

| Option | Verdict |
|---|---|
| A rejection refuses all of the key's earlier requests | A market maker's amendments overtake each other all the time, and many are rejected because the order has just filled |
| A time in each order's row | It misses leverage and stops, and costs every order memory |
| The web server puts a subject into the nonce | Servers of two releases would then give one signature two nonces |
| **The core notes a hash of the terms among the nonces** | Chosen. The queue's horizon already covers what it forgets |

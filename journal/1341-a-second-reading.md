# 1341: What a second reading found in the newest changes

The new web server, the packed history and every change to an existing test each had a second, independent reading, in which nothing was run.

| Finding | What was done |
|---|---|
| A month from a later dump could be loaded beside an earlier dump. Its rows lay beyond `progress` with no part to announce them, so a replay doubled them or stopped | The writer deletes any row beyond `progress`, announced or not. `UnfinishedBatchTest` has the state, though not the two dumps |
| A publication of all tables would have stopped the writer, which deletes from tables without a key | Those have a replica identity |
| Triggers, publications and `revoke` do not reach the months' tables | The manual and the changelog say what to do instead |
| Clients who asked for `/health` through a proxy used up the allowance of the proxy's own checks | They are charged to the client that the proxy names |
| The benchmark enrolled backstop firms in five released workloads, which eased their marks for liquidation | It does so only for the new key `backstop_firms` |
| X36's scene had gained a backstop | The old scene is back beside it, and is expected to fail |
| The search for theft let any account's trimmed orders excuse a top-up | It counts them for each pool |
| One test of a liquidation had lost its exact figures, and one of FIX tried again without a limit | They have figures and a limit |

## Left as they are

- Nothing bounds how far the slower of two risk replicas falls behind ([1261](1261-a-window-from-measured-queues.md)). Release 0.5.0 shed orders to hold it within about a second of the other.
- One account's tags can take room from other accounts' untagged orders ([1200](1200-five-minutes-whatever-the-load.md)).
- The web's `SilenceTest` no longer uses a real socket.

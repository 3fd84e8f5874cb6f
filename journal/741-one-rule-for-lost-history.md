# 741: One rule for telling clients of lost history

Each protocol had its own notice of a loss, and each could be passed by: a FIX reset cleared it, and a read of the web API used it up.

The rule is now this. After a known loss, a client that has not shown where it stands has its first attempt to trade refused, with the cause. Only that refusal or the client's own word ends the notice.

| Client | Its own word | What is refused |
|---|---|---|
| Binary | The timeline and the number in its login | A login that asks for lost responses |
| Drop copy | The number that it expects | Every Logon beyond the limit |
| A trader's FIX engine | None, since it may have reset its numbers in what was lost | Its first Logon |
| Web | None | Its first order |

For FIX we weighed three ways to end the notice.

| Option | |
|---|---|
| When the core refuses a Logon | One that its engine has abandoned would use it up unheard |
| When the Logon carries a new tag | No stock engine could log on again without a change, even after a planned move |
| **When a front end has written the refusal to an open connection** | Chosen. The front end says so in a `ClearingResume` |

An engine logs on again by itself, so its program has to act on the text. A connection that dies just as the refusal is written misses it, so the notice is [repeated in the session](bugs/BC2-a-notice-of-loss-that-never-arrives-is-used-up.md) until the engine has answered a TestRequest behind it.

A session that first speaks FIX after a loss is told too, since its first Logon may be among what was lost. A new password ends that. A session that is opened after the loss is not told, because nothing sets one that is opened again apart from a new one.

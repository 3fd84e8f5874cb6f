# 1244: A price feed in two programs

A venue needs prices from outside exchanges, and ccxt is the library that knows their names and formats. The options were weighed on paper.

| Option | Verdict |
|---|---|
| Read a few exchanges in Java | We would keep up with their formats, and a venue could use no other |
| Speak the venue's protocol from Node | A second client, with its own TLS, logins and failover |
| **A script prints prices, and a command sends them** | Chosen. The script knows nothing of the venue, and any program can replace it |

A pipe holds prices while the venue is down, and the library stamps a price when it is sent. So each line has its time, and the command drops one that is over a second old.

The script uses the middle of the bid and ask, since a last trade can be hours old. It has been run only against stand-ins for Bitstamp, Coinbase and Kraken, whose answers were written from what ccxt 4.5 reads.

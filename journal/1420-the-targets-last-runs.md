# 1420: Where the target's time goes on the last design

## The questions, each written before its runs

1. No hour under load with faults has kept the 2 s, because each shared its machine with builds, and none has run on our own Raft. Does `soak.toml` pass on one machine that does nothing else? Can its nodes run under the systemd units?
2. Does `target.toml` meet its marks on 163 processors, and is the last design any quicker than 0.5.0 in three turns on the same machines? Do three risk replicas now propose less? It does not fit on one machine.
3. With TLS and the history, who is late when market data is: a front end, or the load that reads it? How far does the history fall behind?
4. Where does the ramp saturate, and how soon is a replica live that is 150 million records behind? These get a second, smaller venue, so that they need not wait for the first.

# 1420: Where the target's time goes on the last design

## The questions, each written before its runs

1. No hour under load with faults has kept the 2 s, because each shared its machine with builds, and none has run on our own Raft. Does `soak.toml` pass on one machine that does nothing else? Can its nodes run under the systemd units?

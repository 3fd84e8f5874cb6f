# 1880: The target, once the loop of stale proposals is ended

## The questions, each written before its runs

`target.toml` has 120,000 sessions and a million accounts, and does not fit on one machine.

1. Admission now waits for the slowest witness ([1680](1680-admission-waits-for-the-spare-witness.md)). What does that cost the target, and does the loss of a zone now take under 2 s? If not, which step is late? Do five witnesses carry more than three?

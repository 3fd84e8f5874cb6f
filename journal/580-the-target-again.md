# 580: The target on separate machines, again

## The questions, each written before its runs

1. An order takes 20 ms on separate machines whose bare echo takes 1.1, and 2.3 ms on one machine ([480](480-the-target-on-separate-machines.md)). Which stages take that time, at a light load and in a crash?
   One machine has no such links, so it cannot say. Six front ends and seven machines for the load are enough for the mix of `twice-the-peak.toml`.

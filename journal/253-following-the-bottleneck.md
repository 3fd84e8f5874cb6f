# 253: Following the bottleneck

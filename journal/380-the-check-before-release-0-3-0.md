# 380: The check before release 0.3.0

## The problem

[The last check](300-the-check-of-release-0-3-0.md) left a list of things that nobody had tried from outside, and one benchmark whose violations nobody had read.
Meanwhile the core's storage, the replica, the front ends and consensus were being rebuilt for speed.

## The 5,762 violations

`roles/history/measure` prints only the benchmark's last line and deletes its log, so that run cannot be examined. The same scene was made again: 8,000 sessions at 120,000 requests a second
on six processors. It shed 55%, and had 62,368 violations. Every one was a late outcome, and the worst took 11.7 s. No request was unanswered, no answer was wrong, and `reconcile` found no difference.

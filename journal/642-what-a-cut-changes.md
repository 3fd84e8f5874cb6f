# 642: What cutting a release changes in the build

## The release that the build rolls from

`ReleaseUpgradeTest` took the newest release in the changelog. Once 0.4.0 was named there, the build would have stopped rolling from 0.3.0, which is the only real upgrade. It would also have built a third old release, and the scratch release three times.

| Option | |
|---|---|
| Roll from every release | Each adds a build and two clusters to the longest module |
| Name 0.3.0 in the test | The first change of version 5 would break it |
| **Take the newest release with an older cluster version** | Chosen, as `.ci/old-release last-version`. It moves on by itself |

Until version 5 exists, no build therefore runs the checkout beside 0.4.0. Its formats, sample and history are still checked, and `testing/upgrade/run 0.4.0` does the rest by hand.

## Documents after the candidate

`deploy/cut release` demanded that the candidate be the last commit. But checking it yields figures, and making it again to add those records a new sample that nothing has checked. It now allows later commits that change only documents.

We made both steps in a scratch clone. A fresh clone of the result passed the tests of releases and of the manual, and rolled from 0.3.0. A first try ran out of the time that we had given it, on six processors with three other jobs.

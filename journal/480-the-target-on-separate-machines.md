# 480: The target on separate machines

## The question, written before the runs

On 32 processors that also make the load, a crash of 600,000 a second cannot fit, whatever the core does ([360](360-the-whole-venue.md#the-roofline)). Every deciding thread there also waits for a processor and shares its cache.
So one machine cannot say what the design carries. With a machine for each node, at what rate of crash traffic does the venue saturate, which thread gives way first, and which are next? Does it keep that rate when the leader's zone is cut off?

The first runs showed that the risk replicas give way before the witnesses. A second question followed, again before its runs: do the changes of [481](481-a-cheaper-risk-replica.md) end that? On one machine both kinds wait for processors, which hides a difference of a tenth.

The first run of `target.toml` had overloaded the links of its load's machines. The third question was therefore what it does with enough of them, and whether a true power cut of every sequencer at peak loses anything, which one machine cannot make.

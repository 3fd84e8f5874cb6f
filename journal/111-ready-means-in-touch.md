# 111: A replica that hears nothing is not ready

**Problem.** In the audit's logs a witness was cut off for 3.6 s and raised no alarm. A replica raised one only when something
that it had applied stayed uncertified, and one that receives nothing applies nothing. It went on saying `ready`, and
`ready-to-stop` counts ready witnesses: a roll would have stopped a second one, and with it all output.
`AgreementTest.aWitnessThatIsCutOffDoesNotCountAsReady` waited 10 s in vain.

**Options** (reasoned). The operator's command could compare the witnesses' numbers, but it reads them at different moments, and
`/ready` would still be wrong for everybody else. Instead we use the ticks: they move even an idle sequence ten times a second,
so a replica for which nothing has been certified for 2 s is out of touch, and says so. A snapshotter that has stopped at a
marker is excused.

**What it costs.** While the sequencers have no majority, every replica now says that it is not ready, which is true.

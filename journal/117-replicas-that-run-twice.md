# 117: Gateways and witnesses that run twice, in the simulation

**Problem.** No test showed a real replica standing down for its twin (093), and none ran a witness twice.

`TwinReplicaTest` starts a second process under a node's ID, with its own disk and ports, in the simulated venue while clients trade. Each case runs 31 seeds.

| Case | Planted fault | Seeds that then fail |
|---|---|---|
| The earlier gateway stops listening and announcing, the later never stands down, and the earlier returns when the later dies | The role is not closed | 31 |
| With the two other witnesses dead, a witness and its twin certify nothing. The twin and one other do | The twin's word is a further vote | 31 |
| Twins that misread the same order alike are both fenced, and nobody else is | The same | 25 |

They found no fault in the venue.

**Our own mistake.** The first version also wanted the later gateway to be listening at every instant, and failed in three seeds. In each, a burst had
overflowed the miniature output ring, and *every* gateway had reopened its role within 40 ms; in one, that also happened before there was a twin. It now asserts that the
later start is never superseded at any instant, that only one start ever stands down, and that the later is ready at the end.

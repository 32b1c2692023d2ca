# Two failed audits and three suspicions about moves, staged

Status: not reproduced.

A model read these in the journal as possible losses. They were staged on real processes, with two or three shards on one machine. Nothing was run again [at full scale](../full-scale.md).

| Suspicion | How | Result |
| --- | --- | --- |
| An audit failed, and a script that wiped the cluster was blamed. | The cluster was founded anew during a benchmark, twice. | Both audits failed, and one without the wipe was clean. That shows that the explanation suffices. The old data is gone, so nothing can show more. |
| An audit missed wallets during moves, and the workers' maps were blamed. | Two workers started 2 s apart, with 20,000 riders, during 167 moves in three runs. | All audits were clean. |
| A token is forgotten during a move, and runs again. | Tokens were kept for 2 s, and resent at random while their slot moved 76 times. | Each of 13,728 ran once. About 25,000 resends got `EXPIRED`, and none too soon. |
| Wrong clocks spoil a move. | The same, and over 900 quicker moves, with one shard two hours behind, or ten minutes or two hours ahead. Keys had lifetimes of 1.5 s. | No lifetime ended early, and none was seen over 26 ms late. New tokens got `EXPIRED` at a shard that was founded too far ahead, as the manual says. |
| An heir learns of its share of `SCAN` apart from the map. | Six clients fetched the map and scanned every master, during three removals. | 1,012 scans found each key once, and 21 ended in an error. |

The first staging of the tokens proved nothing. With a move every 0.4 s, no token was ever forgotten.

# The target's size: 180 servers, and 2 TB

These questions were written down before any machine was borrowed. One machine cannot answer them: 180 nodes saturate its cores at half the rate, and its disk holds a hundredth of three copies of 2 TB.

1. What doubled the tail on 180 servers? Neither [the model nor 30 servers](noisy-fleet.md) show it, so no smaller cluster will do. Neither predicts the goal of 35 ms.
2. Does a cluster grow under load from 60 shards until it holds 2 TB, and does it then serve the main job with cold reads and a wiped replica? A disk takes 18 GB, so that needs 110 × 3 servers.
3. What is the released code's number on 180 servers, with faults, and beside 0.1.0 on the same machines?
4. Added after the first cluster: which of the new rules for pacing and transfers pay where packets are dear, and does TCP's congestion control matter? The model has neither tunnels nor TCP.

# TLS on threads that have no runtime

Status: current.

## The problem

A node's two busy threads, the door and the event loop, read and write their sockets themselves, once a turn. TLS had
to go under both without adding a turn or a thread, and cost nothing when it is off.

## What was built

Handshakes run on the thread that accepts and dials, with `tokio-rustls`, so neither busy thread ever does public-key
work. The finished session is then taken out of the runtime and handed over with its socket. A socket has an optional
cipher: a turn's batch is sealed as one record and still leaves in one write, and what is read is opened within the
same read buffer.

Two alternatives were not built. A TLS proxy beside each node adds two socket crossings to every message, which are
what a booking mostly pays for already, and could not tell the node which peer is calling. Kernel TLS needs a module
that we cannot count on, and could save only a part of the 5% below.

## What it costs

Server CPU for each booking, in µs, from `scripts/measure` with and without `--locked`: 4 × 3, 1 ms delay, 10 s. The
machine was shared and badly overloaded (load 45 to 80 on 32 cores), so few of these runs held the 50 ms, and the
highest rate with TLS was not measured.

Runs made in turn were useless. One unlocked build gave 165, 264 and 281 at 10,000 a second, because a starved node
batches more and so spends less. So each pair below ran **at the same time**, on two clusters side by side.

| Compared | Rate | Pairs, without / with | Difference |
| --- | --- | --- | --- |
| Before (34f944e) and after (2e6c39d) the server learnt TLS, both unlocked | 5,000 | 575/577, 515/518, 406/405, 381/382 | −0.2 to 0.6% |
| Unlocked and locked (57c1d63) | 5,000 | 484/506, 411/436, 522/553, 568/592 | 4 to 6% |
| The same (0c1b5b5), on a still busier machine | 5,000 | 285/293, 279/272, 248/256 | −3 to 3% |
| The same, beyond what the machine could serve | 20,000 | 121/127, 128/132, 145/151 | 3 to 5% |
| The same, with a leader killed, and with one paused | 3,000 | 646/686, 479/512 | 6 to 7% |

In a profile of locked nodes at 10,000 a second, `ring`, `rustls` and our cipher had 3.7% of the samples.

When a leader was killed, commits came again after 21 ms unlocked and 32 ms locked (one pair). That is about what
handshakes with the new leader would add, at 1 ms a hop.

## A wrong guess: that handshakes are cheap by default

A flood of 3,000 connections cost the node 2.1 ms each. The profile was nearly all P-384, which turned out to be the
default of both `rcgen`, for keys, and `rustls`, for the key exchange.

| Signature | Key exchange | The node's CPU for a connection, all included |
| --- | --- | --- |
| P-384 | P-384 | 2.1 ms |
| P-256 | P-384 | 1.5 to 1.8 ms |
| P-256 | X25519 | 0.38 ms |

It matters most in a failover, when every other leader and every client dials the same node at once.

`rustls` has deprecated its `ring` provider for lacking a post-quantum key exchange. We keep it because it is a small
build that needs only a C compiler. It is chosen in one function, `tls::provider`.

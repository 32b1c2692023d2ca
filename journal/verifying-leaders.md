# Verifying a leader before a write

Status: current.

## The problem

Kill two replicas of a shard, wait 30 s, and `SET`: the first write through each node got no reply, even through the survivor. A node
doubts a leader only after it has sent something and heard nothing. By then the write has left, and a write that may have reached a
leader cannot be refused. The survivor did answer "I do not lead", but that says nothing about other copies of the message.

## Options

1. **The receiver hands the part back**, and the delegate counts it as never sent. This costs nothing, but is right only if no message is
   ever delivered twice, which the protocol does not assume. It also does nothing when the old leader is paused. Dropped on paper.
2. **A leader that loses its majority tells everybody.** The message can be lost, and a dead leader tells nobody. Dropped on paper.
3. **The delegate sends a write only to a leader that it has heard lately**, and otherwise asks the shard first.

We took the third, with 2 s for "lately". A leader steps down 1 s after it has lost its majority, so from 3 s on every write is refused.
A replica hears its own shard's heartbeats, so it never has to ask that. Reads are not held, since they can always be refused.

## The price

The first write to another shard after 2 s of silence takes 5δ instead of 3δ (`sim/tests/sim/refusing.rs` counts both). Under steady
traffic nothing changes. A shorter time would narrow the window in which a write can hang, and make a client that sends one request
a second pay every time.

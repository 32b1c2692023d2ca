# `skein status --connect` gives up on an overloaded node

Status: fixed.

## How it showed

In [the check of the promises](../promise-check-earlier.md), on a busy machine. Clients flooded one node and kept reconnecting. Of 273 runs of `skein status --connect` at that node, six ended with "no answer … check that the node runs, or try another".
`INFO` on a new connection always got its answer, within 2.1 s, and `skein status --dir` always worked.

## Cause

The command asked the client port for the HTTP address, and waited for about half a second. An overloaded node can keep a new connection waiting for longer, and [now does so on purpose](reconnecting-clients-never-get-an-answer.md).
Before that change five runs of 121 failed.

## Fix

Every command waits 10 s for the node that `--connect` names. `stuck`, `hot`, `unsafe-recover` and `confirm-not-restored` used to wait 3 s. After 0.6 s a line on standard error says that the node may be overloaded or hung.
The time that this node took no longer leaves the others less than the 0.6 s that they have with `--dir`, or `status` would have shown them all as down.

`status` must still end within a second if that node has hung. So after 150 ms it also tries the port two above, which is the HTTP port by default and is not held back. If that is silent too, it gives up.

A flood could still use up the 10 s. So after 150 ms every command also asks that port for the config, and takes it if it lists a node with just those two ports. The client port is then not needed at all.
Other new connections still wait during an overload. That is how the node [gets out of it](reconnecting-clients-never-get-an-answer.md): accepting all, even only to refuse them, took its whole processor.

`skein replace` asked client ports for the running config too, and skipped its check for an outdated folder if none answered. It now asks the HTTP ports.

## Test

In `crates/cli/tests/cluster`: `commands_wait_for_a_named_node_that_is_slow_and_say_so` and `an_outdated_folder_is_noticed_although_no_client_port_answers`. Both fail without the fix. `status_waits_for_a_named_node_that_holds_back_only_clients` and `status_does_not_wait_for_a_named_node_that_has_hung` hold the two sides of `status`. `status_needs_no_answer_from_the_client_port_of_the_named_node` has the flood.

## Cost

If the named node hangs, the other commands fail after 10 s. So does `status`, if that node's ports are not laid out as by default. Other nodes that hang are still shown within a second, provided that the named one answers within 0.4 s.

## Attempts that failed

None.

## Review

Both tests fail without the fix. With the named node paused, the warning came first and the error after 10.2 s. So `status` is done within a second "whatever is down" only with `--dir`, or if the named node answers or is dead.
A hung node and an overloaded one look the same at the client port, and the command knows no other. Nothing else was found. The try at the HTTP port was added for that.

A second review tried that on real nodes, locked and not. `status` gave up on a paused node after 0.76 s and on a dead one at once, and a cut-off node answered at once.
It never took a node that 1,200 reconnecting clients flooded for hung. One such run of nine still used up the 10 s.
A slow node is taken for hung if a firewall drops the port two above, as it may in front of a load balancer.
Each of the two tests fails if the try's result is fixed at the other value. Both passed 24 runs of 24 on a busy machine; the first would fail if the machine stalled for 0.6 s during the try.

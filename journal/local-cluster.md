# Running a cluster on one machine

Status: current.

## The problem

`skein up`, `fault`, `status`, the demo, the check and the tests all need the same things: start up to 999
processes, find them again from another command, break them, and never leave one behind. Several of these
commands may run at once, and any of them may be killed.

## No supervisor

A supervisor with a control socket would know its children for certain. But it is one more process that can
die or hang, and then nobody knows them. Instead everything lies in the cluster's folder, and each command
works on that directly, under a lock for each node. Only this design was built.

That leaves the question of whether a pid still means our node.

| Way | Trouble |
| --- | --- |
| `kill(pid, 0)` | True for a zombie, and for a stranger that got the number after a reboot. |
| Compare the start time in `/proc` | Linux only, and still true for a zombie. |
| **Lock the pid file, and give it to the node as its standard input** | None found. The kernel drops the lock when the process ends, however it ends. |

The lock also survives the `exec` with which a node restarts itself after finding its disk damaged, and the
node needs no code for it.

## Leaving nothing behind

Release builds abort on a panic, so destructors are not enough, and nothing runs on SIGKILL. Linux's
parent-death signal follows the *thread* that started the child, and would miss a node that `skein fault`
restarted from elsewhere. So a guard starts one small watcher that reads a pipe, and stops the cluster when the
pipe closes. An orderly end closes the same pipe, so the rare path is the one that every test runs.

## Ports for tests

Ports from the kernel (`:0`) lie in the range of outgoing connections, so one may be taken while its node is
down. Probing for free ports is no better: another test's ports look free while its nodes are killed. Blocks
below that range are claimed by listening on one extra port each.

## Measured

333 × 3 on one 32-core machine, which others were loading heavily (load average 37). One run.

| What | Time |
| --- | --- |
| `up --detach`, from nothing until every replica takes part | 8.9 s |
| `status`, all well | 0.12 to 0.17 s |
| `status`, 30 nodes paused | 0.62 s; 0.76 s with `--connect` |
| `down`, 30 nodes paused | 0.22 s |

The largest idle node took 22 MB, and all folders together 282 MB. With a node paused, `status` takes as long
as its patience, 0.6 s, whatever the size of the cluster.

## What went wrong

`status` replaced every silent node's problem with "not running" if it had no process. That hid the more
useful fact that a node of another cluster had taken its port. The test that turns such a node away found it.

# A live client's writes were refused for the length of its queue

Status: fixed while the client goes on sending. Found by a model testing job queues. 0.2.0 does not have it.

## How it showed

One BullMQ worker with `concurrency: 300` had over 2 s of scripts waiting on its one connection. About 1,100 were refused, and hundreds of jobs that had succeeded were recorded as failed.

## Cause

[Only a bulk load's stamps were renewed](late-write-lands-by-default.md), although this client sent new commands all the time.

## Fix

A close follows all input. So while replies flow, waiting commands share the stamp of their connection's newest input. That is as sound as the stamp of that input itself, also behind a proxy:
one that has lost its client has nothing new to send, and what the node has held back gets no new stamp.

The last commands of a burst are still refused if they wait for 2 s in which nothing is sent. No fix is possible for those: a socket that has been read to its end without a close is also
[what a proxy shows that has lost its client](../stamps.md#what-cannot-be-told-apart).

## Test

`a_write_waits_for_as_long_as_its_client_goes_on_sending` in the simulator, with the mutant `LaterInputProvesNothing`. The worker then completed 2,000 jobs without a refusal. With `concurrency: 1000`, 32 still failed, so the manual has such workers take the name of a bulk load.

## Cost

If the network holds back a client's close together with some input, earlier writes that still wait can land as late as that input could.

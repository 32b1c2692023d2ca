# `CLIENT KILL` and `CLIENT UNBLOCK` hit a bystander on another node

Status: fixed. Found by a model testing clients behind HAProxy.

## How it showed

A worker noted its `CLIENT ID` and blocked. A second connection to the same address unblocked and killed that id, and reached another node. Both commands answered 1, a stranger lost its connection, and the worker took the next job.

## Cause

Every process numbered its connections from 1.

## Fix

Each process counts from a random number below 2⁵². Ids still rise within a process, and stay exact in JavaScript and Lua. With 10,000 connections on a node, a foreign id names one of them about once in 10¹¹ times.
Building the id from the node's place would also have needed a count of starts, which a wiped disk forgets.

On another node the commands now answer 0. They do not reach the worker, since `CLIENT` covers one node.

## Test

`tools::a_clients_id_names_nobody_on_another_node_or_after_a_restart`.

## Cost

Ids have up to 16 digits, and no longer fit in 32 bits. Redis documents them as 64-bit.

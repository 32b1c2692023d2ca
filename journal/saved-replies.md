# Saved replies, and declines with names

Status: current.

## The problem

A model wrote a booking service on 0.3.0, and could not always learn what it had sold. After a deploy had changed one space in its script, a resend got `ERR`, and `OUTCOME` said `COMMITTED` without the seat.
`DECLINED 1 … call 4` named no reason, and shifted with any loop. So the service stored each order's result itself.

## `OUTCOME … WITHREPLY`

A token saves outputs by their positions. Only the resent commands said how those become a reply.

| Option | Why, or why not |
| --- | --- |
| Reply with the bare outputs | `SET` has none and `MGET` several, so it would not be what `EXEC` had said. |
| Save the encoded reply | Shards would have to know RESP, and it would suit only one of its two versions. |
| Save the commands | They can be megabytes. |
| Put the block's shapes in one more output | No new format, but a decline has no outputs, and every plain booking would leave the path for verdicts without any. |
| Save nothing for a block of only `REQUIRE`, `SET` and `ADD` | The plain booking would cost exactly what it did, but nothing would say how many `OK`s it had got. |
| **The token carries a layout, and saves it beside the answer** | Chosen. |

A layout has one entry for each run of like commands. That is 4 bytes for a plain booking, and 5 more in its log entry and 6 in its token's record. A resend ignores the layout, so tokens of levels 3 and 4 answer each other's resends.

## `REQUIRE … ELSE name`

In a block the name is part of the command's shape, so no shard sees it, and it needs no level.

A script is different: the run that counts may be a leader's, or one that an earlier attempt has made on another node. So its name must come back in the verdict.

| Option | Why, or why not |
| --- | --- |
| The node looks the call up in its own last run | Wrong after a leader's run, and for a resend. |
| A new condition that wraps another | Locks, escrow and the quick replay all match on conditions, and each would have to unwrap it. |
| **A step of its own after the requirement, which does nothing unless that is the rejection** | Chosen. Such a decline ranks as any other, so its name does not depend on where keys live. |

## The examples

`examples/railway` put the script's `TIME` in each ticket, and the ticket in the rider's list. So every run of a sale wrote something else on the rider's shard, and no decider could help. A ticket now has its order's id and `SENT`.

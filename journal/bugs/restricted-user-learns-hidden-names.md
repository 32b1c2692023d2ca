# A restricted user could learn the names of hidden keys

Status: fixed, wholly from level 5 on. Found by a model testing users' rights. A search for the same mistake found the other ways.

## How it showed

A script filled its transaction with its own keys, and then called `KEYS`. It got "transaction is too large" exactly if a hidden key matched. So it spelled out a session's secret name, a character at a time.

## Cause and fix

Names were filtered last, when the reply was written. All that came before had seen them.

| What told | Fix |
| --- | --- |
| A script's `KEYS` counted hidden names toward its limits. | The search leaves them out. |
| A write to a hidden key that matched made that script start again, or be refused. | At level 5 the script's part tells leaders its user's list, and they pass over such keys. |
| A `SCAN` cursor was 53 bits of hashes of the next key's name, hidden or not. The number of pages counted those keys. | The node joins shards' pages until it has enough readable keys, and ends the page behind the last of them. |
| `RANDOMKEY` preferred keys with many hidden ones around them. | It draws from the same pages. |
| `PUBSUB CHANNELS` named hidden keys whose `__keyspace@` channels had subscribers. `NUMSUB` and `PUBLISH` confirmed a guess. | Such a channel counts as its key. A pattern that could match a hidden one is denied. |
| `INFO keyspace` counted all keys. | It shows only the databases that the user may read wholly. |

`DBSIZE` and `SLOWLOG` were right already.

## What was not chosen

- **An encrypted cursor** needs a secret that all nodes share, and the number of pages would still tell.
- **Filtering the reply of `PUBSUB CHANNELS`** would leave the same leak through its limit.
- **Watching the user's own patterns in place of the script's** needs no level. But `KEYS *:lock` would then count all of the user's keys.

## Test

`hidden_keys.rs` in `skein-commands` compares a user's replies with and without other users' keys. The simulator's `a_write_to_a_hidden_key_spoils_no_list` covers the leaders, and catches the mutant `HiddenKeySpoilsList`.

## Cost

One page of a restricted `SCAN`, or a `RANDOMKEY`, may pass over all hidden keys, as that user's `DBSIZE` does. Below level 5, a restricted script's `KEYS` can be refused while a hidden key that matches is written without pause.

How long a request takes still depends on others' data, as on their load. [Other limits remain](../limits-of-security.md).

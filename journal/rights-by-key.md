# Rights by key, channel and database

Status: current.

This continues [Who gets in](who-gets-in.md).

## The problem

A model added a second `read-write` user to a booking cluster. That user could read and delete any wallet, flush the scripts, and abort another's order with `OUTCOME` before it was sent. The feed needed a role that reads all data.

## Where it is checked

| Option | Why, or why not |
| --- | --- |
| The keys that a command's row names, as in Redis | It misses `EXEC IFEQ`, `SORT … BY`, `COPY … DB` and flushes, and each would need its own check. |
| At the shards | Every part would carry its user, also in the log, and the main job would pay. |
| The finished transaction, before it is split | A script's steps are finished only after it has seen the data, and a `pcall` must get its error. A leader also makes new steps. |
| **Each step, where it leaves the code of its command** | Chosen. There are three such places: the interpreter, a script's call and a procedure's access. All call [one function](../crates/commands/src/restriction.rs). |

The row's keys are checked first all the same. A blocked pop has no step for its key until it takes, and `RENAME` of a missing key would otherwise not be denied. It also makes `NOPERM` come in place of `QUEUED`, as in Redis.

A script carries its user's list, in the field that had its role. So a leader's new run, a revised part, a loan and a batch needed no code: they all run the same calls. A user without a list is encoded as before, and pays two tests of a null pointer for each command.

## Tokens

| Option | Why, or why not |
| --- | --- |
| A space of tokens for each user | Any name would work. But a resend after a change of user, or of its restrictions, would run again. |
| **A token counts as a written key** | Chosen. Clients must begin their tokens with their prefix, and the Rust client has `with_token_prefix`. |

## The upgrade

Release 0.3.0 rejects an unknown field in `users.toml`. That sounds safe, but a node that rejects the file **keeps its former users**. So a user who had just been restricted would keep all rights there, and the node could not restart.

| Option | Why, or why not |
| --- | --- |
| A second file | The systemd unit, the Kubernetes secret and a spare's hand-over all name their files. Two files also cannot change at once. |
| `skein user` refuses until level 4 | It works on a folder, and may not reach the cluster. |
| **The user's lines begin with `#>`** | Chosen. An old node sees comments, so the user is gone there and its connections close. A legend says that the lines are in force. |

A new node lets such a user in only at level 4, because an old leader cannot decode its scripts. One gate at the login is simpler than a way to run scripts without leaders.

## Feeds and exports

Nodes filter the frames and rows that they send, since a tool cannot be trusted to. A change that is left empty stays, because readers match the parts of a transaction. So a restricted reader learns when others write, and to which shards.

An export is a backup in a temporary folder, so `skein backup` by a restricted user would have made a backup that lacks keys and looks whole. A request must therefore say that it accepts a part. Feeds and exports do, and backups and all older tools do not.

A reader takes an answer of 1 MiB as the sign that more is waiting. A filtered one is padded to that size, or a restricted feed would fall behind a busy neighbour.

## Each user's load

Each connection has its own counters, which only its thread writes, and the node sums them when asked. Shared counters would have moved a cache line between frontends for every command. An unlocked node has none.

## Smaller choices

- **A list that is not given stays as it was,** so no change of a password or a role lifts a restriction.
- **A restricted admin keeps only `FLUSHDB`,** of a database whose keys are all its own. Caches call that.
- **Scans and `DBSIZE` leave out other users' keys,** where Redis shows them. They still walk over all. Their cursors [told of those keys](bugs/restricted-user-learns-hidden-names.md) at first.

## Checks

1,500 random commands get the same verdict as from Redis's `ACL DRYRUN`, whether asked about, run alone or called by a script. At level 4, a seventh of the seeds' scripts may not write one of their keys, and the reference model denies that by itself. There are 12 mutants.

## Not done

- There are no quotas, and admission does not queue by user.
- A user's script time leaves out the runs at leaders.
- The cost for a restricted user was not measured.

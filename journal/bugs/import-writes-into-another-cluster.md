# `skein import --dir A` wrote into cluster B, which ran at A's ports

Status: fixed. Found by a model testing imports. 0.2.0 has it too.

## How it showed

After `up --dir a`, `down --dir a` and `up --dir b`, `import --dir a --replace` overwrote a key of b. `feed --dir a` followed b.

## Cause

These commands passed on only the addresses in the config, and not its id. So did `bench`, `hot` and `stuck`. The others begin with the status, which compares ids.

## Fix

`import` and `bench` get their map from `RemoteCluster::fetch_map`. It asks the HTTP ports, which name the cluster in every release, and fails if any is another's. Its client is bound to the id, so it does not follow a cluster that is started in that place later.
`feed` and `backup` accept only a seed with the id, `hot` and `stuck` count a stranger as silent, and no tool takes a config from one.

## Test

`tools_leave_alone_another_cluster_that_has_their_folders_addresses` in the cluster tests.

## Cost

One more request to each node at a command's start, which takes 0.6 s if one hangs. A cluster of 0.2.0 that takes the addresses in the midst of an import, or whose HTTP ports do not answer, is still not noticed.

# In a rolling restart, a node took clients before it could serve them

Status: fixed.

## How it showed

A model review connected to each node of 2 × 3 every 5 ms, under 5,000 bookings a second on a busy machine. In 11 of 12 restarts a request waited 236 to 546 ms. Without restarts none waited 100 ms.

## Cause

A node listened from its start. Loading took about 250 ms there, and catching up 12 to 165 ms. A node that is catching up refuses requests after 0.7 s, or after 150 ms if clients have been timing out.

## Fix

`skein restart` leaves an empty file, `restarting`, in the data folder. A node that finds it binds its client ports, and listens only once it has caught up, or 10 s after loading. A client that cannot connect turns to another node at once.
In 12 more restarts, of a debug build at 2,000 bookings a second, three requests waited over 100 ms, and none over 165.

Other starts are as before. After a crash the node may have to tell an operator's `--connect` why it waits.

## Test

`crates/cli/tests/cluster/rolling/restarts.rs`: `a_restarted_node_takes_no_client_until_it_has_loaded_and_caught_up`.

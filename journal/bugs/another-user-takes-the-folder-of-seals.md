# Another local user could leave a node without a seal

Status: fixed. Found by a model reading the code.

## How it showed

Any user can make `/dev/shm/skein-UID` first. The node refused that folder, and ran without a seal. A user who could write to a folder above `--seals` could also exchange that for another.

## Cause

The name is predictable, in a folder that all users share. And only the last folder of the path was checked.

## Fix

If the usual name is taken, the folder gets a random suffix. A later process finds it by its owner and mode, and keeps to it even once the usual name is free.

Every folder and link above the seals must belong to the user or to root, and a folder that everybody can write to must be sticky.

## Tests

`a_user_who_takes_the_usual_name_first_costs_no_seal` and `a_folder_that_others_can_exchange_is_refused` in `crates/seal/src/file.rs`.

## Cost

A node whose `--seals` lies under such a folder does not start, and names the folder.

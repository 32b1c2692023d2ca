# The systemd unit could not start a node

Status: fixed. Found by a model that read systemd's source. systemd itself has still not been run.

## How it showed

On the folders that systemd makes, the unit's command ended with "cannot keep a seal". `Restart=always` would have repeated that for ever.

## Cause

With `DynamicUser=yes` and `RuntimeDirectoryPreserve=yes`, `/run/skein/NODE` is a link to `/run/private/skein/NODE`. The folder for seals must not be a link. Every test that ran the unit's command replaced that path with `off`.

## Fix

The seals go in a folder within. The folders above it may be links, if no other user can exchange them. Letting the node follow a last link would have worked too, but that guard is needed in `/dev/shm`, where anybody can make one.

## Test

`packaging::each_unit_starts_a_sealed_node_on_the_folders_that_systemd_makes` in the cluster tests, for the locked unit and the other. It replaces a test of the unit's text, which had demanded the faulty path.

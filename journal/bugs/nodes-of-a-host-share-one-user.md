# All nodes of a host ran as one user

Status: fixed.

## How it showed

`systemd-analyze` showed the user `skein` for every instance of the unit. So the nodes of a host could signal each other, although each was to have a user of its own.

## Cause

systemd names a dynamic user after the template, and not after the instance.

## Fix

The unit has `User=skein-%i`, and keeps `DynamicUser=yes`. systemd allows a user's name 31 characters, so a node's id may now have 25. `skein replace` shortens
the stem of a successor's id to fit.

## Test

`the_unit_of_a_deployment_names_a_user_for_each_node`, in the cluster tests' `access.rs`. Without the fix, the unit names no user. The unit was checked with
`systemd-analyze`; no service was started.

## Cost

Ids of 26 to 64 characters are refused. Those that Skein makes have 15 at most.

## Attempts that failed

None.

## Review

A further reading of the change found no way around it, and the first case held again.

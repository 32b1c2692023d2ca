# A second gap ended a following backup

Status: fixed. Suspected by a model testing copies on disks that filled fast.

## How it showed

After a gap, `backup --follow` began a new base. If changes were lost during that too, it exited.

## Cause

That base was tried again only if the cluster was closed for a restore.

## Fix

It is tried again for every reason that calls for a new base, and says so.

## Test

`backup::following::a_second_gap_during_its_new_base_does_not_end_it`.

## Cost

While changes outrun the nodes' room it keeps copying. The age of the last backup shows that. The command's first base still fails with an error.

# Every account on the machine could read a locked node's data

Status: fixed.

## How it showed

Outside the systemd unit, the data folder had mode 755 and its files 644. Any account could read values from the log.

## Cause

Folders and files were made with the default mode.

## Fix

A node sets its umask to 077, and at each start takes the rights of the group and of others from its data folder, once it knows that folder to be its own.
If that fails, as on a mount point that root owns, it warns and goes on; what it writes there is still private. It does the same in a folder with the
sticky bit, because a node that root starts in `/tmp` must not close that to everybody.

## Test

`no_other_account_can_read_a_data_folder`, in the cluster tests' `access.rs`. Without the fix, the folder and its files are open to all.

## Cost

A backup must run as the node's account, or as root.

## Attempts that failed

None.

## Review

A further reading of the change found no way around it, and the first case held again.

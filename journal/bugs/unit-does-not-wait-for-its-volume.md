# The systemd unit did not wait for its volume

Status: fixed.

## How it showed

`systemd-analyze verify` showed no dependency on a mount at `/var/lib/private/skein/NODE`. A volume with `nofail` or `_netdev` that was slow at boot left the node on the empty folder beneath, which counts as a lost disk.

## Cause

`StateDirectory=` implies a wait for `/var/lib/skein/NODE`. Under `DynamicUser=` that is only a link.

## Fix

`RequiresMountsFor=` names the real path, and the folders of the config and the program. A volume that systemd does not know of, because a script mounts it, still cannot be waited for.
No fix is possible for that: to the node, the empty folder beneath is the same as a new disk, which it must fill. No commit is lost by it, and the node warns once its folder has been mounted over.

## Test

`the_unit_of_a_deployment_waits_for_the_volume_of_its_node`, in `crates/cli/tests/cluster/access.rs`. `systemd-analyze verify` now shows `Requires` and `After` on the mount. No machine was booted.

## Cost

A node whose volume fails to mount stays down, and one whose volume systemd unmounts is stopped.

## Attempts that failed

None.

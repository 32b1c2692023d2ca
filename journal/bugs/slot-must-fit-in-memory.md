# Restores and exports needed memory for a whole slot

Status: fixed. The model that built backups had listed it.

## How it showed

`verify-backup` took 671 MiB for 400 MiB pushed to one list since the base, and 1,095 MiB for 800. A slot can hold all of a shard's data.

## Cause

A replay summed each slot's changes in memory. An export kept each slot's collections there, and then all elements of each. An import kept all groups of a stream, and rejected more than 1 GiB of them.

## Fix

Those maps move to a temporary `redb` file above 16 MiB. Elements, consumers and pending entries are written and read as they come. An import finds repeated ones on disk, as it does members. The two checks above now take 488 and 505 MiB. Most of that is freed memory which the allocator keeps: without that, the first takes 159.

## Test

`backup::memory::neither_a_slots_changes_nor_a_collection_need_fit_in_memory` and `groups_are_passed_on_as_they_come_…`. In the replay's model, a map moves to its file at four entries.

## Cost

Those checks took 7.0 and 11.2 s in a debug build, against 3.3 and 6.0 s in the earlier release build, on an overloaded machine. A large slot needs its room in `$TMPDIR` once more. An import that scans a server still keeps the names of one group's consumers in memory.

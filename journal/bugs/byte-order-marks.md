# A saved cursor was rejected, and the first word of `force-apply` ignored

Status: fixed. Found by a model testing files as editors save them.

## How it showed

`skein feed --from` said "not a cursor" if a carriage return, a space or a byte order mark came with it. By reading, such a mark also hid the first word of `force-apply`, and made `revoked.txt` malformed.

## Cause

The cursor was not trimmed, and the mark is no white space.

## Fix

A cursor is trimmed of both. The readers of `force-apply`, and of all files of `skein-trust`, leave out the mark.

## Test

`a_byte_order_mark_hides_no_word` in `skein-disk`, `a_byte_order_mark_is_no_part_of_a_file` in `skein-trust`, and the cluster test of bad cursors in `feed/mod.rs`.

## Cost

None.

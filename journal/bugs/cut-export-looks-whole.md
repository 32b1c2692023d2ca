# An export that was cut between two lines was imported as if it were whole

Status: fixed for new exports. The manual listed it as a limit.

## How it showed

An import of the first lines of an export succeeded, with a part of the keys.

## Cause

Nothing marked the end.

## Fix

The first and the last line carry the field `export`, and the reader requires as many of one as of the other. So exports can still be sorted and joined, and files without the field are read as before.

## Test

`an_export_that_is_cut_anywhere_is_an_error` in `skein-import`.

## Cost

The `import` of 0.2.0 rejects the field. An export that was cut before its first byte still looks like that of an empty cluster, and 0.2.0's exports cannot be checked.

## Attempts that failed

None was built. Lines of their own for a header and a trailer would break every program that expects a key in each line.

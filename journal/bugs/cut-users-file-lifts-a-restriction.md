# A `users.toml` that is cut short lifts a restriction

Status: fixed. A model testing operators' tools read it in the code, and a unit test then showed it.

A restricted user's lists come after its role and password. A copy of the file that ended between them was still valid, and gave that user every key, channel or database. Operators copy this file to each server, so a full disk can do that.

A user in the lines that begin with `#>` must now have its last list, or the whole file is rejected.

The test is `a_file_that_is_cut_anywhere_gives_no_user_more_rights` in `skein-trust`.

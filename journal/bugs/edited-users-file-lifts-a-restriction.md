# A missing space in `users.toml` lifts a restriction

Status: fixed. A model testing the fixes found it in 0.4.0.

The file says that lines which begin with `#>` are in force. But a line that was edited to `#>keys = ["shop:*"]`, or indented, counted as a comment. A missing list sets no limit, so the reload succeeded and gave that user every key.

The mark now counts with any spacing around it.

The test is `a_marked_line_is_in_force_however_it_is_spaced` in `skein-trust`.

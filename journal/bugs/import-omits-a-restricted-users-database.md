# An import by a restricted user leaves out a database

Status: fixed. A model testing imports found it in 0.4.0.

The importer asked `SELECT 1` to learn whether a Skein has numbered databases, and took any error for a no. A user who was kept to databases 0 and 3 got `NOPERM`. The import then relied on the counts of `INFO`, which can be 15 s old, left out database 3, and reported success.

It now tries each database, and takes only "needs level" and "out of range" for a no. If the user may not see every database or every key, it fails before it writes. With `--db`, such a user still imports what it sees of that database.

The test is `import::servers::a_restricted_user_of_the_source_must_name_each_database` in `skein-cli`.

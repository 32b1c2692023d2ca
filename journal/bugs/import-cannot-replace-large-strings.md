# At level 5, an import cannot replace large strings by hashes

Status: fixed. A model testing the fixes found it before any release had it.

`skein import --replace` of 400 small hashes over strings of 250 KB failed at every run with "transaction is too expensive".

A new table [takes over the seed](../secret-seeds.md#scans) of the one that it replaces, so it reads the old record. The import sizes its batches by what it writes, and relied on reading nothing.

A batch that is over a limit is now written in halves. To read the old record free of charge would have let one transaction read gigabytes. So the cost stays for applications: a block that replaces over 32 MiB of strings by sets or hashes must be split.

The test is `import::limits::small_collections_replace_more_strings_than_one_transaction_may_read` in `skein-cli`.

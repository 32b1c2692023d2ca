# An import overlooks the deadlines of fields

Status: fixed. A model testing imports found five faults in 0.4.0. All had one cause: the importer was written for values that stay as they are, and fields' deadlines were added beside that.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An `HPERSIST` between the two readings went unnoticed, so a confirmed booking ended in the copy. | A key's digest left the deadlines out. | Each field with a deadline is compared by itself, as a key is. |
| A source without writers "changed while it was read". | A field that had ended changed the digest. | The same: such a field may be missing once it is due. |
| The import stopped half way, for good, at a deadline in the year 9999, or at level 3. | Nothing checked them before writing. | The level is checked first. A later deadline than Skein takes is brought forward to the year 4199. |
| "Others keep changing it", if a large hash's first pieces had ended. | Each piece required the key to exist. | Only while something that was written must still be there. The marker ends with the hash's last field. |
| An interrupted import could not go on while fields ended. | `HLEN` was read before the fields, and had to equal those that matched. | It is read last, and may only be less. A field that differs is now noticed by itself. |

A sum of the deadlines in the digest would have been shorter, but it cannot leave out the fields that end, which are known only after the second reading.

It costs 48 bytes of temporary space for each field with a deadline and each reading of a server. Comparing a part of a large hash now reads all its pieces.

The tests are `import::fields` in `skein-cli`.

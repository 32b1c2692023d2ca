# Ranges, bits and floats

Status: current.

**A string stays one record.** Paging it like a hash would make `SETBIT` on a megabyte cheap, but `GET` and `SET` are the commands that must be fast, and
a megabyte is the limit. So a change of one bit stores the whole value, and the documents say so.

**The cost limit counted records, and these commands do work that records do not show.** A large record is paid for once, so one block could have run `BITCOUNT` over 10 GB, or
filled a megabyte with `SETBIT` and deleted it 5,000 times. Steps now charge for the bytes that they scan or append.

**`INCRBYFLOAT` must give 0.3 for 0.1 + 0.2**, as Redis does with x86's 80-bit numbers and 17 decimals.

| Option | Verdict |
| --- | --- |
| `f64` | Gives 0.30000000000000004, and has no 1e4000. |
| C's `long double` | It has 128 bits on ARM, so replicas could disagree. |
| Decimal arithmetic | Exact, and so unlike Redis in the last digits. |
| **The 80-bit format on big integers** | Chosen. It is 130 lines, and agreed with Redis 7.0 on four seeds of 5,000 mixed commands, with ties, subnormals and hexadecimal among them. |

`1e4900` is six bytes and needs integers of 16,000 bits. So the shard parses the increment and charges for its exponent, where every other argument is checked by the frontend.

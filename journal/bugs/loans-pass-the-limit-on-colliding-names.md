# Loans passed the limits on colliding names

Status: fixed, but for a harmless rest. No release had it.

## How it showed

A contended script could store a ninth name with the same hash, or fill a page beyond 1 MB. `COPY` and `RESTORE` of the key could then fail, and lookups did work that nobody paid for. It takes names that were crafted to collide.

## Cause

A lender certifies one name, and the decider then [stores another](../hot-sales.md#2-revised-parts). By then the write cannot fail.

## Fix

- **The page's limit holds.** A revision keeps the number of names. A loan passes at most 256 others at a table, and none if it has over four names there.
- **The limit of 8 was there to bound lookups.** Now they pay for any further names, so the limit on cost bounds them.
- **Copies keep such names.** At level 4, `COPY`, `RENAME`, `MOVE` and `RESTORE` use an operation without that limit.

So a contended script may still store a name that would have been refused if it had run alone.

## Test

`a_chain_adds_no_more_names_than_a_page_has_room_for` and `any_number_of_colliding_names_can_be_copied` in `testing/sim/tests/sim/loans.rs`, and `a_lookup_pays_for_names_that_collide_beyond_the_limit` in `crates/data/tests/parts/costs.rs`.

## Cost

A script that adds over four names to one shared table passes one sale in each round trip.

## Attempts that failed

None of these was built. Closing the names would send `HSET seats seat order` back to the line. A lender could rule out collisions by reading the whole table, but not a large one.
A mark in the table's header would change what level 3 stores, and older tables would lack it.

# The Lua sandbox

Status: current.

**The problem.** A script runs first on a node's event loop, with a budget of about 100,000 steps and 1 MiB, and on a worker thread
with 100 million steps and 32 MiB if that is too little. Three things are asked of the interpreter at once:

- A booking script (2 keys, 8 arguments, 9 commands) should cost about 4 µs, since it is on the benchmark's path.
- A hostile author must not crash the node, hold its thread, or leave anything for another user's script to see.
- A run must be a function of its inputs, down to its step count, because the simulator replays it.

**The choice.** Stock Lua 5.1.5 from `mlua-sys`, driven through its C API by one unsafe module, [`vm`](../crates/lua/src/vm/mod.rs).
**Every run starts from a byte-for-byte snapshot of the interpreter's heap**, taken just after its script was compiled.

All figures are from a shared 32-core machine at a load of 40 to 80. `cargo bench -p skein-lua` repeats the booking's.

## Why a snapshot, and why unsafe code

Medians for the booking with a host that does nothing, from alternating batches in one process:

| How | Calmer run | Busier run |
| --- | --- | --- |
| A new `mlua` state for each run (creating and closing it, nothing more) | 45 µs | 78 µs |
| One long-lived state through `mlua`'s safe API, with a hook and a memory limit but no other sandboxing | 14.1 µs | 23.9 µs |
| **A snapshot, through the C API** | **3.4 µs** | **5.9 µs** |
| The same for a script that is not cached, so with compiling | 25 µs | 40 µs |
| The same when cached, after 8 MiB of other memory traffic has emptied the core's caches | 8.7 µs | 19 µs |

I did not build a long-lived state on the C API, so the table does not say how much of the gain is the snapshot's. Its case is
what it guarantees. Lua keeps nothing outside the memory that its allocator hands out. Ours hands out small blocks from an arena at
a fixed address, so copying 21 KB back resets everything, and `return 1` takes 0.9 µs in all.

- **Isolation needs no list of shared objects.** The string metatable, the libraries and the collector's settings are all
  overwritten. The read-only proxies only reproduce Redis's errors.
- **A run does not depend on its thread's history.** Addresses, weak tables, the collector's timing and the step count all repeat.
  The arena is aligned to 4 GiB, because Lua hashes a table or function key by the low 32 bits of its address. So the order of
  `pairs` is the same in every process too. `tostring({})` prints an offset in the arena.
- **A short run never collects garbage,** and an aborted one needs no cleaning up.

The price is that each cached script holds its own copy of the libraries. A thread keeps 16 MiB of them, and drops the oldest.
All libraries together make a snapshot 34 KB, so it holds `table`, `math`, `bit`, `struct`, `cjson` and `cmsgpack` only if the source
mentions them. Any other is opened on first use.

Lua raises errors by `longjmp`, which must not cross a Rust frame with a destructor. The allocator therefore never refuses while Rust
is calling Lua. It marks the run as aborted, and the next charge reports that. Library functions are safe Rust that returns errors as
values, and one trampoline raises them.

## How steps bound time

A hook charges for instructions, the allocator for bytes, and each library function for its work. Patterns are matched by our own
code, since Lua's has no hook and no limit on recursion. An abort is a flag outside Lua that `pcall` checks, so nothing can catch it.
`xpcall` calls its handler after unwinding, where the hook is on. `table.sort` is still Lua's, so that equal items land where they
do in Redis, but it gets a comparator that charges. There are no coroutines, and no way to load code or to make a finalizer.

Steps cannot see everything. `a < b` is one instruction however long the strings are, and so is a lookup in a long collision chain.
For these there is **a limit on CPU time: 6 ms plus 20 ns for each step granted.** It is the one thing that is not deterministic.

- It reads the thread's CPU clock, so a thread that was descheduled is not punished, and it leaves out the host's time. Runs
  under 0.5 ms never make that system call.
- The hook comes every 128 instructions, and more often as the largest block in the heap grows. With a string of megabytes it
  comes after every few, or 128 comparisons could take many times the limit.
- The compiler gets its source 256 bytes at a time, with a check in between. Besides its quadratic chains of `or`, which are charged
  in advance, it searches every enclosing function's locals for every name.
- Eighteen ordinary loops took 2 to 19 ns a step, except for two at about 45 ns: `pairs` over 50,000 keys, and joining numbers to
  strings that already exist. That is why the fixed part is 6 ms. I had tried 3 ms, which such a loop would have reached
  near the end of a small budget. With the large budget such a loop is ended by the clock, after 2 s.

**One instruction could still take 20 s.** Lua hashes a number modulo one less than the table's size. Keys can be chosen that are spread
out at every size but one, so they are cheap to insert until the table doubles, and then all collide during the rehash, where no hook
or allocator is called. With 32,768 such keys one assignment took 1.3 s, and with 131,072 it took 20 s, for 4% of the large budget.

| Option | Verdict |
| --- | --- |
| Seed the hash | Needs our own fork of Lua |
| Have the allocator read the old table and predict the collisions | Depends on Lua's private layouts, and must guess which table is growing |
| Interrupt by a signal | A `longjmp` out of a signal handler, in a database |
| **Limit a table's hash part to what the CPU limit could rehash at worst** | Chosen: 4,096 keys with the small budget, 65,536 with the large one. Array items do not count |

The allocator knows a hash part only by its size, which is 40 bytes times a power of two. A string or array of exactly such a size is
limited too. With the large budget the first such string has 5,242,855 bytes, and its script fails as too long.

Of the 138 [attacks](../crates/lua/tests/lua/attacks.txt), half end within 0.3 ms with the small budget. The slowest took 44 ms of wall time
at a load of 78, against a CPU limit of 8 ms. With the large budget the slowest took 3.3 s. The deepest recursion, JSON nested 1,000
deep under 190 callbacks of `gsub`, must fit a stack of 1 MiB in the tests.

## What went wrong on the way

- The snapshot's string table was almost full, so every run doubled and rehashed it, for 6% of the bench's time. It is now grown before the
  snapshot is taken, and so is the stack.
- With a free list for every multiple of 8 bytes, a script that made garbage of every size ran out of 1 MiB with almost nothing live.
  There are now four sizes for each doubling.
- I first charged each run what its compilation had really cost, snapshot and all. A booking of 3.4 µs then counted as 7,900 steps, and
  callers use steps to share out a thread. The charge is now a formula of the source alone, cached or not, and the booking takes 2,500.
- I wrote `table.insert` in Rust to meter it, where the allocator cannot refuse a rehash. It is Lua's own again, charged in advance.

## How it is checked

- About 190 listed scripts get the same bytes from the sandbox as from Redis 7.0.15, errors included. So do random calls of the pattern,
  string, table, `bit`, `cjson`, `cmsgpack` and `struct` functions: 5,000 rounds of each family in the tests, and 100,000 once
  (`LUA_SEEDS=100`). They found hexadecimal fractions in JSON, and three oddities of `struct`.
- One script is ended at every step, and at every 16 bytes of memory.
- Library functions are called with arguments of every wrong kind. 60,000 seeds of up to 300 calls caused no panic.
- The arena hides misuse of memory from Valgrind. With every block of a run taken from `malloc` instead, Valgrind found nothing in the
  listed scripts, the attacks with the small budget, the sweep of endings and 300 seeds of wrong arguments.

# Proving that stock clients book exactly once

Status: current.

## The problem

The claim is that an unmodified client books once when the reply to `EXEC` is lost. A test of it can pass for bad
reasons: the connection was cut before the commit, or somewhere else, or the client never sent the block again.

## The test

A proxy passes the block on, waits until it *sees the commit's reply*, and hangs up in its place. It does so twice, in
two ways, because ioredis resends a block by itself only if none of it was answered, and fails it if it has had a
`QUEUED`. The test then asks for `booked`, for one fare taken, and for at least three `EXEC`s at the proxy.

That count caught the first proxy. It took any array followed by `+OK` for a commit, and so spent a cut on the empty
array that ends the reply to `HELLO`. The booking was right, and would have proved less than it claimed.

With `ONCE` replaced by a plain `SET`, all four examples fail: they report `declined` for a seat that they have just
bought. The wallet is right even then, thanks to `REQUIRE seat ABSENT`, so a test of the balance alone cannot fail.

The server needed no change for redis-py 8.2, go-redis 9.24, ioredis 6.2 or Jedis 8.0, plain, over TLS or in cluster
mode. The sixteen checks took 67 s the first time and 27 s once the libraries were built, on a busy machine.

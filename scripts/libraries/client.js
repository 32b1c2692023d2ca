// Uses redlock or rate-limiter-flexible. See ../stock_libraries.py for the arguments and the output.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import Redlock from "redlock";

const db = new Redis(process.env.SKEIN_URL).on("error", () => {});
const redlock = new Redlock([db], { retryCount: 0 });
const limiter = (points, duration) => new RateLimiterRedis({ storeClient: db, points, duration });
const now = process.hrtime.bigint;

function tolerate(error) {
  if (error.name === "ReplyError" && !error.message.startsWith("REFUSED")) throw error;
}

// The library rejects with an Error if the store fails, and with its result if the limit is reached.
const consume = (limiter, key) =>
  limiter.consume(key).then(
    () => true,
    (refusal) => (refusal instanceof Error ? Promise.reject(refusal) : false),
  );

const programs = {
  async lock_alone(key) {
    redlock.on("clientError", assert.ifError);
    // These are on different shards, which Redis Cluster would refuse.
    const keys = ["{a}", "{b}", "{c}"].map((tag) => tag + key);
    const all = await redlock.lock(keys, 600_000);
    await assert.rejects(redlock.lock([key, keys[2]], 600_000));
    assert.equal(await db.exists(key, ...keys), 3);
    await all.extend(1_200_000);
    assert.ok((await db.ttl(keys[1])) > 900);
    await all.unlock();
    const brief = await redlock.lock(keys, 1000);
    await redlock.lockWithOptions(keys, 600_000, { retryCount: -1 });
    await assert.rejects(brief.unlock());
    assert.equal(await db.exists(...keys), 3);
  },

  async limiter_alone(key) {
    const [hourly, brief] = [limiter(2, 3600), limiter(1, 1)];
    for (const expected of [true, true, false]) assert.equal(await consume(hourly, key), expected);
    const { consumedPoints, msBeforeNext } = await hourly.get(key);
    assert.ok(consumedPoints === 3 && 3_000_000 < msBeforeNext && msBeforeNext <= 3_600_000);
    assert.equal((await hourly.reward(key, 2)).remainingPoints, 1);
    await hourly.block(key, 600);
    assert.equal(await consume(hourly, key), false);
    assert.ok(await hourly.delete(key));
    assert.ok(await consume(brief, key));
    while (!(await consume(brief, key))) await sleep(100);
  },

  async lock_contend(key, leaseMs) {
    redlock.on("clientError", (error) => (tolerate(error), console.log("error 0")));
    for (;;) {
      const end = now() + BigInt(leaseMs * 1e6);
      const lock = await redlock.lock(key, leaseMs).catch(() => null);
      if (lock) {
        const got = now();
        await sleep(Math.random() < 0.03 ? 300 : 2);
        const done = now();
        console.log(`held ${got} ${done < end ? done : end}`);
        await lock.unlock().catch(() => console.log("error 0"));
      }
      await sleep(Math.random() * 10);
    }
  },

  async limiter_contend(key, limit) {
    const hourly = limiter(limit, 3600);
    for (let window = 0; ; ) {
      try {
        console.log((await consume(hourly, `${key}:${window}`)) ? `admitted ${window}` : `denied ${window++}`);
      } catch (error) {
        tolerate(error);
        console.log(`error ${window}`);
        await sleep(10);
      }
    }
  },
};

const [program, key, ...numbers] = process.argv.slice(2);
await programs[program](key, ...numbers.map(Number));
db.disconnect();

// Books a seat with ioredis, exactly once: node book.js ORDER UNIX_MS
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const db = new Redis(process.env.SKEIN_URL ?? "redis://127.0.0.1:6379");

// KEYS: the fare and the seat. ARGV: the wallet, which may be on any shard, and the order.
const BOOK = `
  local fare = redis.call('GET', KEYS[1])
  redis.call('REQUIRE', KEYS[2], 'ABSENT', 'ELSE', 'seat-taken')
  redis.call('REQUIRE', ARGV[1], 'GE', fare, 'ELSE', 'no-funds')
  redis.call('SET', KEYS[2], ARGV[2])
  redis.call('ADD', ARGV[1], -fare)
  return fare
`;

// After a lost connection ioredis resends the block by itself. ONCE makes that safe.
// `sent` is when the order was placed. It is saved with the order, and is the same in every attempt.
async function book(order, sent, fare, seat, wallet) {
  for (;;) {
    try {
      const block = db.multi().call("ONCE", order, "SENT", sent).eval(BOOK, 2, fare, seat, wallet, order);
      const [, [, paid]] = await block.exec();
      return `booked for ${paid}`;
    } catch (error) {
      const [code, , name] = error.message.split(" "); // Such as `DECLINED 1 no-funds …`
      if (code === "DECLINED") return `declined: ${name}`;
      if (error.name === "ReplyError" && code !== "REFUSED") throw error;
      await sleep(100); // It was refused, or may or may not have gone through. Ask again.
    }
  }
}

const [order, sent] = [`{night-mail}:${process.argv[2]}`, process.argv[3]];
console.log(await book(order, sent, "fare:{night-mail}", "seat:{night-mail}:12", "wallet:{ann}"));
db.disconnect();

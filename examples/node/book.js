// Books a seat with ioredis, exactly once: node book.js ORDER
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const db = new Redis(process.env.SKEIN_URL ?? "redis://127.0.0.1:6379");

// After a lost connection ioredis resends the block by itself. ONCE makes that safe, and REQUIRE is resent with
// the block, whereas a WATCH would be dropped.
async function book(order, seat, wallet, fare) {
  for (;;) {
    try {
      await db
        .multi()
        .call("ONCE", order)
        .call("REQUIRE", seat, "ABSENT")
        .call("REQUIRE", wallet, "GE", fare)
        .set(seat, order)
        .call("ADD", wallet, -fare)
        .exec();
      return "booked";
    } catch (error) {
      if (error.message.startsWith("DECLINED")) return "declined";
      if (error.name === "ReplyError" && !error.message.startsWith("TRYAGAIN")) throw error;
      await sleep(100); // It may or may not have gone through. Ask again.
    }
  }
}

console.log(await book(`{night-mail}:${process.argv[2]}`, "seat:{night-mail}:12", "wallet:{ann}", 120));
db.disconnect();

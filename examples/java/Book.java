// Books a seat with Jedis, exactly once: java -cp 'target/dependency/*' Book.java ORDER

import redis.clients.jedis.RedisClient;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

public class Book {
    static String book(RedisClient db, String order, String seat, String wallet, int fare) throws Exception {
        while (true) {
            try (var block = db.multi()) {
                block.sendCommand("ONCE"::getBytes, order);
                block.sendCommand("REQUIRE"::getBytes, seat, "ABSENT");
                block.sendCommand("REQUIRE"::getBytes, wallet, "GE", "" + fare);
                block.set(seat, order);
                block.sendCommand("ADD"::getBytes, wallet, "" + -fare);
                block.exec();
                return "booked";
            } catch (JedisDataException error) {
                if (error.getMessage().startsWith("DECLINED")) return "declined";
                if (!error.getMessage().startsWith("TRYAGAIN")) throw error;
            } catch (JedisConnectionException error) {
                // It may or may not have gone through. ONCE makes it safe to ask again.
            }
            Thread.sleep(100);
        }
    }

    public static void main(String[] args) throws Exception {
        try (var db = RedisClient.create(System.getenv().getOrDefault("SKEIN_URL", "redis://127.0.0.1:6379"))) {
            System.out.println(book(db, "{night-mail}:" + args[0], "seat:{night-mail}:12", "wallet:{ann}", 120));
        }
    }
}

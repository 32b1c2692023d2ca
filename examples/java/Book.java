// Books a seat with Jedis, exactly once: java -cp 'target/dependency/*' Book.java ORDER UNIX_MS

import java.util.List;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

public class Book {
    // KEYS: the fare and the seat. ARGV: the wallet, which may be on any shard, and the order.
    static final String BOOK = """
        local fare = redis.call('GET', KEYS[1])
        redis.call('REQUIRE', KEYS[2], 'ABSENT')
        redis.call('REQUIRE', ARGV[1], 'GE', fare)
        redis.call('SET', KEYS[2], ARGV[2])
        redis.call('ADD', ARGV[1], -fare)
        return fare
        """;

    // `sent` is when the order was placed. It is saved with the order, and is the same in every attempt.
    static String book(RedisClient db, String order, String sent, String fare, String seat, String wallet)
            throws Exception {
        while (true) {
            try (var block = db.multi()) {
                block.sendCommand("ONCE"::getBytes, order, "SENT", sent);
                var paid = block.eval(BOOK, List.of(fare, seat), List.of(wallet, order));
                block.exec();
                return "booked for " + paid.get();
            } catch (JedisDataException error) {
                if (error.getMessage().startsWith("DECLINED")) return "declined";
                if (!error.getMessage().startsWith("REFUSED")) throw error;
            } catch (JedisConnectionException error) {
                // It may or may not have gone through. ONCE makes it safe to ask again.
            }
            Thread.sleep(100);
        }
    }

    public static void main(String[] args) throws Exception {
        try (var db = RedisClient.create(System.getenv().getOrDefault("SKEIN_URL", "redis://127.0.0.1:6379"))) {
            var order = "{night-mail}:" + args[0];
            System.out.println(book(db, order, args[1], "fare:{night-mail}", "seat:{night-mail}:12", "wallet:{ann}"));
        }
    }
}

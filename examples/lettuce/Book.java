// Books a seat with Lettuce, exactly once: java -cp 'target/dependency/*' Book.java ORDER UNIX_MS

import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;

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

    enum Skein implements ProtocolKeyword {
        ONCE;

        public byte[] getBytes() {
            return name().getBytes();
        }
    }

    // `sent` is when the order was placed. It is saved with the order, and is the same in every attempt.
    static String book(RedisClient client, String order, String sent, String fare, String seat, String wallet)
            throws Exception {
        while (true) {
            try (var connection = client.connect()) {
                var db = connection.sync();
                db.multi();
                var token = new CommandArgs<>(StringCodec.UTF8).addKey(order).add("SENT").add(sent);
                db.dispatch(Skein.ONCE, new StatusOutput<>(StringCodec.UTF8), token);
                db.eval(BOOK, ScriptOutputType.VALUE, new String[] {fare, seat}, wallet, order);
                return "booked for " + db.exec().get(1);
            } catch (RedisCommandExecutionException error) {
                if (error.getMessage().startsWith("DECLINED")) return "declined";
                if (!error.getMessage().startsWith("REFUSED")) throw error;
            } catch (RedisException error) {
                // It may or may not have gone through. ONCE makes it safe to ask again.
            }
            Thread.sleep(100);
        }
    }

    public static void main(String[] args) throws Exception {
        try (var client = RedisClient.create(System.getenv().getOrDefault("SKEIN_URL", "redis://127.0.0.1:6379"))) {
            // Otherwise Lettuce sends the rest of a block on a new connection, where it is no block.
            client.setOptions(ClientOptions.builder().autoReconnect(false).build());
            var order = "{night-mail}:" + args[0];
            System.out.println(book(client, order, args[1], "fare:{night-mail}", "seat:{night-mail}:12", "wallet:{ann}"));
        }
    }
}

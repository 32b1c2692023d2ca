// As pay.py, with Lettuce.

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.RedisClusterClient;

public class PayLettuce {
    public static void main(String[] args) {
        var url = System.getenv("SKEIN_URL");
        var options = ClusterClientOptions.builder().autoReconnect(!args[1].equals("off")).build();
        try (var cluster = RedisClusterClient.create(url); var plain = RedisClient.create(url)) {
            cluster.setOptions(options);
            plain.setOptions(options);
            if (args[0].equals("cluster")) cluster.connect().sync().decrby(args[2], 120);
            else plain.connect().sync().decrby(args[2], 120);
        } catch (RedisException error) {
            // The wallet tells what has happened.
        }
    }
}

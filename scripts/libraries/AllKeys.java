// As all_keys.py, with Lettuce.

import io.lettuce.core.RedisClient;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.api.sync.RedisKeyCommands;
import io.lettuce.core.api.sync.RedisServerCommands;
import io.lettuce.core.cluster.RedisClusterClient;

public class AllKeys {
    public static void main(String[] args) {
        var url = System.getenv("SKEIN_URL");
        try (var cluster = RedisClusterClient.create(url); var standalone = RedisClient.create(url)) {
            var sharded = cluster.connect().sync();
            var whole = standalone.connect().sync();
            print(sharded, sharded, args[0]);
            print(whole, whole, args[0]);
        }
    }

    static void print(RedisServerCommands<String, String> server, RedisKeyCommands<String, String> keys, String pattern) {
        var scanned = ScanIterator.scan(keys, ScanArgs.Builder.matches(pattern)).stream().toList();
        System.out.printf("%d %d %d %d%n", server.dbsize(), scanned.size(), scanned.stream().distinct().count(), keys.keys(pattern).size());
    }
}

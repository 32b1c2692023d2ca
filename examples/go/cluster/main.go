// go-redis in cluster mode goes straight to each shard's leader, but keeps a transaction to one {tag}.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	options, err := redis.ParseClusterURL(cmp.Or(os.Getenv("SKEIN_URL"), "redis://127.0.0.1:6379"))
	if err != nil {
		log.Fatal(err)
	}
	ctx, db := context.Background(), redis.NewClusterClient(options)
	for _, rider := range []string{"ann", "bob", "eve"} {
		block := db.TxPipeline()
		block.DecrBy(ctx, "wallet:{"+rider+"}", 10)
		block.IncrBy(ctx, "points:{"+rider+"}", 1)
		if _, err := block.Exec(ctx); err != nil {
			log.Fatal(err)
		}
		fmt.Println(rider, db.Get(ctx, "wallet:{"+rider+"}").Val())
	}
}

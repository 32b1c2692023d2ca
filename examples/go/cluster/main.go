// go-redis in cluster mode goes straight to each shard's leader, but keeps a transaction to one {tag}.
// Charges three riders, each exactly once: go run ./cluster ORDER UNIX_MS
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func charge(ctx context.Context, db *redis.ClusterClient, rider, order, sent string) (int64, error) {
	for ctx.Err() == nil {
		block := db.TxPipeline()
		block.Do(ctx, "ONCE", "{"+rider+"}:"+order, "SENT", sent)
		left := block.DecrBy(ctx, "wallet:{"+rider+"}", 10)
		block.IncrBy(ctx, "points:{"+rider+"}", 1)
		_, err := block.Exec(ctx)
		var answer redis.Error
		if err == nil || errors.As(err, &answer) && !redis.HasErrorPrefix(err, "REFUSED") {
			return left.Val(), err
		}
		// It was refused, or may or may not have gone through. ONCE makes it safe to ask again.
		db.ReloadState(ctx)
		time.Sleep(100 * time.Millisecond)
	}
	return 0, ctx.Err()
}

func main() {
	options, err := redis.ParseClusterURL(cmp.Or(os.Getenv("SKEIN_URL"), "redis://127.0.0.1:6379"))
	if err != nil {
		log.Fatal(err)
	}
	db := redis.NewClusterClient(options)
	for _, rider := range []string{"ann", "bob", "eve"} {
		left, err := charge(context.Background(), db, rider, os.Args[1], os.Args[2])
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(rider, left)
	}
}

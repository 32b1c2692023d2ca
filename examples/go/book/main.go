// Books a seat with go-redis, exactly once: go run ./book ORDER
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

func book(ctx context.Context, db *redis.Client, order, seat, wallet string, fare int) (string, error) {
	for ctx.Err() == nil {
		block := db.TxPipeline() // MULTI … EXEC
		block.Do(ctx, "ONCE", order)
		block.Do(ctx, "REQUIRE", seat, "ABSENT")
		block.Do(ctx, "REQUIRE", wallet, "GE", fare)
		block.Set(ctx, seat, order, 0)
		block.Do(ctx, "ADD", wallet, -fare)
		_, err := block.Exec(ctx)
		var answer redis.Error
		switch {
		case err == nil:
			return "booked", nil
		case redis.HasErrorPrefix(err, "DECLINED"):
			return "declined", nil
		case errors.As(err, &answer) && !redis.HasErrorPrefix(err, "TRYAGAIN"):
			return "", err
		}
		// It may or may not have gone through. ONCE makes it safe to ask again.
		time.Sleep(100 * time.Millisecond)
	}
	return "", ctx.Err()
}

func main() {
	options, err := redis.ParseURL(cmp.Or(os.Getenv("SKEIN_URL"), "redis://127.0.0.1:6379"))
	if err != nil {
		log.Fatal(err)
	}
	db, order := redis.NewClient(options), "{night-mail}:"+os.Args[1]
	outcome, err := book(context.Background(), db, order, "seat:{night-mail}:12", "wallet:{ann}", 120)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(outcome)
}

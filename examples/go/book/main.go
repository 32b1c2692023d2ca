// Books a seat with go-redis, exactly once: go run ./book ORDER UNIX_MS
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

// KEYS: the fare and the seat. ARGV: the wallet, which may be on any shard, and the order.
const script = `
	local fare = redis.call('GET', KEYS[1])
	redis.call('REQUIRE', KEYS[2], 'ABSENT')
	redis.call('REQUIRE', ARGV[1], 'GE', fare)
	redis.call('SET', KEYS[2], ARGV[2])
	redis.call('ADD', ARGV[1], -fare)
	return fare
`

// sent is when the order was placed. It is saved with the order, and is the same in every attempt.
func book(ctx context.Context, db *redis.Client, order, sent, fare, seat, wallet string) (string, error) {
	for ctx.Err() == nil {
		block := db.TxPipeline() // MULTI … EXEC
		block.Do(ctx, "ONCE", order, "SENT", sent)
		paid := block.Eval(ctx, script, []string{fare, seat}, wallet, order)
		_, err := block.Exec(ctx)
		var answer redis.Error
		switch {
		case err == nil:
			return fmt.Sprint("booked for ", paid.Val()), nil
		case redis.HasErrorPrefix(err, "DECLINED"):
			return "declined", nil
		case errors.As(err, &answer) && !redis.HasErrorPrefix(err, "REFUSED"):
			return "", err
		}
		// It was refused, or may or may not have gone through. ONCE makes it safe to ask again.
		time.Sleep(100 * time.Millisecond)
	}
	return "", ctx.Err()
}

func main() {
	options, err := redis.ParseURL(cmp.Or(os.Getenv("SKEIN_URL"), "redis://127.0.0.1:6379"))
	if err != nil {
		log.Fatal(err)
	}
	db, order, sent := redis.NewClient(options), "{night-mail}:"+os.Args[1], os.Args[2]
	outcome, err := book(context.Background(), db, order, sent, "fare:{night-mail}", "seat:{night-mail}:12", "wallet:{ann}")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(outcome)
}

// As pay.py, with go-redis. It is built with the module of the examples.
package main

import (
	"context"
	"os"
	"strings"

	"github.com/redis/go-redis/v9"
)

func main() {
	address, retries := strings.TrimPrefix(os.Getenv("SKEIN_URL"), "redis://"), 0
	if os.Args[2] == "off" {
		retries = -1
	}
	var db redis.Cmdable = redis.NewClient(&redis.Options{Addr: address, MaxRetries: retries})
	if os.Args[1] == "cluster" {
		db = redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, MaxRedirects: retries})
	}
	db.DecrBy(context.Background(), os.Args[3], 120)
}

// Times sales and pipelines on three shards of three replicas, and on one Valkey that syncs every write. Prints a table.
//
//	go run scripts/beside-valkey/main.go --skein target/release/skein --dir /dev/shm --slow-sync scripts/beside-valkey/slow_sync.c
//
// Each connection sends a request, or a pipeline of them, and waits for all replies. All use one node. The rate counts those that got no error.
// No reply is checked beyond that: `skein bench --event` audits the same kinds of sale.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"math/rand"
	"net"
	"os"
	"os/exec"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const riders, expiring = 100_000, 20_000

// PAY is the quickest way to take the fare on each server. KEYS[1] is the train. ARGV are the wallet, the rider's list and the order.
const (
	payPlainly = `if tonumber(redis.call('GET', ARGV[1])) < 50 then return redis.error_reply('DECLINED') end redis.call('DECRBY', ARGV[1], 50)`
	payBlindly = `redis.call('REQUIRE', ARGV[1], 'GE', 50) redis.call('ADD', ARGV[1], -50)`
	draw       = `local seat = redis.call('INCR', KEYS[1]) `
	reserve    = ` redis.call('HSET', KEYS[1] .. ':seats', seat, ARGV[3])`
	listOrder  = ` redis.call('RPUSH', ARGV[2], ARGV[3]) return seat`
)

var scripts = map[string]string{
	"plain":     draw + "PAY" + reserve + listOrder,
	"wallet":    draw + payPlainly + reserve + listOrder,
	"own list":  draw + "PAY" + reserve + ` redis.call('RPUSH', ARGV[2], seat) return seat`,
	"outbox":    draw + `PAY redis.call('XADD', 'outbox:{ann}', 'MAXLEN', '~', 10000, '*', 'order', ARGV[3], 'seat', seat) return seat`,
	"two legs":  draw + `seat = {seat, redis.call('INCR', 'train:{ann}')} PAY` + listOrder,
	"named key": draw + `PAY redis.call('HSET', 'order:' .. seat, 'rider', ARGV[1])` + listOrder,
	"price":     draw + `redis.call('DECRBY', ARGV[1], 50 + seat % 7)` + listOrder,
	"unlock":    `if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end`,
	"limiter":   `local n = redis.call('INCR', KEYS[1]) if n == 1 then redis.call('PEXPIRE', KEYS[1], 60000) end return {n, redis.call('PTTL', KEYS[1])}`,
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type server struct {
	isSkein bool
	address string
	digests map[string]string
}

type client struct {
	net.Conn
	*server
	input     *bufio.Reader
	output    []byte
	unread    int
	lastError string
}

func (s *server) dial() *client {
	connection := must(net.Dial("tcp", s.address))
	return &client{Conn: connection, server: s, input: bufio.NewReaderSize(connection, 32<<10)}
}

func (c *client) add(words ...string) {
	c.unread++
	c.output = append(strconv.AppendInt(append(c.output, '*'), int64(len(words)), 10), "\r\n"...)
	for _, word := range words {
		c.output = append(strconv.AppendInt(append(c.output, '$'), int64(len(word)), 10), "\r\n"...)
		c.output = append(append(c.output, word...), "\r\n"...)
	}
}

// Returns the text of a bulk string, and whether the reply is or has an error.
func (c *client) read() (text string, failed bool) {
	line := must(c.input.ReadSlice('\n'))
	count, _ := strconv.Atoi(string(line[1 : len(line)-2]))
	switch {
	case line[0] == '-':
		c.lastError, failed = string(line[1:len(line)-2]), true
	case line[0] == '$' && count >= 0:
		text = string(must(c.input.Peek(count + 2))[:count])
		must(c.input.Discard(count + 2))
	case line[0] == '*':
		for ; count > 0; count-- {
			_, inner := c.read()
			failed = failed || inner
		}
	}
	return
}

// Sends what was added, and returns the last reply and the number of errors.
func (c *client) flush() (last string, errors int) {
	c.SetDeadline(time.Now().Add(90 * time.Second))
	must(c.Write(c.output))
	for c.output = c.output[:0]; c.unread > 0; c.unread-- {
		var failed bool
		if last, failed = c.read(); failed {
			errors++
		}
	}
	return
}

func (c *client) call(words ...string) (string, int) {
	c.add(words...)
	return c.flush()
}

var serial atomic.Int64

func next() string           { return strconv.FormatInt(serial.Add(1), 10) }
func among(count int) string { return strconv.Itoa(rand.Intn(count)) }

// A sale, exactly once, on one of so many trains. Valkey keeps its token in a key.
func sale(script string, trains int) func(*client) {
	return func(c *client) {
		rider, train, order := "{r"+among(riders)+"}", "train:{night-mail}", next()
		if trains > 1 {
			train = "train:{t" + among(trains) + "}"
		}
		c.add("MULTI")
		if c.isSkein {
			c.add("ONCE", train+order, "SENT", strconv.FormatInt(time.Now().UnixMilli(), 10))
		} else {
			c.add("SET", train+order, "1", "NX", "EX", "3600")
		}
		c.add("EVALSHA", c.digests[script], "1", train, "wallet:"+rider, "bookings:"+rider, order)
		c.add("EXEC")
	}
}

// It waits for the first two commands itself.
func job(c *client) {
	c.call("RPUSH", "queue:{ann}", next())
	job, _ := c.call("BLMOVE", "queue:{ann}", "working:{night-mail}", "LEFT", "RIGHT", "5")
	if job == "" {
		c.add("NO-JOB")
	}
	c.add("LREM", "working:{night-mail}", "1", job)
}

type row struct {
	name               string
	connections, depth int
	request            func(*client)
}

func rows() (all []row) {
	for _, script := range []string{"plain", "wallet", "own list", "outbox", "two legs", "named key", "price"} {
		for _, shape := range [][2]int{{50, 1}, {1000, 1}, {4, 100}} {
			all = append(all, row{script, shape[0], shape[1], sale(script, 1)})
		}
	}
	return append(all,
		row{"BLMOVE", 50, 1, job},
		row{"any train", 50, 1, sale("plain", 10_000)},
		row{"any train", 1, 100, sale("plain", 10_000)},
		row{"plain", 1, 100, sale("plain", 1)},
		row{"five trains", 4, 100, sale("plain", 5)},
		row{"five trains, own list", 4, 100, sale("own list", 5)},
		row{"script, GET", 1, 100, func(c *client) {
			c.add("EVALSHA", c.digests["unlock"], "1", "wallet:{r"+among(riders)+"}", "x")
			c.add("GET", "wallet:{r"+among(riders)+"}")
		}},
		row{"TTL", 1, 100, func(c *client) { c.add("TTL", "e:"+among(expiring)) }},
		row{"PTTL", 1, 100, func(c *client) { c.add("PTTL", "e:"+among(expiring)) }},
		row{"limiter", 1, 100, func(c *client) { c.add("EVALSHA", c.digests["limiter"], "1", "rate:"+among(1000)) }},
		row{"limiter of commands", 1, 100, func(c *client) {
			key := "count:" + among(1000)
			c.add("MULTI")
			c.add("INCR", key)
			c.add("PEXPIRE", key, "60000", "NX")
			c.add("PTTL", key)
			c.add("EXEC")
		}},
	)
}

func (s *server) load() {
	c := s.dial()
	defer c.Close()
	for name, source := range scripts {
		pay := map[bool]string{true: payBlindly, false: payPlainly}[s.isSkein]
		s.digests[name], _ = c.call("SCRIPT", "LOAD", strings.Replace(source, "PAY", pay, 1))
	}
	for number := 0; number < riders; number++ {
		c.add("SET", fmt.Sprint("wallet:{r", number, "}"), "1000000000")
		if number < expiring {
			c.add("SET", fmt.Sprint("e:", number), "hold", "EX", "86400")
		}
		if (number+1)%1000 == 0 {
			if _, errors := c.flush(); errors > 0 {
				panic(c.lastError)
			}
		}
	}
}

type result struct {
	rate, failedPercent float64
	lastError           string
}

func (s *server) measure(r row, length time.Duration) (found result) {
	clients := make([]*client, r.connections)
	for at := range clients {
		clients[at] = s.dial()
		clients[at].call("PING")
	}
	var sent, failed atomic.Int64
	var group sync.WaitGroup
	began := time.Now()
	for _, c := range clients {
		group.Add(1)
		go func(c *client) {
			defer group.Done()
			for time.Since(began) < length {
				for count := 0; count < r.depth; count++ {
					r.request(c)
				}
				_, errors := c.flush()
				sent.Add(int64(r.depth))
				failed.Add(int64(min(errors, r.depth)))
			}
		}(c)
	}
	group.Wait()
	found.rate = float64(sent.Load()-failed.Load()) / time.Since(began).Seconds()
	found.failedPercent = 100 * float64(failed.Load()) / float64(sent.Load())
	for _, c := range clients {
		found.lastError = max(found.lastError, c.lastError)
		c.Close()
	}
	return
}

func main() {
	skein := flag.String("skein", "skein", "the skein program")
	valkey := flag.String("valkey", "valkey-server", "Valkey's server")
	parent := flag.String("dir", os.TempDir(), "where both keep their data")
	port := flag.Int("port", 23000, "the first of 100 ports")
	only := flag.String("only", "", "a pattern for `NAME CONNECTIONSxDEPTH`")
	length := flag.Duration("for", 1500*time.Millisecond, "the length of a run")
	repeat := flag.Int("repeat", 1, "runs of each row; the one with the median gap is printed")
	slow := flag.String("slow-sync", "", "the path of slow_sync.c, to give both servers slower syncs")
	delay := flag.String("delay", "0ms", "added to each of Skein's links")
	flag.Parse()

	dir := must(os.MkdirTemp(*parent, "beside-valkey"))
	defer os.RemoveAll(dir)
	if *slow != "" {
		must(exec.Command("cc", "-shared", "-fPIC", "-o", dir+"/slow.so", *slow).Output())
		os.Setenv("LD_PRELOAD", dir+"/slow.so")
	}
	must(exec.Command(*skein, "up", "--dir", dir+"/cluster", "--port", fmt.Sprint(*port), "--delay", *delay, "--detach").Output())
	defer exec.Command(*skein, "down", "--dir", dir+"/cluster").Run()
	peer := exec.Command(*valkey, "--bind", "127.0.0.1", "--port", fmt.Sprint(*port+99), "--dir", dir, "--save", "", "--appendonly", "yes", "--appendfsync", "always")
	must(0, peer.Start())
	defer peer.Process.Kill()
	time.Sleep(time.Second)

	theirs := &server{false, fmt.Sprint("127.0.0.1:", *port+99), map[string]string{}}
	ours := &server{true, fmt.Sprint("127.0.0.1:", *port), map[string]string{}}
	theirs.load()
	ours.load()
	fmt.Println("Row | Valkey /s | Skein /s | Gap | Skein's errors")
	for _, r := range rows() {
		name := fmt.Sprint(r.name, " ", r.connections, "x", r.depth)
		if !regexp.MustCompile(*only).MatchString(name) {
			continue
		}
		runs := make([][2]result, *repeat)
		for at := range runs {
			runs[at] = [2]result{theirs.measure(r, *length), ours.measure(r, *length)}
		}
		sort.Slice(runs, func(i, j int) bool { return runs[i][0].rate/runs[i][1].rate < runs[j][0].rate/runs[j][1].rate })
		their, our := runs[len(runs)/2][0], runs[len(runs)/2][1]
		errors := ""
		if our.failedPercent > 0 {
			errors = fmt.Sprintf("%.1f%% %.30s", our.failedPercent, our.lastError)
		}
		if their.failedPercent > 0 {
			errors += " (and Valkey's: " + their.lastError + ")"
		}
		fmt.Printf("%s | %.0f | %.0f | %.1f | %s\n", name, their.rate, our.rate, their.rate/our.rate, errors)
	}
}

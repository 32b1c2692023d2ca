// Times small transfers, sent at a fixed rate, while a few connections do bulk work as fast as they can.
//
//	go run bulk-work.go --skein target/release/skein [--only REGEX] [--up "--delay 1ms"]
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const keys, wallets = 300000, 100000

var (
	skein  = flag.String("skein", "skein", "the program")
	parent = flag.String("dir", os.TempDir(), "where the cluster keeps its data")
	port   = flag.Int("port", 18000, "the first of 100 ports")
	up     = flag.String("up", "--delay 1ms", "more options for `skein up`")
	only   = flag.String("only", "", "a pattern for the phases")
	length = flag.Duration("for", 3*time.Second, "the length of a phase")
	rate   = flag.Int("rate", 2000, "transfers a second")
	each   = flag.Int("each", 2, "connections for each kind of bulk work")
	size   = flag.Int("size", 100, "the size of a value")
	noise  = make([]byte, 16<<20)
	nodes  []string
	failed atomic.Int64
)

type conn struct {
	net.Conn
	r   *bufio.Reader
	out []byte
	n   int
}

func must[T any](it T, err error) T {
	if err != nil {
		panic(err)
	}
	return it
}

func dial(address string) *conn {
	c := must(net.Dial("tcp", address))
	return &conn{Conn: c, r: bufio.NewReaderSize(c, 64<<10)}
}

func (c *conn) add(words ...string) {
	c.n++
	c.out = append(strconv.AppendInt(append(c.out, '*'), int64(len(words)), 10), "\r\n"...)
	for _, word := range words {
		c.out = append(strconv.AppendInt(append(c.out, '$'), int64(len(word)), 10), "\r\n"...)
		c.out = append(append(c.out, word...), "\r\n"...)
	}
}

// Appends the reply's strings and numbers to `all`, if there is one.
func (c *conn) read(all *[]string) {
	line := must(c.r.ReadSlice('\n'))
	text := string(line[1 : len(line)-2])
	n, _ := strconv.Atoi(text)
	switch {
	case line[0] == '-':
		failed.Add(1)
	case line[0] == '*':
		for ; n > 0; n-- {
			c.read(all)
		}
	case line[0] == '$' && n >= 0 && all == nil:
		c.r.Discard(n + 2)
	case line[0] == '$' && n >= 0:
		body := make([]byte, n+2)
		io.ReadFull(c.r, body)
		*all = append(*all, string(body[:n]))
	case line[0] == ':' && all != nil:
		*all = append(*all, text)
	}
}

func (c *conn) flush(all *[]string) {
	written := make(chan bool)
	go func() { c.Write(c.out); close(written) }()
	for ; c.n > 0; c.n-- {
		c.read(all)
	}
	<-written
	c.out = c.out[:0]
}

func pick(prefix string, n int) string { return prefix + strconv.Itoa(rand.Intn(n)) }

func value() string {
	at := rand.Intn(len(noise) - *size)
	return string(noise[at : at+*size])
}

// One round of bulk work. It returns how many keys that has dealt with.
type bulk func(c *conn, cursor *string) int

func scan(c *conn, cursor *string) int {
	var page []string
	c.add("SCAN", *cursor, "COUNT", "5000")
	if c.flush(&page); len(page) == 0 {
		return 0
	}
	*cursor = page[0]
	return len(page) - 1
}

func reads(prefix string, among, n int) bulk {
	return func(c *conn, _ *string) int {
		for i := 0; i < n; i++ {
			c.add("GET", pick(prefix, among))
		}
		c.flush(nil)
		return n
	}
}

func writes(n int, isBlock bool) bulk {
	return func(c *conn, _ *string) int {
		if isBlock {
			c.add("MULTI")
		}
		for i := 0; i < n; i++ {
			c.add("SET", pick("k:", keys), value())
		}
		if isBlock {
			c.add("EXEC")
		}
		c.flush(nil)
		return n
	}
}

func phase(name string, kinds ...bulk) {
	if !regexp.MustCompile(*only).MatchString(name) {
		return
	}
	var group sync.WaitGroup
	var lock sync.Mutex
	var waits []time.Duration
	began, bySecond := time.Now(), make([][]time.Duration, *length/time.Second+1)
	done, due := make([]atomic.Int64, len(kinds)), make(chan time.Time, 1<<20)
	for i := 0; i < 360; i++ {
		c := dial(nodes[i%len(nodes)])
		group.Add(1)
		go func() {
			defer group.Done()
			defer c.Close()
			for at := range due {
				c.add("MULTI")
				c.add("DECRBY", pick("wallet:", wallets), "1")
				c.add("INCRBY", pick("wallet:", wallets), "1")
				c.add("EXEC")
				c.flush(nil)
				lock.Lock()
				waits = append(waits, time.Since(at))
				bySecond[at.Sub(began)/time.Second] = append(bySecond[at.Sub(began)/time.Second], time.Since(at))
				lock.Unlock()
			}
		}()
	}
	failed.Store(0)
	began = time.Now()
	for i := 0; i < len(kinds)**each; i++ {
		c, cursor := dial(nodes[i*4%len(nodes)]), "0"
		group.Add(1)
		go func() {
			defer group.Done()
			defer c.Close()
			for time.Since(began) < *length {
				done[i%len(kinds)].Add(int64(kinds[i%len(kinds)](c, &cursor)))
			}
		}()
	}
	for at := began; at.Sub(began) < *length; at = at.Add(time.Second / time.Duration(*rate)) {
		time.Sleep(time.Until(at))
		due <- at
	}
	close(due)
	group.Wait()
	slices.Sort(waits)
	ms := func(permille int) float64 { return waits[(len(waits)-1)*permille/1000].Seconds() * 1000 }
	fmt.Printf("%-13s p50 %5.1f p99 %5.1f max %5.1f errors %d thousand keys/s", name, ms(500), ms(990), ms(1000), failed.Load())
	for i := range done {
		fmt.Printf(" %.0f", float64(done[i].Load())/time.Since(began).Seconds()/1000)
	}
	fmt.Print("; p99 of each second")
	for _, waits = range bySecond[:*length/time.Second] {
		slices.Sort(waits)
		fmt.Printf(" %.0f", ms(990))
	}
	fmt.Println()
	time.Sleep(300 * time.Millisecond)
}

func main() {
	flag.Parse()
	rand.Read(noise)
	dir := must(os.MkdirTemp(*parent, "bulk"))
	defer os.RemoveAll(dir)
	must(exec.Command(*skein, append([]string{"up", "--dir", dir + "/c", "--port", fmt.Sprint(*port), "--detach"}, strings.Fields(*up)...)...).Output())
	defer exec.Command(*skein, "down", "--dir", dir+"/c").Run()
	status := must(exec.Command(*skein, "status", "--dir", dir+"/c", "--json").Output())
	for _, found := range regexp.MustCompile(`"client": ?"([^"]+)"`).FindAllSubmatch(status, -1) {
		nodes = append(nodes, string(found[1]))
	}
	c := dial(nodes[0])
	for i := 0; i < keys; i++ {
		c.add("SET", fmt.Sprint("k:", i), value())
		c.add("SET", fmt.Sprint("wallet:", i%wallets), "1000")
		if i%2000 == 1999 {
			c.flush(nil)
		}
	}
	time.Sleep(time.Second)
	phase("quiet")
	phase("scan", scan)
	phase("reads", reads("k:", keys, 10000))
	phase("wallets", reads("wallet:", wallets, 10000))
	phase("writes", writes(10000, false))
	phase("blocks-1000", writes(1000, true))
	phase("blocks-9000", writes(9000, true))
	phase("same-keys", func(c *conn, _ *string) int {
		c.add("MULTI")
		for i := 0; i < 2000; i++ {
			c.add("INCRBY", pick("wallet:", wallets), "0")
		}
		c.add("EXEC")
		c.flush(nil)
		return 2000
	})
	phase("all", scan, reads("k:", keys, 10000), writes(5000, true))
	phase("quiet-again")
}

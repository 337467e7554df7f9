package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const (
	accountCount  = 10_000
	zipfExponent  = 1.2
	maxOpenOrders = 2000
	// recentOutcomeCount is the number of the latest outcomes of each service that a fault reads again.
	recentOutcomeCount = 32
)

// outcome is a call whose wait has returned its final state.
type outcome struct {
	client *client
	id     string
}

// load starts orders at a fixed mean rate, whatever becomes of the earlier ones.
type load struct {
	cluster *cluster
	// clients has every goroutine that sends requests.
	clients    sync.WaitGroup
	orderCount atomic.Int64

	mutex          sync.Mutex
	recentOutcomes map[string][]outcome
}

// startOrders returns when done is closed. The orders continue until ctx ends.
func (l *load) startOrders(ctx context.Context, done <-chan struct{}) {
	random := rand.New(rand.NewPCG(l.cluster.seed, 0))
	accounts := rand.NewZipf(random, zipfExponent, 1, accountCount-1)
	slots := make(chan struct{}, maxOpenOrders)
	for next := time.Now(); ; next = next.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(l.cluster.orderRate))) {
		select {
		case <-done:
			return
		case <-time.After(time.Until(next)):
		}
		caller := services[random.IntN(len(services))]
		order := drawOrder(random, caller, fmt.Sprint("account", accounts.Uint64()))
		orderRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		select {
		case slots <- struct{}{}:
			c := l.newClient(caller, order)
			l.clients.Go(func() {
				defer func() { <-slots }()
				c.runOrder(ctx, orderRandom)
			})
		default:
		}
	}
}

func (l *load) newClient(service string, order history.Order) *client {
	order.Token = fmt.Sprint("order", l.orderCount.Add(1))
	return &client{load: l, hosts: l.cluster.listHosts(service), order: order}
}

func drawOrder(random *rand.Rand, caller, account string) history.Order {
	order := history.Order{Callee: history.GetOtherService(caller), Account: account, Fails: hasChance(random, 8), IsFlaky: hasChance(random, 5)}
	if hasChance(random, 15) {
		order.Callee = caller
	}
	switch percentile := random.IntN(100); {
	case percentile < 45:
		order.Method = history.Post
	case percentile < 55:
		order.Method = history.PostWithHook
	case percentile < 85:
		order.Method, order.Duration, order.DisablesCancel = history.Work, drawDuration(random, 0, 150*time.Millisecond), hasChance(random, 15)
	default:
		order.Method, order.Duration, order.SignalCount = history.Book, drawDuration(random, 0, time.Second), 2*random.IntN(2)
		order.Fails = hasChance(random, 25)
		if hasChance(random, 10) { // It spans several faults.
			order.Duration = drawDuration(random, 5*time.Second, 20*time.Second)
		}
	}
	return order
}

func (l *load) addOutcome(c *client, id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	service := c.hosts[0].Service
	l.recentOutcomes[service] = append(l.recentOutcomes[service], outcome{c, id})
}

func (l *load) listRecentOutcomes(service string) []outcome {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	outcomes := l.recentOutcomes[service]
	return outcomes[max(0, len(outcomes)-recentOutcomeCount):]
}

// readOutcomes starts 300 reads a second for duration, each of one of outcomes, at any node and in any way.
func (l *load) readOutcomes(ctx context.Context, outcomes []outcome, duration time.Duration) error {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		if len(outcomes) > 0 {
			read := outcomes[rand.IntN(len(outcomes))]
			l.clients.Go(func() {
				read.client.send(ctx, read.client.pickHost(), history.Request{Kind: pickReadKind(), CallID: read.id})
			})
		}
		if err := sleep(ctx, time.Second/300); err != nil {
			return err
		}
	}
	return nil
}

func hasChance(random *rand.Rand, percent int) bool { return random.IntN(100) < percent }

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

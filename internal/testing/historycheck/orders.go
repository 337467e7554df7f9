package main

import (
	"context"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// runOrder makes the order's call, and follows it to its end.
func (c *client) runOrder(ctx context.Context, random *rand.Rand) {
	var request history.Request
	if c.order.Method == history.Work && hasChance(random, 20) {
		request.CallTimeout = drawDuration(random, time.Millisecond, 2*c.order.Duration+2*time.Millisecond)
	}
	var id string
	if hasChance(random, 45) {
		id = c.callInTransaction(ctx, random, request)
	} else {
		id = c.submitOrder(ctx, random, request)
	}
	if id == "" {
		return
	}
	cancels := hasChance(random, 20)
	if c.followCall(ctx, random, id, cancels, c.order.SignalCount) == history.Failed && !cancels {
		c.redriveCall(ctx, random, id)
	}
}

// callInTransaction returns the id of the call if its commit is confirmed. collectRows finds the others that have committed.
func (c *client) callInTransaction(ctx context.Context, random *rand.Rand, request history.Request) string {
	request.Kind, request.RollsBack, request.SetsTimer = history.Call, hasChance(random, 8), hasChance(random, 10)
	request.IsOrdered = c.order.Method != history.Book && hasChance(random, 20)
	response := c.send(ctx, c.pickHost(), request)
	if response.ErrorCode == history.RolledBack && sleep(ctx, drawDuration(random, 0, 3*time.Second)) == nil {
		c.sendAnywhere(ctx, history.Request{Kind: history.GetStatus, CallID: response.CallID})
	}
	if response.ErrorCode != "" {
		return ""
	}
	return response.CallID
}

// submitOrder also submits some orders again: at the same time, much later, or with another request.
func (c *client) submitOrder(ctx context.Context, random *rand.Rand, request history.Request) string {
	c.instance = getKeyOwner(c.hosts[0].Service, c.order.Token)
	if hasChance(random, 15) {
		c.load.clients.Go(func() { c.sendUntilAnswered(ctx, request, history.Submit) })
	}
	if c.order.SignalCount == 0 && hasChance(random, 25) {
		c.sendUntilAnswered(ctx, request, history.SubmitAndWait)
	}
	id := c.sendUntilAnswered(ctx, request, history.Submit).CallID
	if hasChance(random, 20) {
		repetition := request
		if repetition.IsConflicting = hasChance(random, 25); repetition.IsConflicting {
			repetition.Order = c.order
			repetition.Order.Duration++
		}
		c.startAfter(ctx, drawDuration(random, 0, 20*time.Second), func() { c.sendUntilAnswered(ctx, repetition, history.Submit) })
	}
	return id
}

func (c *client) startAfter(ctx context.Context, delay time.Duration, send func()) {
	c.load.clients.Go(func() {
		if sleep(ctx, delay) == nil {
			send()
		}
	})
}

// followCall waits for the call while other goroutines read, signal and cancel it, and returns its final state or "".
func (c *client) followCall(ctx context.Context, random *rand.Rand, id string, cancels bool, signalCount int) history.State {
	expectedDuration := c.order.Duration + 10*time.Millisecond
	for range random.IntN(3) {
		c.startAfter(ctx, drawDuration(random, 0, expectedDuration), func() { c.readCall(ctx, id) })
	}
	if cancels {
		for range 1 + random.IntN(5)/4 {
			c.startAfter(ctx, drawDuration(random, 0, expectedDuration*3/2), func() { c.cancelCall(ctx, id) })
		}
	} else if hasChance(random, 3) {
		c.load.clients.Go(func() {
			c.waitForCancel(ctx, c.sendAnywhere(ctx, history.Request{Kind: history.LocalCancel, CallID: id, RollsBack: true}))
		})
	}
	if !cancels || hasChance(random, 50) { // Otherwise only the cancel can end a run that waits for signals.
		c.sendSignals(ctx, id, signalCount)
	}
	response := c.sendUntilAnswered(ctx, history.Request{CallID: id}, history.WaitAt, history.LocalWait)
	if response.GetFinalState() == "" {
		return ""
	}
	c.load.addOutcome(c, id)
	c.startAfter(ctx, 0, func() { c.readCall(ctx, id) })
	c.startAfter(ctx, drawDuration(random, 0, 5*time.Second), func() { c.readCall(ctx, id) })
	if hasChance(random, 40) {
		c.startAfter(ctx, 0, func() { c.sendAnywhere(ctx, history.Request{Kind: history.Query}) })
	}
	return response.GetFinalState()
}

func (c *client) readCall(ctx context.Context, id string) {
	c.sendAnywhere(ctx, history.Request{Kind: pickReadKind(), CallID: id})
}

// sendSignals sends each signal twice with one key.
func (c *client) sendSignals(ctx context.Context, id string, signalCount int) {
	for index := range 2 * signalCount {
		c.sendUntilAnswered(ctx, history.Request{CallID: id, SignalIndex: index / 2}, history.SubmitSignal)
	}
}

func (c *client) cancelCall(ctx context.Context, id string) {
	response := c.sendUntilAnswered(ctx, history.Request{CallID: id}, history.Cancel, history.LocalCancel)
	c.startAfter(ctx, 0, func() { c.readCall(ctx, id) })
	if c.waitForCancel(ctx, response) != "" {
		c.load.addOutcome(c, id)
		c.readCall(ctx, id)
		c.startAfter(ctx, rand.N(3*time.Second), func() { c.waitForCancel(ctx, response) })
	}
}

func (c *client) waitForCancel(ctx context.Context, cancel history.Response) history.State {
	if cancel.ErrorCode != "" && cancel.ErrorCode != history.RolledBack {
		return ""
	}
	request := history.Request{CallID: cancel.CancelID.CallID, CancelID: cancel.CancelID}
	response := c.sendUntilAnswered(ctx, request, history.WaitCancel, history.LocalWaitCancel)
	return response.GetFinalState()
}

// redriveCall repairs the order, and re-drives its failed call twice at the same time.
func (c *client) redriveCall(ctx context.Context, random *rand.Rand, id string) {
	if err := os.WriteFile(filepath.Join(c.hosts[0].RepairDirectory, c.order.Token), nil, 0o600); err != nil {
		log.Print(err)
		return
	}
	var racer sync.WaitGroup
	racer.Go(func() { c.sendUntilAnswered(ctx, history.Request{CallID: id}, history.Redrive) })
	response := c.sendUntilAnswered(ctx, history.Request{CallID: id}, history.Redrive)
	racer.Wait()
	if response.ErrorCode == "" {
		c.followCall(ctx, random, response.CallID, hasChance(random, 20), 0)
	}
}

package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const customsRetryDelay = 200 * time.Millisecond

// faultCodes are those of a full disk and of a kernel that has stopped. The cluster checks that a fault explains the latter.
var faultCodes = []callkernel.Code{
	callkernel.CodeDiskFull, callkernel.CodeStopped, callkernel.CodeSyncFailed, callkernel.CodeStorageFailed, callkernel.CodeCorrupt,
}

// reviewClient calls reviewShipment and sends its signals, each until it is acknowledged and sometimes again.
type reviewClient struct {
	*customs
	request review
	options []callkernel.CallOption
	// The first earlyCount of noteCount signals commit with the call, where that is possible.
	noteCount, earlyCount int
	// cancelAfter is the number of the signal that a cancel follows at once, or 0.
	cancelAfter int
	id          callkernel.CallID
	isDone      bool
}

func (c *customs) newReviewClient(key int) *reviewClient {
	random := c.Random()
	drawDuration := func() time.Duration {
		return world.DrawElement(random, 0, world.DrawLogUniform(random, time.Millisecond, 10*time.Second))
	}
	client := &reviewClient{customs: c, request: review{key, drawDuration(), drawDuration(), drawDuration()}, noteCount: 1 + random.IntN(6)}
	client.earlyCount = random.IntN(min(client.noteCount, 2) + 1)
	if random.IntN(4) == 0 {
		client.cancelAfter = 1 + random.IntN(client.noteCount)
	}
	if random.IntN(8) == 0 {
		client.options = append(client.options, callkernel.WithDelay(drawDuration()))
	}
	if c.isSharded && random.IntN(2) == 0 {
		client.options = append(client.options, callkernel.WithRoutingKey(strconv.Itoa(key)))
	}
	return client
}

// retryRequest runs request in a process of the calling service, until it returns without a fault.
func (c *customs) retryRequest(request func(context.Context, *cluster.Process) error) error {
	return c.retryRequestAt(c.callers, request)
}

func (c *customs) retryRequestAt(instances []*cluster.Instance, request func(context.Context, *cluster.Process) error) error {
	for ; c.Controller().IsAlive(); c.Sleep(customsRetryDelay) {
		instance := world.DrawElement(c.Random(), instances...)
		process := instance.Process
		if process == nil || process.Node == nil && !process.IsServing() {
			continue
		}
		err := callkernel.ErrStopped // It stays if a kill unwinds request.
		finished := c.Controller().NewSignal()
		process.Go(func() {
			defer finished.Notify()
			err = request(process.Context(), process)
		})
		_ = finished.Wait(c.Controller().Context()) // The loop ends with the controller.
		if process.IsAlive() && !slices.Contains(faultCodes, callkernel.GetCode(err)) {
			return err
		}
	}
	return nil
}

func (c *reviewClient) submitCall(ctx context.Context, process *cluster.Process) (err error) {
	key := strconv.Itoa(c.request.Key)
	if process.Node != nil {
		c.id, err = reviewShipment.Submit(ctx, process.Node, key, c.request, c.options...)
		return err
	}
	return process.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		c.id, err = reviewShipment.Call(ctx, tx, c.request, append(slices.Clip(c.options), callkernel.WithIdempotencyKey(key))...)
		for number := 1; number <= c.earlyCount && err == nil; number++ {
			signal, note := c.getNote(number)
			err = signal.SendWithKey(ctx, tx, c.id, strconv.Itoa(number), note)
		}
		return err
	})
}

func (c *reviewClient) getNote(number int) (*callkernel.Signal[reviewNote], reviewNote) {
	return reviewSignals[(c.request.Key+number/2)%len(reviewSignals)], reviewNote{Number: number, IsLast: number == c.noteCount}
}

func (c *reviewClient) sendNote(number int) error {
	signal, note := c.getNote(number)
	return c.retryRequest(func(ctx context.Context, process *cluster.Process) error {
		if process.Node != nil {
			return signal.Submit(ctx, process.Node, c.id, strconv.Itoa(number), note)
		}
		return process.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return signal.SendWithKey(ctx, tx, c.id, strconv.Itoa(number), note)
		})
	})
}

func (c *reviewClient) cancelCall(ctx context.Context, process *cluster.Process) (err error) {
	if process.Node != nil {
		_, err = process.Node.Cancel(ctx, c.id)
		return err
	}
	return process.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.Cancel(ctx, c.id)
		return err
	})
}

func (c *reviewClient) sendNotes() error {
	for number := 1; number <= c.noteCount; number++ {
		// A pause of the timeout makes the two race.
		randomPause := world.DrawLogUniform(c.Random(), time.Millisecond, 20*time.Second)
		c.Sleep(world.DrawElement(c.Random(), 0, c.request.Timeout, c.request.ContextTimeout, randomPause))
		err := c.sendNote(number)
		if errors.Is(err, callkernel.ErrCallFinished) && c.cancelAfter != 0 && c.cancelAfter < number {
			c.Counters["signal_after_cancel"]++
			return nil
		}
		if err == nil && c.Random().IntN(4) == 0 {
			err = c.sendNote(1 + c.Random().IntN(number))
		}
		if err == nil && number == c.cancelAfter {
			err = c.retryRequest(c.cancelCall)
		}
		if err != nil {
			return fmt.Errorf("signal %d: %w", number, err)
		}
	}
	return nil
}

// performReview requires the call to be done with every signal, unless its cancel has stopped it.
func (c *reviewClient) performReview() error {
	if err := c.retryRequest(c.submitCall); err != nil {
		return err
	}
	if err := c.sendNotes(); err != nil {
		return err
	}
	var numbers []int
	err := c.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
		if process.Node != nil {
			numbers, err = reviewShipment.WaitAt(ctx, process.Node, c.id)
		} else {
			numbers, err = reviewShipment.Wait(ctx, process.Kernel, c.id)
		}
		return err
	})
	switch c.isDone = err == nil; {
	case c.isDone && len(numbers) != c.noteCount:
		return fmt.Errorf("the handler has received the signals %v of %d", numbers, c.noteCount)
	case c.cancelAfter == c.noteCount && c.isDone:
		c.Counters["signal_before_cancel"]++
	case c.cancelAfter != 0 && errors.Is(err, callkernel.ErrCancelled):
		return nil
	}
	return err
}

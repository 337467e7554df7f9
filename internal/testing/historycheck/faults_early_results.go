package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const burstSize = 24

// earlyResultFaults remove a leader between the return of a wait and the commit of that outcome. Its successor cannot reach the
// callee, so it has only the open record, which no read may show.
var earlyResultFaults = faultSet{
	"early_result_partition": func(ctx context.Context, i *injection) error {
		return i.takeOverAfterEarlyResults(ctx, 0, func() error { return nil })
	},
	"early_result_two_takeovers": func(ctx context.Context, i *injection) error {
		return i.takeOverAfterEarlyResults(ctx, 0, func() error { return i.killNodes(ctx, i.siblings[:1+i.random.IntN(len(i.siblings))]) })
	},
	"early_result_callee_killed": func(ctx context.Context, i *injection) error {
		return i.takeOverAfterEarlyResults(ctx, 0, func() error { return i.killNodes(ctx, i.peers) })
	},
	"early_result_power_loss_all": func(ctx context.Context, i *injection) error {
		return i.takeOverAfterEarlyResults(ctx, 0, func() error { return i.cutPower(ctx, i.own, func() error { return nil }) })
	},
	"early_result_empty_disk": func(ctx context.Context, i *injection) error {
		return i.takeOverAfterEarlyResults(ctx, 0, func() error { return emptyDisk(ctx, i) })
	},
	"early_result_kill": func(ctx context.Context, i *injection) error {
		return i.takeOverAfterEarlyResults(ctx, syscall.SIGKILL, func() error { return i.killNodes(ctx, i.victim) })
	},
	"early_result_pause": func(ctx context.Context, i *injection) error {
		return i.takeOverAfterEarlyResults(ctx, syscall.SIGSTOP, i.victim[0].resume)
	},
}

// takeOverAfterEarlyResults binds calls at the victim while their callees are paused. It cuts the siblings off from the callees,
// and resumes those. With a signal, the victim sends that to itself when a wait returns. Without one, it is cut off from its siblings,
// so it can commit no outcome. The outcomes are read everywhere before, during and after secondFault, and once more after the partition.
func (i *injection) takeOverAfterEarlyResults(ctx context.Context, signal syscall.Signal, secondFault func() error) error {
	if err := i.selectLeader(ctx); err != nil {
		return err
	}
	rules, minority := cutLinks(i.siblings, i.peers), []*host(nil)
	if signal == 0 {
		rules, minority = append(rules, cutLinks(i.victim, i.siblings)...), i.victim
	}
	if err := applyToHosts(i.peers, (*host).pause); err != nil {
		return err
	}
	listOutcomes := i.startBurst(ctx, signal)
	readOutcomes := func() error {
		return i.load.readOutcomes(ctx, listOutcomes(), drawDuration(i.random, 2*time.Second, 4*time.Second))
	}
	waitForOutcomes := func() error {
		err := sleep(ctx, 400*time.Millisecond)
		log.Printf("%d waits have returned at %s", len(listOutcomes()), i.victim[0].Name)
		return err
	}
	return runSteps(
		func() error { return sleep(ctx, 150*time.Millisecond) },
		func() error {
			return i.network.runWithRules(ctx, rules, i.buildOutage(minority, func() error {
				return runSteps(buildStep(i.peers, (*host).resume), waitForOutcomes, readOutcomes, secondFault, readOutcomes)
			}))
		},
		readOutcomes,
		// A victim whose waits have returned late sends its signal only now.
		func() error { return i.ensureVictimRuns(signal) },
		func() error { return i.waitUntilReady(ctx, i.peers) })
}

func (i *injection) ensureVictimRuns(signal syscall.Signal) error {
	h := i.victim[0]
	if signal != syscall.SIGKILL {
		return h.resume()
	}
	select {
	case <-h.exited:
		return h.start()
	default:
		return nil
	}
}

// selectLeader makes the victim a host that runs an instance.
func (i *injection) selectLeader(ctx context.Context) error {
	for index, h := range i.own {
		probe := i.load.newClient(i.service, history.Order{Callee: i.service, Method: history.Post, Account: "probe"})
		if probe.send(ctx, h, history.Request{Kind: history.Call, RollsBack: true}).ErrorCode == history.RolledBack {
			i.own[0], i.own[index] = i.own[index], i.own[0]
			break
		}
	}
	return ctx.Err()
}

// startBurst makes calls at the victim, and waits for them there. It returns a function that lists the outcomes so far.
func (i *injection) startBurst(ctx context.Context, signal syscall.Signal) (listOutcomes func() []outcome) {
	var (
		mutex    sync.Mutex
		outcomes []outcome
	)
	victim := i.victim[0]
	for index := range burstSize {
		order := history.Order{
			Callee: history.GetOtherService(i.service), Method: history.Post, Account: fmt.Sprint("account", index), Fails: hasChance(i.random, 20),
		}
		cancels := hasChance(i.random, 30)
		if cancels {
			order.Method, order.Duration = history.Work, drawDuration(i.random, 0, 20*time.Millisecond)
		}
		c := i.load.newClient(i.service, order)
		wait := history.Request{Kind: history.LocalWait}
		if index == burstSize/2 {
			wait.ProcessSignal = signal
		}
		i.load.clients.Go(func() {
			created := c.send(ctx, victim, history.Request{Kind: history.Call})
			if created.ErrorCode != "" {
				return
			}
			wait.CallID = created.CallID
			if cancels {
				if cancel := c.send(ctx, victim, history.Request{Kind: history.LocalCancel, CallID: created.CallID}); cancel.ErrorCode == "" {
					wait.Kind, wait.CancelID = history.LocalWaitCancel, cancel.CancelID
				}
			}
			if response := c.send(ctx, victim, wait); response.GetFinalState() != "" {
				mutex.Lock()
				outcomes = append(outcomes, outcome{c, created.CallID})
				mutex.Unlock()
			}
			wait.ProcessSignal = 0
			// A cancel or a second wait at the successor must agree with the returned outcome.
			if index%3 == 0 && sleep(ctx, 2*time.Second) == nil {
				c.cancelCall(ctx, created.CallID)
			}
			c.sendUntilAnswered(ctx, wait, wait.Kind)
		})
	}
	return func() []outcome {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(outcomes)
	}
}

package main

import (
	"context"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

var processFaults = faultSet{
	"kill":          killOneNode,
	"kill_majority": func(ctx context.Context, i *injection) error { return i.killNodes(ctx, i.siblings) },
	"kill_all":      func(ctx context.Context, i *injection) error { return i.killNodes(ctx, i.own) },
	"kill_in_turn":  killNodesInTurn,
	"shutdown":      shutDownNode,
	"pause": func(ctx context.Context, i *injection) error {
		return i.pauseNodes(ctx, i.victim, 200*time.Millisecond, 5*time.Second)
	},
	"pause_majority": func(ctx context.Context, i *injection) error {
		return i.pauseNodes(ctx, i.siblings, time.Second, 4*time.Second)
	},
}

// lateDuplicateFaults hold the messages of a leader until the calls that they name have finished under its successor and expired.
var lateDuplicateFaults = faultSet{
	"long_pause": func(ctx context.Context, i *injection) error {
		return i.pauseNodes(ctx, i.victim, 8*time.Second, 12*time.Second)
	},
	"long_output_stall": func(ctx context.Context, i *injection) error {
		return i.network.runWithRules(ctx, dropPackets(i.victim, i.listOtherHosts(i.victim), 100), i.buildReads(ctx, 6*time.Second, 12*time.Second))
	},
	"old_disk": rollBackDisk,
}

func killOneNode(ctx context.Context, i *injection) error {
	kill := history.Fault{Service: i.service, Start: history.Now()}
	err := runSteps(i.victim[0].kill, i.buildReads(ctx, 2*time.Second, 4*time.Second))
	kill.End = history.Now()
	i.recorder.update(func(record *history.Record) { record.Kills = append(record.Kills, kill) })
	if err != nil {
		return err
	}
	return i.victim[0].start()
}

func (i *injection) killNodes(ctx context.Context, hosts []*host) error {
	return runSteps(buildStep(hosts, (*host).kill), i.buildReads(ctx, 0, 3*time.Second), buildStep(hosts, (*host).start))
}

// killNodesInTurn waits for no node to recover, so it also kills takeovers and starts.
func killNodesInTurn(ctx context.Context, i *injection) error {
	for range 6 {
		h := i.own[i.random.IntN(len(i.own))]
		if err := runSteps(h.kill, i.buildReads(ctx, 0, 300*time.Millisecond), h.start, i.buildReads(ctx, 0, 700*time.Millisecond)); err != nil {
			return err
		}
	}
	return nil
}

func shutDownNode(ctx context.Context, i *injection) error {
	h := i.victim[0]
	return runSteps(func() error { return h.stop(syscall.SIGTERM) }, i.buildReads(ctx, 0, 2*time.Second), h.start)
}

func (i *injection) pauseNodes(ctx context.Context, hosts []*host, minimum, maximum time.Duration) error {
	return runSteps(buildStep(hosts, (*host).pause), i.buildReads(ctx, minimum, maximum), buildStep(hosts, (*host).resume))
}

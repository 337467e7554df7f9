package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

func (f *restoreFlags) restoreInPlace(ctx context.Context, s *session, at time.Time) error {
	if s.serviceNames == nil && s.instanceNames == nil || len(s.services) != 1 || s.address != "" {
		return newExitError(exitUsage, "--in-place restores one service through all its nodes: pass --directory, and --service with exactly one")
	}
	restore := &servicewide.ServiceRestore{
		Service: s.services[0], Instances: s.selected, Options: base.RestoreOptions{At: at, AllowEarlier: f.allowsEarlier},
		Recovery: base.RecoverOptions{Timeout: s.timeout, Force: f.isForced}, Wait: f.wait,
	}
	stopProgress := s.showProgress(func() string {
		description, byteCount, totalBytes := restore.DescribeProgress()
		if byteCount < totalBytes {
			description += fmt.Sprintf(", %s of %s", humanize.IBytes(uint64(byteCount)), humanize.IBytes(uint64(totalBytes)))
		}
		return truncateCell(description)
	})
	report, err := restore.Run(ctx)
	if stopProgress(); err != nil && ctx.Err() != nil {
		return errRestoreInterrupted
	} else if err != nil {
		return err
	}
	if err := s.printResult(report, func(p *printer) { printRestoreReport(p, report) }); err != nil {
		return err
	}
	for _, instance := range report.Instances {
		if instance.Warning != "" {
			s.printNotice("%s", instance.Warning)
		}
	}
	for _, peer := range report.UnreachablePeers {
		s.printNotice("%s: %s", peer.Instance, peer.Error)
	}
	switch {
	case len(report.UnreachablePeers) > 0:
		return newExitError(exitUnreachable, "the service runs, but the report lacks the records of each unreachable peer; "+
			"repeat the command when all are back")
	case len(report.Unaccounted) > 0:
		return newExitError(exitFailure, "the service runs, but the report is incomplete; compare the business data of each unaccounted period")
	}
	return nil
}

func printRestoreReport(p *printer, report servicewide.RestoreReport) {
	p.printRow("INSTANCE", "RESTORED UNTIL", "INCARNATION")
	for _, instance := range report.Instances {
		p.printRow(instance.Instance, formatTime(instance.RestoredUntil), instance.Incarnation)
	}
	if len(report.Unaccounted) > 0 {
		p.printLine("")
		p.printRow("INSTANCE", "UNACCOUNTED PEER", "PERIOD", "CAUSE")
	}
	for _, period := range report.Unaccounted {
		p.printRow(period.Instance, period.Peer, formatPeriod(period.UnaccountedPeriod), period.Reason)
	}
	if len(report.Calls) > 0 {
		p.printLine("")
		p.printRow("FINDING", "CALL", "METHOD", "CALLER", "CALLEE", "STATE", "ROUTING KEY", "LABELS")
	}
	for _, call := range report.Calls {
		p.printRow(call.Finding, call.CallID, call.Method, call.Caller, call.Callee, call.State, call.RoutingKey, formatLabels(call.Labels))
	}
	p.printLine("")
	p.printLine("Service %s runs. Findings of lost or doubtful calls: %d.", report.Service, len(report.Calls))
	if count := len(report.EarlierCalls); count > 0 {
		p.printLine("Findings of earlier losses, which their reports have had: %d. --json lists them as earlier_calls.", count)
	}
	p.printLine("Work after the restored time that no other service has seen is lost, and in no list.")
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, name+"="+labels[name])
	}
	return strings.Join(pairs, ",")
}

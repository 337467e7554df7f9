package main

import (
	"cmp"
	"context"

	"github.com/dustin/go-humanize"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

func backUpService(ctx context.Context, s *session, args []string) (err error) {
	if err := s.checkServiceSelection(); err != nil {
		return err
	}
	var replies []adminapi.Reply[servicewide.BackupFile]
	s.runWithProgress("backup", func(operation servicewide.Operation) { replies, err = operation.BackUp(ctx, args[0]) })
	if err != nil {
		return err
	}
	failures := adminapi.ListFailures(replies)
	return cmp.Or(s.printResult(replies, func(p *printer) {
		var byteCount int64
		for _, reply := range replies {
			byteCount += reply.Result.ByteCount
		}
		p.printLine("Saved %d of %d instances to %s (%s).", len(replies)-len(failures), len(replies), args[0], humanize.IBytes(uint64(byteCount)))
	}), s.reportGroupedFailures(ctx, failures, "the backup is incomplete; repeat the command to continue it"))
}

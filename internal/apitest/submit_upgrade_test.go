package apitest_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestMarkupThatAnEarlierReleaseRefusesWaitsForTheUpgrade(t *testing.T) {
	s := newForwardingService(t, 1)
	s.environments[2].ReportedDatabaseFormat = record.SummaryFormat
	log := &logMatcher{text: "exceeds its limit with HTML escapes"}
	s.configs[0].Logger = slog.New(slog.NewTextHandler(log, nil))
	s.startNodes(allNodes)
	s.chargeAmount(0, "first", 1)
	upload := callkernel.NewMethod[string, int]("payments", "upload", callkernel.WithOptionalRoutingKey())
	result := runInBackground(func() error {
		_, err := upload.Submit(s.ctx, s.nodes[0], "key", strings.Repeat("<", 1<<20))
		return err
	})
	s.waitUntil("Submit waits or returns", func() bool { return log.hasMatch.Load() || len(result) > 0 })
	require.Empty(t, result)
	require.NoError(t, s.nodes[2].ShutdownForRestart(s.ctx))
	s.environments[2].ReportedDatabaseFormat = 0
	s.startNodes([]int{2})
	require.NoError(t, receiveValue(t, result))
}

package integration_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestErrorsDoNotRepeatLongText(t *testing.T) {
	t.Parallel()
	longText, node := strings.Repeat("1", 4<<20), kerneltest.NewCluster(t, "booking-1").Nodes[0]
	require.NoError(t, node.Open())
	callkernel.DeclareSchedule(node.Kernel, callkernel.Schedule{Name: "nightly", Cron: longText},
		callkernel.NewMethod[callkernel.Tick, int]("booking", "close"))
	_, idErr := callkernel.ParseCallID(longText)
	_, directoryErr := callkernel.NewDirectory(callkernel.Instance{Name: "a", Service: "b", Address: longText})
	for name, err := range map[string]error{
		"call id": idErr, "cancel id": new(callkernel.CancelID).UnmarshalText([]byte(longText)), "cron": node.Kernel.Start(t.Context()),
		"state": new(callkernel.State).UnmarshalText([]byte(longText)), "address": directoryErr,
	} {
		require.Error(t, err, name)
		require.Less(t, len(err.Error()), 10<<10, name)
	}
}

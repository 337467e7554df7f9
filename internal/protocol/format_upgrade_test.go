package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestRetentionClockContinuesFromTheLastCommitOfFormat6(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		m := newEditFixture().caller.machine
		m.formatVersion, m.now.Wall = undo.NewValue(record.SummaryFormat), m.now.Wall.Add(step)
		m.saveRetentionTime()
		expected := m.getRetentionTime()
		m.formatVersion = undo.NewValue(record.DecisionFormat)
		require.Equal(t, expected, m.getRetentionTime())
	}
}

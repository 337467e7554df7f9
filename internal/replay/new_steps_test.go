package replay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestIsUnrelatedStep(t *testing.T) {
	const epoch, build = 2, 7
	key := record.StepKey{Kind: record.ChildStep, Name: "charge"}
	newHistory := func(saved record.StepKey, savedBuild uint64) *History {
		return NewHistory([]record.Step{{StepKey: saved, Epoch: epoch - 1, Build: savedBuild}}, epoch, build, nil)
	}
	other := record.StepKey{Kind: record.ValueStep, Name: "other"}
	require.True(t, newHistory(other, build).IsUnrelatedStep(key))
	for _, saved := range []record.StepKey{key, record.GetErrorKey(key), {Kind: record.SleepStep, Name: key.Name}} {
		require.False(t, newHistory(saved, build).IsUnrelatedStep(key), "saved step %v", saved)
	}
	for _, names := range [][2]string{{key.Name, other.Name}, {other.Name, key.Name}} {
		history := newHistory(other, build)
		history.DeclareRenamed(names[0], names[1])
		require.False(t, history.IsUnrelatedStep(key), "rename %v", names)
	}

	history := newHistory(other, build+1)
	require.False(t, history.IsUnrelatedStep(key), "key may repeat the step of another executable")
	_, _, err := history.VisitStep(other)
	require.NoError(t, err)
	require.True(t, history.IsUnrelatedStep(key))
}

package membership

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDifferenceMergesLikeTheWholeRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		own, known := drawRecord(random), drawRecord(random)
		receiver, difference := known.Merge(drawRecord(random)), own.Subtract(known)
		require.NoError(t, difference.Validate())
		require.True(t, receiver.Merge(own).Equals(receiver.Merge(difference)), "%+v without %+v", own, known)
		require.Empty(t, own.Subtract(own).Nodes)
	}
}

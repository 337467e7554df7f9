package histogram

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantileIsACloseUpperBound(t *testing.T) {
	for duration := time.Microsecond; duration < 24*time.Hour; duration += duration/7 + 1 {
		var histogram Histogram
		histogram.Record(duration)
		require.Greater(t, histogram.Quantile(1), duration)
		require.LessOrEqual(t, histogram.Quantile(1), duration+duration/64+time.Microsecond)
	}
}

func TestMergeKeepsEveryDuration(t *testing.T) {
	var fast, slow Histogram
	require.Zero(t, fast.Quantile(0.99))
	for range 99 {
		fast.Record(time.Millisecond)
	}
	slow.Record(time.Second)
	fast.Merge(&slow)
	require.EqualValues(t, 100, fast.Count())
	require.InEpsilon(t, 1, fast.QuantileMilliseconds(0.99), 0.02)
	require.InEpsilon(t, 1000, fast.QuantileMilliseconds(0.991), 0.02)
}

func TestCountsSurviveJSON(t *testing.T) {
	expected := Counts{0, 1, 128, 1 << 40}
	content, err := json.Marshal(expected)
	require.NoError(t, err)
	var decoded Counts
	require.NoError(t, json.Unmarshal(content, &decoded))
	require.Equal(t, expected, decoded)
	require.ErrorContains(t, json.Unmarshal([]byte(`"gA=="`), &decoded), "invalid varint")
}

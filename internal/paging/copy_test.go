package paging_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/paging"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestInstancesShareNoRequestThatNextPageChanges(t *testing.T) {
	pager := paging.Pager[*int, int]{
		Scheduler: system.NewScheduler(), Instances: []string{"a", "b"}, Request: new(0),
		CopyRequest: func() (*int, error) { return new(0), nil },
		Fetch:       func(_ context.Context, page paging.Page[*int]) (int, error) { return *page.Request, nil },
		NextPage: func(offset *int, _ int) (*int, bool) {
			*offset++
			return offset, *offset < 3
		},
	}
	offsets := map[string][]int{}
	for pager.StartRequests(t.Context()); pager.HasActivePage(); pager.StartRequests(t.Context()) {
		instance, offset, err := pager.Next()
		require.NoError(t, err)
		offsets[instance] = append(offsets[instance], offset)
	}
	require.Equal(t, map[string][]int{"a": {0, 1, 2}, "b": {0, 1, 2}}, offsets)
	require.Zero(t, *pager.Request)
}

package paging

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestPagerReturnsEachPageOnceWithBoundedState(t *testing.T) {
	pager := Pager[int, int]{
		Scheduler: system.NewScheduler(),
		Fetch: func(_ context.Context, page Page[int]) (int, error) {
			if page == (Page[int]{"7", 1}) {
				return -1, errors.New("the instance is down")
			}
			return page.Request, nil
		},
		NextPage: func(request, _ int) (int, bool) { return request + 1, request < 2 },
	}
	expected, pages := map[string][]int{}, map[string][]int{}
	for index := range 3 * MaxActivePages {
		pager.Instances, expected[strconv.Itoa(index)] = append(pager.Instances, strconv.Itoa(index)), []int{0, 1, 2}
	}
	expected["7"] = []int{0, -1}
	for pager.StartRequests(t.Context()); pager.HasActivePage(); pager.StartRequests(t.Context()) {
		instance, response, err := pager.Next()
		assert.Equal(t, response < 0, err != nil)
		assert.LessOrEqual(t, len(pager.active)+len(pager.Continuations), MaxActivePages)
		pages[instance] = append(pages[instance], response)
	}
	assert.Equal(t, expected, pages)
}

func TestDiscardWaitsForActiveFetches(t *testing.T) {
	var endedCount atomic.Int32
	pager := Pager[int, int]{Scheduler: system.NewScheduler(), Instances: []string{"a", "b"}}
	pager.Fetch = func(ctx context.Context, _ Page[int]) (int, error) {
		<-ctx.Done()
		endedCount.Add(1)
		return 0, ctx.Err()
	}
	ctx, cancel := context.WithCancel(t.Context())
	pager.StartRequests(ctx)
	cancel()
	pager.DiscardActivePages()
	assert.EqualValues(t, 2, endedCount.Load())
}

package waitgraph

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// scheduledOrigin is the backoff of the traces of one Origin.
type scheduledOrigin struct {
	Origin
	dueAt time.Duration
	// waiter is the call from which the latest traceCount traces have started.
	waiter     base.CallID
	traceCount int
	index      int
}

// originHeap implements heap.Interface, earliest first.
type originHeap []*scheduledOrigin

func (h *originHeap) Len() int { return len(*h) }

func (h *originHeap) Less(i, j int) bool { return (*h)[i].dueAt < (*h)[j].dueAt }

func (h *originHeap) Swap(i, j int) {
	origins := *h
	origins[i], origins[j] = origins[j], origins[i]
	origins[i].index, origins[j].index = i, j
}

func (h *originHeap) Push(item any) {
	origin, _ := item.(*scheduledOrigin)
	origin.index = len(*h)
	*h = append(*h, origin)
}

func (h *originHeap) Pop() any {
	last := len(*h) - 1
	origin := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return origin
}

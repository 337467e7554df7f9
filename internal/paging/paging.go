// Package paging fetches the pages of a query from many instances, a bounded number at a time.
package paging

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// MaxActivePages bounds the pages that are being fetched or wait for Next, and so the instances that have begun and not ended.
const MaxActivePages = 16

// Page is a request to one instance.
type Page[Req any] struct {
	Instance string
	Request  Req
}

// Pager returns the pages in the order of their requests, which does not depend on timing. It is not safe for concurrent use.
type Pager[Req, Resp any] struct {
	Scheduler base.Scheduler
	// Fetch runs concurrently.
	Fetch func(ctx context.Context, page Page[Req]) (Resp, error)
	// NextPage is nil if each instance has one page.
	NextPage func(request Req, response Resp) (next Req, hasMore bool)
	// CopyRequest, if set, returns Request without shared memory. NextPage gets that, since it may change its argument.
	CopyRequest func() (Req, error)

	// Continuations are the next pages of instances that have begun. They are requested before those of Instances, with Request.
	Continuations []Page[Req]
	Instances     []string
	Request       Req

	active []*activePage[Req, Resp]
}

type activePage[Req, Resp any] struct {
	Page[Req]

	isFirst  bool
	fetched  base.Signal
	response Resp
	err      error
}

// StartRequests requests further pages, up to MaxActivePages.
func (p *Pager[Req, Resp]) StartRequests(ctx context.Context) {
	for len(p.active) < MaxActivePages && len(p.Continuations)+len(p.Instances) > 0 {
		started := &activePage[Req, Resp]{fetched: p.Scheduler.NewSignal()}
		if len(p.Continuations) > 0 {
			started.Page, p.Continuations = p.Continuations[0], p.Continuations[1:]
		} else {
			started.Page, started.isFirst, p.Instances = Page[Req]{p.Instances[0], p.Request}, true, p.Instances[1:]
		}
		p.active = append(p.active, started)
		p.Scheduler.Go(func() {
			defer started.fetched.Notify()
			started.response, started.err = p.Fetch(ctx, started.Page)
		})
	}
}

// HasActivePage reports whether Next has a page to wait for.
func (p *Pager[Req, Resp]) HasActivePage() bool { return len(p.active) > 0 }

// Next waits for the oldest active page. After an error, its instance has no further one.
func (p *Pager[Req, Resp]) Next() (instance string, response Resp, _ error) {
	page := p.waitForOldest()
	if page.err == nil && p.NextPage != nil && page.isFirst && p.CopyRequest != nil {
		page.Request, page.err = p.CopyRequest()
	}
	if page.err == nil && p.NextPage != nil {
		if next, hasMore := p.NextPage(page.Request, page.response); hasMore {
			p.Continuations = append(p.Continuations, Page[Req]{page.Instance, next})
		}
	}
	return page.Instance, page.response, page.err
}

// DiscardActivePages returns once no Fetch runs. The context of StartRequests should have ended.
func (p *Pager[Req, Resp]) DiscardActivePages() {
	for p.HasActivePage() {
		p.waitForOldest()
	}
}

func (p *Pager[Req, Resp]) waitForOldest() *activePage[Req, Resp] {
	page := p.active[0]
	p.active = slices.Delete(p.active, 0, 1)
	_ = page.fetched.Wait(context.Background()) // Fetch ends with its own context.
	return page
}

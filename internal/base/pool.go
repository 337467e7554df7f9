package base

import "sync"

// Pool is a typed sync.Pool. The zero value is ready for use.
type Pool[T any] struct{ pool sync.Pool }

// Get returns a value as it was passed to Put, or a new zero value.
func (p *Pool[T]) Get() *T {
	if value, ok := p.pool.Get().(*T); ok {
		return value
	}
	return new(T)
}

// Put offers value for reuse. Nothing may refer to it any longer.
func (p *Pool[T]) Put(value *T) { p.pool.Put(value) }

// BoundedPool is a Pool for a few large values that pass between goroutines. A sync.Pool would lose most of
// them, since it keeps one per processor and drops it at a garbage collection.
type BoundedPool[T any] struct {
	// Limit is the number of values that the pool keeps at most.
	Limit int

	mutex  sync.Mutex
	values []*T
}

// Get returns the value that was last passed to Put, or a new zero value.
func (p *BoundedPool[T]) Get() (value *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.values) - 1
	if last < 0 {
		return new(T)
	}
	value, p.values[last], p.values = p.values[last], nil, p.values[:last]
	return value
}

// Put offers value for reuse. Nothing may refer to it any longer.
func (p *BoundedPool[T]) Put(value *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.values) < p.Limit {
		p.values = append(p.values, value)
	}
}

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

// FreeList is a stack of values for reuse. Unlike a Pool, it is deterministic, and not safe for concurrent use.
type FreeList[T any] []*T

// Get returns the value that Put has kept last, or a new zero value.
func (l *FreeList[T]) Get() *T {
	last := len(*l) - 1
	if last < 0 {
		return new(T)
	}
	value := (*l)[last]
	(*l)[last] = nil
	*l = (*l)[:last]
	return value
}

// Put keeps value, to which nothing else may refer, unless l has limit values.
func (l *FreeList[T]) Put(value *T, limit int) (isKept bool) {
	if len(*l) >= limit {
		return false
	}
	*l = append(*l, value)
	return true
}

// BoundedPool is a Pool for a few large values that pass between goroutines. A sync.Pool would lose most of
// them, since it keeps one per processor and drops it at a garbage collection.
type BoundedPool[T any] struct {
	// Limit is the number of values that the pool keeps at most.
	Limit int

	mutex  sync.Mutex
	values FreeList[T]
}

// Get returns the value that was last passed to Put, or a new zero value.
func (p *BoundedPool[T]) Get() *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.values.Get()
}

// Put offers value for reuse. Nothing may refer to it any longer.
func (p *BoundedPool[T]) Put(value *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.values.Put(value, p.Limit)
}

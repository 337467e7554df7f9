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

package engine

import "github.com/gulmarfreight/callkernel/internal/base"

// wakeUps holds the operations that a batch has completed. It supports one engine per process.
var wakeUps struct {
	isDeferred bool
	operations []*operation
}

func getChainLength() int {
	for letter, length := range map[byte]int{'a': 1, 'b': 16, 'c': 1000} {
		if base.Experiments[letter] {
			return length
		}
	}
	return 0
}

var chainLength = getChainLength()

// wakeSubmitters wakes the first task of each chain, which wakes the next.
func wakeSubmitters() {
	wakeUps.isDeferred = false
	for rest := wakeUps.operations; len(rest) > 0; rest = rest[min(len(rest), chainLength):] {
		for index := 1; index < min(len(rest), chainLength); index++ {
			rest[index-1].nextSignal = rest[index].signal
		}
		rest[0].signal.Notify()
	}
	wakeUps.operations = wakeUps.operations[:0]
}

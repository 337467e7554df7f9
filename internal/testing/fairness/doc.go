// Package fairness tests, in the simulator's virtual time, that slow functions, long waits and bursts delay no unrelated call.
package fairness

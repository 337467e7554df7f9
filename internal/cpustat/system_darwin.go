package cpustat

import "errors"

// ReadTimes is supported only on Linux.
func ReadTimes() (Times, error) { return Times{}, errors.ErrUnsupported }

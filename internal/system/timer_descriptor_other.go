//go:build !linux

package system

import "errors"

func openTimerDescriptor() (timerDescriptor, error) { return nil, errors.ErrUnsupported }

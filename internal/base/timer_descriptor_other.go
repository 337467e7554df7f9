//go:build !linux

package base

import "errors"

func openTimerDescriptor() (timerDescriptor, error) { return nil, errors.ErrUnsupported }

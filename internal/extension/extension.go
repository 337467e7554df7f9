// Package extension gives the optional packages of this module access to the internals of a Method and a Kernel. Package callkernel sets
// its variables. A parameter of type any has a type of that package, which this one cannot import.
package extension

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Method works on the encoded payloads of a callkernel.Method.
type Method[Req, Resp any] struct {
	Name base.MethodName
	// FillCall takes a []callkernel.CallOption.
	FillCall       func(call *protocol.CallRequest, request Req, options any) error
	DecodeRequest  func(payload []byte) (Req, error)
	EncodeResponse func(response Resp, handlerErr error) ([]byte, error)
	DecodeResponse func(payload []byte) (Resp, error)
	// RegisterHandler takes a *callkernel.Kernel and a []callkernel.HandlerOption. handler must have no effect unless its run is done.
	RegisterHandler    func(kernel any, defaultConcurrencyLimit int, options any, handler engine.LongHandler)
	RegisterResultHook func(kernel any, hook engine.ResultHook)
}

var (
	// UnwrapMethod returns the Method of a *callkernel.Method.
	UnwrapMethod func(method any) any
	// UnwrapKernel takes a *callkernel.Kernel.
	UnwrapKernel func(kernel any) *node.Kernel
)

package callkernel

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/extension"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

func init() {
	extension.UnwrapKernel = func(kernel any) *node.Kernel { return kernel.(*Kernel).engine }
	extension.UnwrapMethod = func(method any) any { return method.(interface{ buildExtension() any }).buildExtension() }
}

func (m *Method[Req, Resp]) buildExtension() any {
	return extension.Method[Req, Resp]{
		Name: m.name, DecodeRequest: m.decodeRequest, EncodeResponse: m.encodeResponse,
		FillCall: func(call *protocol.CallRequest, request Req, options any) error {
			return m.fillCall(call, request, options.([]CallOption))
		},
		DecodeResponse: func(payload []byte) (Resp, error) { return decodePayload[Resp](m.options.codec, "response", payload) },
		RegisterHandler: func(kernel any, defaultConcurrencyLimit int, options any, handler engine.LongHandler) {
			setDefault := func(policy *protocol.Policy) {
				policy.ConcurrencyLimit, policy.IsTransactional = cmp.Or(policy.ConcurrencyLimit, defaultConcurrencyLimit), true
			}
			m.register(kernel.(*Kernel), append([]HandlerOption{setDefault}, options.([]HandlerOption)...), handler == nil, handler)
		},
		RegisterResultHook: func(kernel any, hook engine.ResultHook) {
			kernel.(*Kernel).responseCheckers.Store(m.String(), m)
			m.register(kernel.(*Kernel), nil, false, hook)
		},
	}
}

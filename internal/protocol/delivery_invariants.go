package protocol

import (
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/protocol/flowcontrol"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// checkDelivery checks the components session, flowcontrol and routing against the calls that use them.
func (m *Machine) checkDelivery() error {
	heldCredit, cancelCounts := map[*window][wire.LaneCount]wire.Credit{}, map[*window]int{}
	express := map[*window]flowcontrol.Express{}
	for _, c := range m.calls {
		counted := express[c.credit.window]
		c.credit.countIn(&counted, 1)
		express[c.credit.window] = counted
		held := heldCredit[c.credit.window]
		held[c.credit.lane] = held[c.credit.lane].Add(wire.Credit{Calls: 1, Bytes: c.credit.bytes})
		heldCredit[c.credit.window] = held
		cancelCounts[c.delivery.cancelWindow]++
	}
	errs := []error{m.backlog.CheckInvariants()}
	for _, target := range listByMethod(m.getMethodSet()) {
		errs = append(errs, target.admission.CheckInvariants(m.creditLimits))
	}
	for _, p := range m.listPeers() {
		s := p.session
		err := p.dialer.CheckInvariants(s != nil)
		if s != nil {
			err = errors.Join(err, s.outbox.CheckInvariants(), s.prober.CheckInvariants(s.probeTimer.isArmed()))
			for _, target := range listByMethod(s.windows) {
				w := s.windows[target]
				err = errors.Join(err, w.CheckInvariants(heldCredit[w]), w.cancels.CheckInvariants(cancelCounts[w]), w.Express.CheckInvariants(express[w]))
			}
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("peer %s: %w", p.name, err))
		}
	}
	return errors.Join(errs...)
}

func (m *Machine) getMethodSet() map[*method]bool {
	methods := make(map[*method]bool, len(m.methods))
	for _, target := range m.methods {
		methods[target] = true
	}
	return methods
}

package mux

import "github.com/gulmarfreight/callkernel/internal/base"

// The handshake replies and replication frames of b445def9 equal those of the release before it, which must never lead or vote beside this one.
// Only their reports differ. So a link to such a node of the service first carries a stream that reads one report. A link belongs to
// one process, so the result holds for as long as the link.

// releaseCheck is the part of a link that records the result.
type releaseCheck struct {
	isReleaseAccepted bool
	// reportStream is nil before the check.
	reportStream *stream
}

// checkRelease reports whether l may carry a stream of endpoint. Otherwise it starts the check, or repeats its request.
func (m *Mux) checkRelease(l *link, endpoint *Endpoint, due *events) bool {
	if l.usesLocks || l.isReleaseAccepted || m.options.CheckReport == nil ||
		!endpoint.isInternal || endpoint.name == "/"+ReportProtocol || l.node == m.options.Node {
		return true
	}
	if l.reportStream == nil || l.reportStream.hasEnded.Load() {
		reader := m.NewNodeEndpoint(ReportProtocol, true)
		reader.handler = reportReader{m, l}
		l.reportStream = &stream{endpoint: reader, peer: l.node, isOutbound: true}
		l.reportStream.attach(l, l.allocateStreamID(reader))
	}
	if !l.reportStream.isOpen {
		m.sendOpen(l.reportStream, due)
	}
	return false
}

// reportReader is the handler of link.reportStream. The next checkRelease replaces a stream that has ended without a report.
type reportReader struct {
	mux  *Mux
	link *link
}

func (reportReader) HandleOpen(base.Conn)          {}
func (reportReader) HandleDialError(string, error) {}
func (reportReader) HandleClose(base.Conn, error)  {}

func (r reportReader) HandleFrame(conn base.Conn, frame []byte) {
	m, l := r.mux, r.link
	isReport, err := m.options.CheckReport(frame)
	if !isReport {
		return
	}
	m.updateFromEndpoint(func(due *events) {
		if err != nil {
			m.closeLink(l, err, due)
			return
		}
		l.isReleaseAccepted = true
		for _, s := range l.listStreams() {
			if !s.isOpen && s.endpoint.isInternal {
				m.sendOpen(s, due)
			}
		}
	})
	conn.Close()
}

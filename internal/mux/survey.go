package mux

import (
	"maps"
	"slices"
)

// surveyedNodeCount is the number of nodes of each other service that a survey asks.
const surveyedNodeCount = 3

// survey asks the nodes of other services whether their instances have met those of this service. Mux.mutex guards it.
type survey struct {
	// links holds the link to each node that is asked, or nil if it could not be dialed.
	links      map[string]*link
	isAnswered map[*link]bool
	// witness is a node that knows this service, or is empty.
	witness string
}

// AddKnownService records that an instance on this node has a channel with one of service.
func (m *Mux) AddKnownService(service string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.knownServices[service] = true
}

// SurveyOtherServices starts or continues a survey, and returns a node that knows this service. isComplete says that no answer
// is outstanding. A release without surveys never answers.
func (m *Mux) SurveyOtherServices() (witness string, isComplete bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.survey == nil {
		m.survey = &survey{links: map[string]*link{}, isAnswered: map[*link]bool{}}
	}
	isComplete = m.dialSurveyedNodes()
	for _, target := range slices.Sorted(maps.Keys(m.survey.links)) {
		if l := m.survey.links[target]; l != nil && !l.isClosed && !m.survey.isAnswered[l] {
			if isComplete = false; l.isMultiplexed {
				l.sendControl(controlFrame{kind: kindInquiry})
			}
		}
	}
	return m.survey.witness, isComplete
}

// EndSurvey makes the next survey start afresh.
func (m *Mux) EndSurvey() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.survey = nil
}

// dialSurveyedNodes dials each node until it has answered or refused a connection. It returns false while the nodes of a service
// are not known.
func (m *Mux) dialSurveyedNodes() (isComplete bool) {
	snapshot, isVisited := m.options.GetDirectory(), map[string]bool{m.options.Service: true}
	isComplete = true
	for _, name := range snapshot.ListNames() {
		service, _ := m.findService(name)
		if isVisited[service.Name] {
			continue
		}
		isVisited[service.Name] = true
		targets, _ := m.listTargets(service, m.options.Node) // The survey's caller bounds the wait for DNS.
		isComplete = isComplete && len(targets) > 0
		for _, target := range targets[:min(len(targets), surveyedNodeCount)] {
			// A link can end although its node runs: the network abandons a dial when that node's own connection arrives first.
			if l, isDialed := m.survey.links[target]; !isDialed || l != nil && l.isClosed && !l.isRefused && !m.survey.isAnswered[l] {
				m.survey.links[target], _ = m.getLink(linkKey{target: target}, service.Name) // That node is not asked.
			}
		}
	}
	return isComplete
}

func (m *Mux) receiveSurveyFrame(l *link, frame controlFrame) {
	switch {
	case frame.kind == kindInquiry:
		l.sendControl(controlFrame{kind: kindInquiryReply, knowsService: m.knownServices[l.service]})
	case m.survey != nil:
		if m.survey.isAnswered[l] = true; frame.knowsService {
			m.survey.witness = l.node
		}
	}
}

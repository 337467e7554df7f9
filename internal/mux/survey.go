package mux

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// surveyedNodeCount is the number of nodes of each other service that a survey asks.
const surveyedNodeCount = 3

// survey asks the nodes of other services whether their instances have met those of this service. Mux.mutex guards it.
type survey struct {
	// links holds the link to each node that is asked, or nil if it could not be dialed.
	links      map[string]*link
	isAnswered map[*link]bool
	// answeredServices holds the services of which a node has answered.
	answeredServices map[string]bool
	// repeatCount counts the calls of RepeatSurvey.
	repeatCount int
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
		m.survey = &survey{links: map[string]*link{}, isAnswered: map[*link]bool{}, answeredServices: map[string]bool{}}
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

// ListSilentServices returns the other services of which no node has answered the survey, which must be under way.
func (m *Mux) ListSilentServices() (names []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, service := range m.listOtherServices() {
		if !m.survey.answeredServices[service.Name] {
			names = append(names, service.Name)
		}
	}
	return names
}

// RepeatSurvey makes the survey, which must be under way, ask the next nodes of each silent service. It dials again after a refusal.
func (m *Mux) RepeatSurvey() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.survey.repeatCount++
	maps.DeleteFunc(m.survey.links, func(_ string, l *link) bool { return !m.survey.isAnswered[l] })
}

func (m *Mux) listOtherServices() (services []directory.Service) {
	isVisited := map[string]bool{m.options.Service: true}
	for _, name := range m.options.GetDirectory().ListNames() {
		if service, _ := m.findService(name); !isVisited[service.Name] {
			isVisited[service.Name], services = true, append(services, service)
		}
	}
	return services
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
	isComplete = true
	for _, service := range m.listOtherServices() {
		targets, _ := m.listTargets(service, m.options.Node) // The survey's caller bounds the wait for DNS.
		isComplete = isComplete && len(targets) > 0
		firstIndex := 0
		if !m.survey.answeredServices[service.Name] {
			firstIndex = m.survey.repeatCount * surveyedNodeCount
		}
		for offset := range min(len(targets), surveyedNodeCount) {
			target := targets[(firstIndex+offset)%len(targets)]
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
		if isKnown := m.knownServices[l.service]; isKnown || m.options.CanDenyService() {
			l.sendControl(controlFrame{kind: kindInquiryReply, knowsService: isKnown})
		}
	case m.survey != nil:
		if m.survey.isAnswered[l], m.survey.answeredServices[l.service] = true, true; frame.knowsService {
			m.survey.witness = l.node
		}
	}
}

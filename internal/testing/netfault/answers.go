package netfault

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// replayedCall identifies a call by the link that carried it. The callee answers in the opposite direction.
type replayedCall struct {
	link
	sequence wire.Sequence
}

// countReplayLocked counts the replay of entry. It keeps a call for another replay, because the call or its
// answer can be lost in the peer's fault layer, with the connection or with the peer's process.
func (l *Layer) countReplayLocked(entry capture) {
	if entry.awaitedSequence != 0 {
		l.counters.ReplaysRepeated++
		l.addCaptureLocked(entry)
		return
	}
	l.counters.Replayed++
	call, isCall := decodeFrame(entry.frame).Messages[0].(*wire.Call)
	if !isCall || l.answerTimeout == 0 {
		return
	}
	l.counters.ReplayedCalls++
	l.unansweredReplays[replayedCall{entry.link, call.Sequence}]++
	l.hasUnansweredReplays.Store(true)
	entry.awaitedSequence, entry.replayDelay = call.Sequence, l.answerTimeout
	l.addCaptureLocked(entry)
}

func (l *Layer) isAnsweredLocked(entry capture) bool {
	return entry.awaitedSequence != 0 && l.unansweredReplays[replayedCall{entry.link, entry.awaitedSequence}] == 0
}

// countAnswers matches the messages in data, a frame on answerLink, with the replayed calls that await them.
func (l *Layer) countAnswers(answerLink link, data []byte) {
	if !l.hasUnansweredReplays.Load() {
		return
	}
	messages, callLink := decodeFrame(data).Messages, link{answerLink.peer, answerLink.direction.getOpposite()}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, message := range messages {
		switch answer := message.(type) {
		case *wire.Status:
			l.countAnswerLocked(replayedCall{callLink, answer.Sequence}, &l.counters.ReplaysAnswered)
		case *wire.Refusal:
			if answer.Code == base.CodeExpired {
				l.countAnswerLocked(replayedCall{callLink, answer.Sequence}, &l.counters.ReplaysRefused)
			}
		}
	}
	l.hasUnansweredReplays.Store(len(l.unansweredReplays) > 0)
}

func (l *Layer) countAnswerLocked(call replayedCall, counter *int64) {
	if replayCount := l.unansweredReplays[call]; replayCount > 0 {
		setOrDelete(l.unansweredReplays, call, replayCount-1)
		*counter++
	}
}

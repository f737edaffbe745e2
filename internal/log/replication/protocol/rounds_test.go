package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// roundFixture is a leader whose members "a" and "b" have answered every round, "b" first.
type roundFixture struct{ *Leader }

func newRoundFixture() roundFixture {
	f := roundFixture{NewLeader(LeaderOptions{Log: testLog, Request: 1, ReplicaCount: 2, WindowBytes: 100})}
	f.Open([]string{"a", "b"})
	for range 3 {
		f.CompleteIndexRead(f.StartRound(), EpochOpen)
		f.answerMessages(f.takeMessages("b", "a")...)
	}
	return f
}

func (f roundFixture) takeMessages(nodes ...string) (messages []Message) {
	for _, node := range nodes {
		if message, _, isDue := f.PrepareAppend(node); isDue {
			messages = append(messages, message)
		}
	}
	return messages
}

func (f roundFixture) answerMessages(messages ...Message) {
	for _, message := range messages {
		status := message.NewReply(KindStatus, FlagPresent)
		status.LoadID = 1
		f.ReceiveStatus(status)
	}
}

func TestNarrowRoundsShareOneRequestInFlightToTheFastestMember(t *testing.T) {
	f := newRoundFixture()
	firstRound := f.StartNarrowRound()
	first := f.takeMessages("a", "b")
	require.Len(t, first, 1)
	require.Equal(t, "b", first[0].To)

	f.StartNarrowRound()
	lastRound := f.StartNarrowRound()
	require.Empty(t, f.takeMessages("a", "b"))
	f.answerMessages(first...)
	require.Equal(t, firstRound, f.ConfirmedRound(), "an earlier request confirms no later round")

	second := f.takeMessages("a", "b")
	require.Len(t, second, 1)
	f.answerMessages(second...)
	require.Equal(t, lastRound, f.ConfirmedRound())
}

func TestWideRoundReplacesASilentMemberForLaterNarrowRounds(t *testing.T) {
	f := newRoundFixture()
	unanswered := f.StartNarrowRound()
	require.Len(t, f.takeMessages("b"), 1)
	f.StartRound()
	f.answerMessages(f.takeMessages("a")...)
	require.GreaterOrEqual(t, f.ConfirmedRound(), unanswered)

	next := f.StartNarrowRound()
	f.answerMessages(f.takeMessages("a")...)
	require.Equal(t, next, f.ConfirmedRound())
}

func TestFramesDoNotCarryANarrowRoundToTheOtherMember(t *testing.T) {
	f := newRoundFixture()
	round := f.StartNarrowRound()
	f.RecordAppended(10)
	messages := f.takeMessages("a", "b")
	require.Less(t, messages[0].Round, round)
	require.Equal(t, round, messages[1].Round)
}

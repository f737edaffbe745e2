package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAssessDecidesQuorum(t *testing.T) {
	type states = map[string]Message
	empty, behind := Message{}, Message{Flags: FlagPresent, Synced: 4}
	restarted, verified := Message{Flags: FlagPresent, Synced: 10}, Message{Flags: FlagPresent | FlagVerified, Synced: 10}
	withProof := Message{Flags: FlagPresent, Synced: 10, Proofs: Proofs{{"a", 11}}}
	for name, testCase := range map[string]struct {
		memberCount int
		states      states
		expected    bool
	}{
		"both members, verified":               {2, states{"a": verified, "b": verified}, true},
		"both members, one restarted":          {2, states{"a": restarted, "b": verified}, false},
		"restarted owner and one member":       {2, states{"o": restarted, "b": verified}, false},
		"all restarted":                        {2, states{"o": restarted, "a": restarted, "b": restarted}, true},
		"all restarted, owner empty":           {2, states{"o": empty, "a": restarted, "b": restarted}, true},
		"all restarted, one member empty":      {2, states{"o": restarted, "a": empty, "b": restarted}, true},
		"all restarted, two faulty":            {2, states{"o": empty, "a": behind, "b": restarted}, false},
		"owner behind, one member unreachable": {2, states{"o": behind, "b": verified}, false},
		"only member unreachable":              {1, states{"o": restarted}, false},
		"live owner alone":                     {2, states{"o": verified}, true},
		"restarted owner alone":                {2, states{"o": restarted, "a": empty, "b": empty}, false},
		"one of two members":                   {2, states{"a": verified, "b": empty}, false},
		"member behind the store's proof":      {2, states{"a": behind, "b": verified}, false},
		"member behind a peer's proof":         {2, states{"o": empty, "a": restarted, "b": withProof}, false},
		"owner behind the shipped offset":      {2, states{"o": behind, "a": empty, "b": verified}, false},
		"two of three members":                 {3, states{"a": verified, "b": verified}, false},
		"only member, verified":                {1, states{"a": verified}, true},
		"only member, restarted":               {1, states{"a": restarted}, false},
		"only member, restarted, owner empty":  {1, states{"o": empty, "a": restarted}, true},
		"no members":                           {0, states{"o": restarted}, true},
		"no members, owner empty":              {0, states{"o": empty}, false},
	} {
		record := LogRecord{Log: testLog, Members: []string{"a", "b", "c"}[:testCase.memberCount], ResumeOffset: 5, Proofs: Proofs{{"a", 5}}}
		require.Equal(t, testCase.expected, Assess(record, testCase.states).HasQuorum, name)
	}
}

func TestRecoveryRepeatsFencesUntilLoadIDsAreStable(t *testing.T) {
	recovery := NewRecovery(LogRecord{Log: testLog, Members: []string{"a", "b"}}, "a", 1)
	answerFences := func(loadID uint64) (Assessment, bool) {
		for _, fence := range recovery.Tick() {
			if fence.To != testLog.Stream.Node {
				state := fence.NewReply(KindState, FlagPresent|FlagFenced|FlagVerified)
				state.LoadID, state.Synced = loadID, 5*loadID
				recovery.ReceiveState(state)
			}
		}
		return recovery.Result()
	}
	for loadID := uint64(1); loadID <= 4; loadID++ {
		_, done := answerFences(loadID)
		require.False(t, done)
	}
	answerFences(4)
	assessment, done := answerFences(4)
	require.True(t, done && assessment.HasQuorum)
	require.EqualValues(t, 20, assessment.End)
}

func TestUnknownProposalOutcomeNeedsBothMemberSets(t *testing.T) {
	leader := NewLeader(LeaderOptions{Log: testLog, Request: 1, ReplicaCount: 1, WindowBytes: 100})
	acknowledgeOffset := func(node string, offset uint64) {
		leader.RecordSynced(offset)
		leader.ReceiveStatus(Message{From: node, Flags: FlagPresent, Request: 1, Round: leader.StartRound(), LoadID: 1, Offset: offset, Synced: offset})
		leader.CompleteIndexRead(leader.StartRound(), EpochOpen)
	}
	leader.Open([]string{"a"})
	for range replaceTicks {
		leader.Tick()
	}
	leader.UpdateLearners([]string{"b"})
	acknowledgeOffset("b", 10)
	proposal, due := leader.TakeProposal()
	require.True(t, due)
	require.Equal(t, []string{"b"}, proposal)
	leader.CompleteProposal(false)
	require.Zero(t, leader.DurableOffset())
	acknowledgeOffset("a", 20)
	require.EqualValues(t, 10, leader.DurableOffset())
	acknowledgeOffset("b", 30)
	require.EqualValues(t, 20, leader.DurableOffset())
	leader.CompleteProposal(true)
	require.EqualValues(t, 30, leader.DurableOffset())
}

func TestStalledMemberIsRemovedOnlyAfterTheStoreAnswers(t *testing.T) {
	leader := NewLeader(LeaderOptions{Log: testLog, Request: 1, ReplicaCount: 2, WindowBytes: 100})
	leader.Open([]string{"a", "b"})
	for range removeTicks {
		leader.Tick()
		leader.ReceiveStatus(Message{From: "a", Flags: FlagPresent, Request: 1, Round: leader.StartRound(), LoadID: 1})
	}
	leader.CompleteIndexRead(leader.StartRound(), EpochUnknown)
	proposal, _ := leader.TakeProposal()
	require.Nil(t, proposal)
	leader.CompleteIndexRead(leader.StartRound(), EpochOpen)
	proposal, due := leader.TakeProposal()
	require.True(t, due)
	require.Equal(t, []string{"a"}, proposal)
}

package protocol

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// replaceMember lets member a acknowledge offset 10 with lastFlags. Its next incarnation, whose first
// status has firstFlags, then acknowledges offset 20 alone.
func replaceMember(areProcessesChecked bool, lastFlags, firstFlags Flags) *Leader {
	leader := NewLeader(LeaderOptions{
		Log: testLog, Request: 1, ReplicaCount: 2, WindowBytes: 100, AreProcessesChecked: func() bool { return areProcessesChecked },
	})
	sendStatus := func(node string, incarnation uint64, flags Flags, offset uint64) {
		leader.ReceiveStatus(Message{From: node, Flags: flags, Request: 1, Round: leader.StartRound(), Incarnation: incarnation, Synced: offset})
		leader.CompleteIndexRead(leader.StartRound(), EpochOpen)
	}
	leader.Open([]string{"a", "b"})
	leader.RecordSynced(20)
	sendStatus("a", 1, 0, 0)
	sendStatus("a", 1, FlagPresent, 10)
	sendStatus("a", 1, lastFlags, 10)
	sendStatus("a", 2, firstFlags, 0)
	sendStatus("a", 2, FlagPresent, 20)
	return leader
}

func TestLeaderStopsForAReplacedDiskWhileARecoveryMayCountTheFormerCopy(t *testing.T) {
	leader := replaceMember(false, FlagPresent, 0)
	require.True(t, leader.IsStopped())
	require.EqualValues(t, 10, leader.DurableOffset())

	require.EqualValues(t, 20, replaceMember(true, FlagPresent, 0).DurableOffset(), "after the upgrade")
	require.EqualValues(t, 20, replaceMember(false, FlagPresent|FlagLeaving, 0).DurableOffset(), "after a planned stop")
}

// The leader receives the same messages after a crash and restart of the member, when commits must continue without the store.
func TestLeaderStopsForAClonedDiskWhileARecoveryMayCountTheFormerCopy(t *testing.T) {
	var violation error
	if replaceMember(false, FlagPresent, FlagPresent).DurableOffset() > 10 {
		violation = errors.New("the former copy lacks acknowledged frames")
	}
	knownbug.ExpectFailure(t, "n1504", "lacks acknowledged frames", violation)
}

func TestLeaderCommitsWithoutAReplacedDiskDuringAStoreOutage(t *testing.T) {
	leader := replaceMember(false, FlagPresent, FlagPresent)
	leader.proposal = []string{"b"}
	leader.CompleteProposal(true)
	leader.UpdateLearners([]string{"a"})
	leader.ReceiveStatus(Message{From: "a", Request: 1, Round: leader.StartRound(), Incarnation: 3})
	proposal, _ := leader.TakeProposal()
	require.Equal(t, []string{"b"}, proposal)
	leader.CompleteProposal(false)
	require.False(t, leader.IsStopped())
	leader.CompleteProposal(true)
	require.True(t, leader.IsStopped())
}

func TestLeaderDoesNotProposeALearnerWhoseDiskWasReplaced(t *testing.T) {
	leader := replaceMember(false, FlagPresent, FlagPresent)
	leader.proposal = []string{"b"}
	leader.CompleteProposal(true)
	leader.UpdateLearners([]string{"a"})
	sendStatus := func(incarnation uint64, flags Flags, offset uint64) {
		leader.ReceiveStatus(Message{From: "a", Flags: flags, Request: 1, Round: leader.StartRound(), Incarnation: incarnation, Synced: offset})
		leader.CompleteIndexRead(leader.StartRound(), EpochOpen)
	}
	sendStatus(2, FlagPresent, 20)
	require.Equal(t, []string{"b", "a"}, leader.selectReplacement())

	sendStatus(3, 0, 0)
	proposal, _ := leader.TakeProposal()
	require.Equal(t, []string{"b"}, proposal)
	leader.CompleteProposal(false)
	sendStatus(3, 0, 0)
	require.False(t, leader.IsStopped())
}

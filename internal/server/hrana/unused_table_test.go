package hrana

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestUnclosedStreamsOfAnotherTenantDoNotFailAnIdleStreamsWrite(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	owner, idle := s.target.Owner, s.postPipeline("", buildExecute(insertSQL)).Baton
	s.target.Owner = "neighbour"
	for range maxUnusedBatons + 1 {
		s.postBody(`{"requests":[]}`, false)
	}
	s.target.Owner = owner
	s.postPipeline("", buildExecute(insertSQL)).requireCodes(t, "")
	s.postPipeline(idle, buildExecute(insertSQL)).requireCodes(t, "")
	require.Equal(t, codeOutcomeUnknown, s.postPipeline(idle, buildExecute(insertSQL)).getFirstCode())
	require.EqualValues(t, 4, s.Store.Position().Txid)
}

func TestFullTableEvictsTheOldestBatonIfNoOwnerExceedsItsShare(t *testing.T) {
	table := newBatonTable(0, nil)
	var ids []BatonID
	for index := range maxUnusedBatons + 1 {
		ids = append(ids, table.issueID(batonOrigin{owner: resource.Owner(fmt.Sprint(index / 10))}, nil))
	}
	require.Equal(t, BatonUnknown, table.redeemID(ids[0]))
	for _, id := range ids[1:] {
		require.Equal(t, BatonUnused, table.redeemID(id))
	}
	require.Empty(t, table.unused.byOwner)
}

func TestUnclosedStreamsOfManyTenantsDoNotFailAnIdleStreamsWrite(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	idle := s.postPipeline("", buildExecute(insertSQL)).Baton
	for index := range maxUnusedBatons {
		s.server.batons.issueID(batonOrigin{owner: resource.Owner(fmt.Sprint(index / ownerBatonShare))}, nil)
	}
	var violation error
	if code := s.postPipeline(idle, buildExecute(insertSQL)).getFirstCode(); code != "" {
		violation = fmt.Errorf("the write failed with %s", code)
	}
	knownbug.ExpectFailure(t, "v57", "failed with outcome_unknown", violation)
}

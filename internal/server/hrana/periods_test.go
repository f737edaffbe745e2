package hrana

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestOnlyTheBatonThatWasAcceptedWithoutItsIssuerIsRefused(t *testing.T) {
	for _, change := range []string{"none", "restart", "restart with a damaged file"} {
		s, isReachable := startServer(t, Options{}, engine.Limits{}), false
		issuer := s.server
		accepted, idle := s.postPipeline("", buildExecute("SELECT 1")).Baton, s.postPipeline("", buildExecute("SELECT 1")).Baton
		s.changeOwner(newSuccessor(issuer, &isReachable))
		s.postPipeline(accepted, buildExecute(insertSQL)).requireCodes(t, "")
		isReachable = true
		expectedCode := ""
		if change != "none" {
			options := s.server.options
			if options.UnusedBatons = s.server.Close(); change != "restart" {
				options.UnusedBatons[SavedPeriods][1][0]++
				expectedCode = codeOutcomeUnknown
			}
			s.changeOwner(NewServer(options))
		}
		require.Equal(t, expectedCode, s.postPipeline(idle, buildExecute(insertSQL)).getFirstCode(), change)
		require.Equal(t, codeOutcomeUnknown, s.postPipeline(accepted, buildExecute(insertSQL)).getFirstCode(), change)
	}
}

func TestIdleStreamWritesWhileAFormerOwnerIsStopped(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	issuer, baton := s.server, s.postPipeline("", buildExecute("SELECT 1")).Baton
	s.changeOwner(newSuccessor(issuer, new(false)))
	issuer.Close()
	s.postPipeline("", buildExecute(insertSQL)).requireCodes(t, "")
	var violation error
	if response := s.postPipeline(baton, buildExecute(insertSQL)); response.getFirstCode() != "" {
		violation = fmt.Errorf("the first write fails with %s", response.getFirstCode())
		s.postPipeline(response.Baton, buildExecute(insertSQL)).requireCodes(t, "")
	}
	require.EqualValues(t, 3, s.Store.Position().Txid)
	knownbug.ExpectFailure(t, "s41", "fails with outcome_unknown", violation)
}

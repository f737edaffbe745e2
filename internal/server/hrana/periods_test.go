package hrana

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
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

func TestIdleStreamWritesAfterAnAbandonedCommitAndAMove(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	baton := s.postPipeline("", buildExecute("SELECT 1")).Baton
	ctx, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	s.SetHooks(enginetest.Hooks{Confirm: func(_ chain.Txid, committed bool) error {
		if !committed {
			return nil
		}
		disconnect()
		return ctx.Err()
	}})
	body := []byte(`{"requests":[` + buildExecute(insertSQL) + `]}`)
	target := s.target
	target.Memory, target.Decoding = new(resource.Allowance), new(timeslice.Task)
	require.ErrorContains(t, s.server.ServeBody(ctx, httptest.NewRecorder(), body, Format{}, target), "may or may not")
	s.SetHooks(enginetest.Hooks{})
	s.changeOwner(newSuccessor(s.server, new(true)))
	s.postPipeline(baton, buildExecute(insertSQL)).requireCodes(t, "")
}

func TestIdleStreamWritesAfterARequestWithoutAStatementAndAMove(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	baton := s.postPipeline("", buildExecute("SELECT 1")).Baton
	s.postPipeline("", buildExecute(insertSQL)).requireCodes(t, "")
	s.changeOwner(NewServer(Options{NodeID: "second"}))
	baton = s.postPipeline(baton, `{"type":"get_autocommit"}`).Baton
	s.changeOwner(newSuccessor(s.server, new(true)))
	s.postPipeline(baton, buildExecute(insertSQL)).requireCodes(t, "")
	require.Equal(t, codeOutcomeUnknown, s.postPipeline(baton, buildExecute(insertSQL)).getFirstCode())
}

package hrana

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestBatonIsSingleUseAndBoundToTenantAndAccess(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Hour})
	baton, original := s.postPipeline("", buildExecute("BEGIN")).Baton, s.target
	for _, target := range []Target{{Tenant: chain.NewTenantID()}, {Tenant: original.Tenant, ReadOnly: true}} {
		s.target = target
		require.Equal(t, codeStreamExpired, s.postPipeline(baton, closeRequest).Code)
	}
	s.target = original
	for _, invalid := range []string{"*", "AA", baton[:len(baton)-8] + "AAAAAAAA"} {
		require.Equal(t, codeStreamExpired, s.postPipeline(invalid, closeRequest).Code)
	}
	next := s.postPipeline(baton, buildExecute("INSERT INTO items VALUES (1, 1)")).Baton
	require.Equal(t, codeOutcomeUnknown, s.postPipeline(baton, closeRequest).Code)
	s.postPipeline(next, buildExecute("COMMIT"), closeRequest).requireCodes(t, "", "")
	require.EqualValues(t, 2, s.Store.Position().Txid)
	require.Zero(t, s.server.Stats().IdleStreams)
}

func (s *testServer) waitUntilNoSessions() {
	require.Eventually(s.t, func() bool { return s.Database.SessionCount() == 0 }, time.Minute, time.Millisecond)
}

func TestIdleStreamExpires(t *testing.T) {
	s := startServer(t, Options{StreamTimeout: time.Millisecond}, engine.Limits{})
	baton := s.postPipeline("", buildExecute("CREATE TEMP TABLE scratch(value)")).Baton
	s.waitUntilNoSessions()
	require.Equal(t, codeStreamExpired, s.postPipeline(baton, closeRequest).Code)
}

func TestTimedOutTransactionNeverContinuesInAutocommitMode(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{TransactionTimeout: time.Millisecond})
	response := s.postPipeline("", buildExecute("BEGIN IMMEDIATE"))
	s.waitUntilNoSessions()
	for range 2 {
		response = s.postPipeline(response.Baton, buildExecute("INSERT INTO items VALUES (1, 1)"))
		response.requireCodes(t, engine.CodeTransactionTimeout)
	}
}

func TestCloseEndsIdleStreams(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	s.postPipeline("", buildExecute("BEGIN IMMEDIATE")).requireCodes(t, "")
	s.server.Close()
	require.Zero(t, s.Database.SessionCount())
}

package hrana

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// serverChanges replace the server of a database.
var serverChanges = map[string]func(former *Server) *Server{
	"none": func(former *Server) *Server { return former },
	"move": func(former *Server) *Server {
		return NewServer(Options{
			NodeID:         former.options.NodeID + "+",
			RedeemAtIssuer: func(_ context.Context, _ string, id BatonID) BatonStatus { return former.RedeemBaton(id) },
		})
	},
	"restart": func(former *Server) *Server { return NewServer(Options{UnusedBatons: former.Close()}) },
}

func TestPortableStreamContinuesAndRepeatsNoWrite(t *testing.T) {
	for name, replaceServer := range serverChanges {
		for first, expected := range map[string]string{"SELECT 1": "7,1,0", "PRAGMA recursive_triggers=ON": "7,1,1"} {
			s := startServer(t, Options{}, engine.Limits{})
			baton := s.postPipeline("", buildExecute(first), buildExecute("INSERT INTO items VALUES (7, 1)")).Baton
			s.postPipeline("", buildExecute(insertSQL), closeRequest)
			s.replaceServer(replaceServer(s.server))
			write := buildExecute("INSERT INTO items(value) SELECT concat_ws(',', last_insert_rowid(), total_changes(), " +
				"recursive_triggers) FROM pragma_recursive_triggers RETURNING value")
			response := s.postPipeline(baton, write)
			response.requireCodes(t, "")
			require.Contains(t, response.getResult(0), expected, name)
			require.Equal(t, codeOutcomeUnknown, s.postPipeline(baton, write).Code, name)
			s.replaceServer(replaceServer(s.server))
			require.Equal(t, codeOutcomeUnknown, s.postPipeline(baton, write).getFirstCode(), name)
			require.EqualValues(t, 4, s.Store.Position().Txid, name)
		}
	}
}

func TestWriteAfterACrashRunsOnlyIfNothingHasCommitted(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	var batons []string
	for range 3 {
		batons = append(batons, s.postPipeline("", buildExecute("SELECT 1")).Baton)
	}
	require.Zero(t, s.Database.SessionCount())
	s.server = NewServer(Options{})
	s.postPipeline(batons[0], buildExecute(insertSQL)).requireCodes(t, "")
	s.postPipeline(batons[1], buildExecute("SELECT 1")).requireCodes(t, "")
	refused := s.postPipeline(batons[2], buildExecute(insertSQL), buildSequence(insertSQL))
	refused.requireCodes(t, codeOutcomeUnknown, codeOutcomeUnknown)
	require.EqualValues(t, 2, s.Store.Position().Txid)
	s.postPipeline(refused.Baton, buildExecute(insertSQL)).requireCodes(t, "")
}

func TestStreamWithOtherStateDoesNotReopen(t *testing.T) {
	for _, requests := range [][]string{
		{buildExecute("BEGIN")},
		{buildExecute("CREATE TEMP TABLE items(value)")},
		{buildExecute("PRAGMA defer_foreign_keys=ON")},
		{`{"type":"store_sql","sql_id":1,"sql":"SELECT 1"}`},
		{buildExecute("BEGIN"), buildExecute("INSERT OR ROLLBACK INTO items VALUES (1, 1), (1, 1)")},
	} {
		s := startServer(t, Options{}, engine.Limits{})
		baton := s.postPipeline("", requests...).Baton
		s.server = serverChanges["restart"](s.server)
		require.Equal(t, codeStreamExpired, s.postPipeline(baton, buildExecute(insertSQL)).Code, requests)
	}
}

func TestBatonCannotSetARefusedPragma(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	changed := baton{kind: streamPortable, state: []byte("\x01\x00\x00\x00\x01\x0fwritable_schema\x02on")}
	require.Equal(t, codeStreamExpired, s.postPipeline(changed.encode(s.target.getScope()), buildExecute("SELECT 1")).Code)
}

// changeOwner starts a new ownership of the database on server.
func (s *testServer) changeOwner(server *Server) {
	s.Database.Close()
	s.Database, s.server = engine.Open(s.Store, engine.Options{Gate: s.Fixture, TempDirectory: s.TempDirectory}), server
	s.target.Ownership = new(engine.Ownership)
	s.t.Cleanup(s.Database.Close)
}

// newSuccessor returns a server that reaches issuer while isReachable is set.
func newSuccessor(issuer *Server, isReachable *bool) *Server {
	return NewServer(Options{NodeID: "successor", RedeemAtIssuer: func(_ context.Context, _ string, id BatonID) BatonStatus {
		if !*isReachable {
			return BatonUnknown
		}
		return issuer.RedeemBaton(id)
	}})
}

func TestWriteAcceptedWithoutTheIssuerIsNotRepeated(t *testing.T) {
	isReachable := true
	for name, change := range map[string]func(s *testServer, issuer *Server){
		"eviction":          func(s *testServer, _ *Server) { s.server.batons.used.Purge() },
		"third owner":       func(s *testServer, issuer *Server) { s.changeOwner(newSuccessor(issuer, &isReachable)) },
		"return to issuer":  func(s *testServer, issuer *Server) { s.changeOwner(issuer) },
		"restart of issuer": func(s *testServer, issuer *Server) { s.changeOwner(NewServer(Options{UnusedBatons: issuer.Close()})) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startServer(t, Options{}, engine.Limits{})
			issuer, baton := s.server, s.postPipeline("", buildExecute("SELECT 1")).Baton
			isReachable = false
			s.changeOwner(newSuccessor(issuer, &isReachable))
			s.postPipeline(baton, buildExecute(insertSQL)).requireCodes(t, "")
			isReachable = true
			change(s, issuer)
			s.postPipeline("", buildExecute(insertSQL), closeRequest).requireCodes(t, "", "")
			require.Equal(t, codeOutcomeUnknown, s.postPipeline(baton, buildExecute(insertSQL)).getFirstCode())
			require.EqualValues(t, 3, s.Store.Position().Txid)
		})
	}
}

func TestIdleStreamWritesAfterOwnerChanges(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	issuer, older := s.server, s.postPipeline("", buildExecute("SELECT 1")).Baton
	latest := s.postPipeline("", buildExecute(insertSQL)).Baton
	s.changeOwner(newSuccessor(issuer, new(true)))
	s.postPipeline("", buildExecute(insertSQL), closeRequest).requireCodes(t, "", "")
	s.postPipeline(latest, buildExecute(insertSQL)).requireCodes(t, "")
	s.changeOwner(NewServer(Options{UnusedBatons: issuer.Close()}))
	s.postPipeline(older, buildExecute(insertSQL)).requireCodes(t, "")
}

func TestDuplicateOfARunningWriteIsRefusedAfterEviction(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	issuer, baton := s.server, s.postPipeline("", buildExecute("SELECT 1")).Baton
	s.changeOwner(newSuccessor(issuer, new(true)))
	var duplicate pipelineResponse
	s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
		s.SetHooks(enginetest.Hooks{})
		issuer.batons.used.Purge()
		s.server.batons.used.Purge()
		duplicate = s.postPipeline(baton, buildExecute(insertSQL))
		return nil
	}})
	s.postPipeline(baton, buildExecute(insertSQL)).requireCodes(t, "")
	require.Equal(t, codeOutcomeUnknown, duplicate.getFirstCode())
	require.EqualValues(t, 2, s.Store.Position().Txid)
}

// replaceServer is changeOwner if server is another one.
func (s *testServer) replaceServer(server *Server) {
	if server != s.server {
		s.changeOwner(server)
	}
}

func TestStreamThatHasReadNothingWritesOnItsIssuer(t *testing.T) {
	s := startServer(t, Options{}, engine.Limits{})
	s.changeOwner(s.server)
	baton := s.postPipeline("", `{"type":"get_autocommit"}`).Baton
	s.postPipeline(baton, buildExecute(insertSQL)).requireCodes(t, "")
}

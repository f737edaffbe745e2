package agent_test

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// The clone has the original's host name and path, so only its spool directory differs.
func TestCloneWithTheSameHostAndPathIsFenced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	original := f.startAgent()
	d.waitForBackup()
	original.stop()
	clone := *f
	clone.spoolDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(clone.spoolDirectory, os.DirFS(f.spoolDirectory)))
	original.start()
	d.waitForBackupTime(time.Now())
	clone.startAgent().waitForLog("another agent with a copy of this spool")
	d.commit(increment)
	d.requireEveryCommit()
}

// registrationRecorder passes the first registration to its channel.
type registrationRecorder struct {
	agent.Node
	first chan sourceapi.Registration
}

func (r registrationRecorder) RegisterSource(ctx context.Context, name string, registration sourceapi.Registration) (sourceapi.State, error) {
	select {
	case r.first <- registration:
	default:
	}
	return r.Node.RegisterSource(ctx, name, registration)
}

func TestRestartedAgentContinuesItsSession(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	original := f.startAgent()
	d.waitForBackup()
	original.stop()
	recorder := registrationRecorder{f.admin, make(chan sourceapi.Registration, 1)}
	f.runAgent(agent.Options{Nodes: []agent.Node{recorder}})
	require.NotZero(t, (<-recorder.first).Epoch)
}

package cluster_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// damageCommitWithOneCopyLeft commits a row that only the owner and late hold, kills every node, damages
// the owner's copy of it, and starts all but late. It returns once the owner reports that it waits for late.
func (f *fixture) damageCommitWithOneCopyLeft() (owner, late *devcluster.Process, state exportedState) {
	t, ctx := f.t, f.t.Context()
	f.createTenant("shop")
	f.syncTenant("shop")
	owner, others := f.findOwner("shop")
	f.useNode(owner)
	f.waitForHealth(func(problems string) bool { return problems == "" })
	require.NoError(t, f.Emulator.SetFaults(ctx, 1, emulator.Rule{Fault: emulator.FaultUnavailable}))
	require.NoError(t, others[0].Kill())
	state, late = f.insertRow("shop", 100), others[1]
	require.NoError(t, owner.Kill())
	require.NoError(t, late.Kill())
	damageLastFrame(t, owner)
	require.NoError(t, f.Emulator.ClearFaults(ctx))
	require.NoError(t, owner.Start())
	require.NoError(t, others[0].Start())
	f.waitForHealth(func(problems string) bool {
		return strings.Contains(problems, "the copy on "+late.ID+" is unreachable")
	})
	return owner, late, state
}

// damageLastFrame damages the log of a node that has had one epoch and filled less than one file.
func damageLastFrame(t *testing.T, node *devcluster.Process) {
	paths, err := filepath.Glob(filepath.Join(node.DataDir, "log", "*", "*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[len(bytes.TrimRight(content, "\x00"))-1] ^= 0xff
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

func (f *fixture) waitForHealth(isExpected func(problems string) bool) {
	f.t.Helper()
	f.waitUntil(func() error {
		health, err := f.admin.GetHealth(f.t.Context())
		if err == nil && !isExpected(strings.Join(health.Problems, "; ")) {
			err = fmt.Errorf("unexpected health problems %q", health.Problems)
		}
		return err
	})
}

func TestLateLogCopyLosesNoCommit(t *testing.T) {
	f := startFixture(t, 3, nil)
	owner, late, state := f.damageCommitWithOneCopyLeft()
	require.NoError(t, late.Start())
	require.NoError(t, owner.WaitReady(t.Context()))
	f.waitForStatus("shop")
	f.syncTenant("shop")
	f.requireExactRestore("shop", state)
}

func TestLogCopyThatReturnsAfterAnAcceptedLossIsReported(t *testing.T) {
	f, ctx := startFixture(t, 3, nil), t.Context()
	owner, late, state := f.damageCommitWithOneCopyLeft()
	f.waitUntil(func() error {
		_, err := f.admin.AcceptLoss(ctx, owner.ID, adminapi.AcceptLossRequest{Confirm: owner.ID})
		return err
	})
	require.NoError(t, late.Start())
	f.useNode(late)
	f.waitForHealth(func(problems string) bool { return strings.Contains(problems, "quarantine") })
	reports, err := filepath.Glob(filepath.Join(late.DataDir, "quarantine", "*", "report.json"))
	require.NoError(t, err)
	require.Len(t, reports, 1)
	report, err := os.ReadFile(reports[0])
	require.NoError(t, err)
	require.Contains(t, string(report), fmt.Sprintf(`"last_txid": %d,`, state.Txid))

	require.NoError(t, os.RemoveAll(filepath.Dir(reports[0])))
	f.waitForHealth(func(problems string) bool { return problems == "" })
}

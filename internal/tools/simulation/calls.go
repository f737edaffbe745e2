package simulation

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/ledger"
)

// caller makes and records the calls to one node.
type caller struct {
	*run
	machine *cluster.Machine
	timeout time.Duration
}

// callAsAdministrator records call around send. A result without a tenant id is attributed by the name's binding.
func (c caller) callAsAdministrator(call *history.Call, send func(context.Context, *client.Client) error) *history.Call {
	ctx, cancel := context.WithTimeout(c.lifetime, c.timeout)
	defer cancel()
	call.Node = c.machine.ID
	boundID := c.readBinding(call.Name)
	c.recorder.beginCall(call)
	err := send(ctx, c.cluster.NewClient(c.machine, cluster.AdminToken))
	if err == nil && call.Status != nil && call.Kind != history.Fork {
		call.Tenant = call.Status.ID
	} else if call.Tenant == (chain.TenantID{}) && boundID == c.readBinding(call.Name) && call.Kind != history.Create &&
		call.Kind != history.Import {
		call.Tenant = boundID
	}
	c.recorder.endCall(call, err)
	if err != nil {
		return call
	}
	if call.Status != nil {
		c.monitor.RecordClosedTime(call.Status.ID, chain.TimeOf(call.Status.BackupTime))
	}
	if call.Kind == history.Restore {
		c.checkRestoreDurability(call, call.State.Checksum)
	}
	if call.Kind == history.Reset {
		c.checkRestoreDurability(call, call.Source.State.Checksum)
	}
	return call
}

type statusMethod func(*client.Client, context.Context, string) (adminapi.TenantStatus, error)

func (c caller) callForStatus(call *history.Call, method statusMethod) *history.Call {
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		status, err := method(node, ctx, call.Name)
		call.Status = &status
		return err
	})
}

func (c caller) getStatus(name string) *history.Call {
	return c.callForStatus(&history.Call{Kind: history.Status, Name: name}, (*client.Client).GetStatusIncludingDeleted)
}

func (c caller) syncTenant(name string) *history.Call {
	return c.callForStatus(&history.Call{Kind: history.Sync, Name: name}, (*client.Client).SyncTenant)
}

func (c caller) snapshotTenant(name string) *history.Call {
	return c.callForStatus(&history.Call{Kind: history.Snapshot, Name: name}, (*client.Client).SnapshotTenant)
}

func (c caller) compactTenant(name string) *history.Call {
	return c.callForStatus(&history.Call{Kind: history.Compact, Name: name}, (*client.Client).CompactTenant)
}

func (c caller) moveTenant(name, target string) *history.Call {
	return c.callForStatus(&history.Call{Kind: history.Move, Name: name, Target: target},
		func(node *client.Client, ctx context.Context, name string) (adminapi.TenantStatus, error) {
			return node.MoveTenant(ctx, name, target)
		})
}

func (c caller) createTenant(name string, options adminapi.CreateRequest) *history.Call {
	return c.callForStatus(&history.Call{Kind: history.Create, Name: name},
		func(node *client.Client, ctx context.Context, name string) (adminapi.TenantStatus, error) {
			return node.CreateTenant(ctx, name, options)
		})
}

func (c caller) importTenant(name string) *history.Call {
	call := &history.Call{Kind: history.Import, Name: name}
	return c.callForStatus(call, func(node *client.Client, ctx context.Context, name string) (adminapi.TenantStatus,
		error) {
		entry := ledger.Entry{ID: call.ID}
		file, err := ledger.BuildFile(entry)
		if err != nil {
			c.recorder.reportViolation("simulation_error", "%v", err)
		}
		return node.ImportTenant(ctx, name, bytes.NewReader(file), int64(len(file)))
	})
}

func (c caller) deleteTenant(name string) *history.Call {
	call := &history.Call{Kind: history.Delete, Name: name}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		result, err := node.DeleteTenant(ctx, name)
		call.Tenant = result.ID
		return err
	})
}

func (c caller) forkTenant(source, name string, point chain.Point, lifetime time.Duration) *history.Call {
	call := &history.Call{Kind: history.Fork, Name: source, Target: name, Point: point, Lifetime: lifetime}
	var expiresIn string
	if lifetime > 0 {
		expiresIn = fmt.Sprintf("%.0fs", lifetime.Seconds())
	}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		result, err := node.ForkTenantWithExpiry(ctx, source, name, point, expiresIn)
		call.Status, call.State = &result.TenantStatus, newState(result.Receipt)
		return err
	})
}

func (c caller) restoreTenant(name string, point chain.Point) *history.Call {
	call := &history.Call{Kind: history.Restore, Name: name, Point: point}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		result, err := node.RestoreTenant(ctx, name, point)
		call.Status, call.State, call.UndoTxid = &result.TenantStatus, newState(result.Receipt), result.UndoTxid
		return err
	})
}

func (c caller) resetFork(name string, point chain.Point) *history.Call {
	call := &history.Call{Kind: history.Reset, Name: name, Source: &history.Selection{Point: point}}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		result, err := node.ResetFork(ctx, name, point)
		call.Status, call.Source.State, call.UndoTxid = &result.TenantStatus, *newState(result.Receipt), result.UndoTxid
		return err
	})
}

func (c caller) resolvePoint(name string, point chain.Point) *history.Call {
	call := &history.Call{Kind: history.Resolve, Name: name, Point: point}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		receipt, err := node.ResolvePoint(ctx, name, point)
		call.State = newState(receipt)
		return err
	})
}

// downloadFile makes a call of the kind history.Export or history.Download.
func (c caller) downloadFile(kind history.Kind, name string, point chain.Point) *history.Call {
	call := &history.Call{Kind: kind, Name: name, Point: point}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) (err error) {
		var file bytes.Buffer
		var receipt adminapi.Receipt
		if kind == history.Export {
			receipt, err = node.ExportTenant(ctx, name, &file)
		} else {
			receipt, err = node.DownloadPoint(ctx, name, point, &file)
		}
		if err == nil {
			call.State = c.inspectFile(call, receipt, file.Bytes())
		}
		return err
	})
}

func (c caller) verifyTenant(name string) *history.Call {
	call := &history.Call{Kind: history.Verify, Name: name}
	return c.callAsAdministrator(call, func(ctx context.Context, node *client.Client) error {
		result, err := node.VerifyTenant(ctx, name)
		for index := range result.Damaged {
			result.Damaged[index].Key = strings.TrimPrefix(result.Damaged[index].Key, cluster.KeyPrefix)
		}
		call.Verification = &result
		return err
	})
}

func (c caller) drainNode(target string) *history.Call {
	return c.callAsAdministrator(&history.Call{Kind: history.Drain, Target: target},
		func(ctx context.Context, node *client.Client) error {
			_, err := node.DrainNode(ctx, target)
			return err
		})
}

func (c caller) removeNode(target string) *history.Call {
	return c.callAsAdministrator(&history.Call{Kind: history.RemoveNode, Target: target},
		func(ctx context.Context, node *client.Client) error {
			_, err := node.RemoveNode(ctx, target)
			return err
		})
}

func (c caller) acceptLoss(target string) *history.Call {
	return c.callAsAdministrator(&history.Call{Kind: history.AcceptLoss, Target: target},
		func(ctx context.Context, node *client.Client) error {
			result, err := node.AcceptLoss(ctx, target, adminapi.AcceptLossRequest{Confirm: target})
			if err == nil {
				c.trace.Printf("operator", "accepted the loss: %+v", result)
			}
			return err
		})
}

func newState(receipt adminapi.Receipt) *history.State {
	return &history.State{Txid: receipt.Txid, CommitTime: receipt.Timestamp, Checksum: receipt.Checksum}
}

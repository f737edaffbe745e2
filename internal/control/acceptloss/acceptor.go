// Package acceptloss reports the logs that wait for an operator, and continues their tenants once that accepts a loss.
package acceptloss

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/ownership"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// verifyConcurrency bounds the restores that look for damaged tenants.
	verifyConcurrency = 4
	readConcurrency   = 64
)

var errLogIsSafe = errors.New("its log is live, sealed, or recoverable without loss")

// Nodes finds and probes the nodes of the cluster.
type Nodes interface {
	FindNode(ctx context.Context, node string) (cluster.Record, error)
	Probe(ctx context.Context, node string, maxAge time.Duration) (cluster.Status, error)
}

// Claims claims the tenants that a failover has left without an owner.
type Claims interface {
	ClaimDamagedTenant(ctx context.Context, unclaimed *manifest.Manifest) error
}

// Logs recovers the log of a stream from its copies.
type Logs interface {
	AssessLoss(ctx context.Context, id chain.StreamID) (replication.Report, error)
	Recover(ctx context.Context, id chain.StreamID, acceptLoss bool) (replication.Report, error)
}

// Acceptor implements `node accept-loss`.
type Acceptor struct {
	Store objectstore.Store
	// FS holds the temporary files of the restores that look for damage.
	FS     vfs.FS
	Nodes  Nodes
	Claims Claims
	Logs   Logs
}

// AcceptLoss lists what is at stake on the node nodeID, and continues its tenants without that unless dryRun is set.
func (a Acceptor) AcceptLoss(ctx context.Context, nodeID string, dryRun bool) (adminapi.AcceptLossResult, error) {
	result := adminapi.AcceptLossResult{Node: nodeID, DryRun: dryRun}
	record, err := a.Nodes.FindNode(ctx, nodeID)
	if err != nil {
		return result, err
	}
	hasLostIndex, err := a.acceptLostIndexes(ctx, record, &result)
	if err != nil {
		return result, err
	}
	// One tenant that cannot be claimed must not keep the log's other tenants unavailable.
	claimErr := a.acceptDamagedTenants(ctx, record, &result)
	err = a.acceptLogLoss(ctx, record, &result)
	hasOtherLoss := hasLostIndex || claimErr != nil || len(result.DamagedTenants) > 0
	if errors.Is(err, errLogIsSafe) && hasOtherLoss || stream.IsIndexLost(err) && hasLostIndex && dryRun {
		err = nil
	}
	if err == nil && !dryRun {
		a.updateSurvivingTxids(ctx, result.Tenants)
	}
	slices.SortFunc(result.Tenants, func(x, y adminapi.TenantAtRisk) int { return cmp.Compare(x.Name, y.Name) })
	return result, cmp.Or(err, claimErr)
}

// acceptLogLoss seals the log of the node of record without a quorum, unless result.DryRun is set.
func (a Acceptor) acceptLogLoss(ctx context.Context, record cluster.Record, result *adminapi.AcceptLossResult) error {
	report, err := a.Logs.AssessLoss(ctx, record.Stream())
	switch {
	case errors.Is(err, replication.ErrOwnerAlive) || err == nil && (report.Sealed || report.HasQuorum):
		return failure.Errorf(failure.Conflict, "no loss is at stake on node %s: %w, and no damaged tenant waits for it", result.Node, errLogIsSafe)
	case err != nil && !errors.Is(err, replication.ErrNoQuorum):
		return err
	}
	if err := a.findTenantsAtRisk(ctx, record.Stream(), result); err != nil || result.DryRun {
		return err
	}
	_, err = a.Logs.Recover(ctx, record.Stream(), true)
	return err
}

// updateSurvivingTxids follows a seal, which may have repaired packs and published commits from the remaining copies.
func (a Acceptor) updateSurvivingTxids(ctx context.Context, tenants []adminapi.TenantAtRisk) {
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for index, tenant := range tenants {
		group.Go(func() error {
			txid, err := a.readSurvivingTxid(ctx, tenant)
			if err == nil {
				tenants[index].BackupTxid = txid
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		slog.Warn("a tenant may continue from a later txid than the accepted loss reports", "error", err)
	}
}

func (a Acceptor) readSurvivingTxid(ctx context.Context, tenant adminapi.TenantAtRisk) (chain.Txid, error) {
	reader, err := restore.Open(ctx, a.Store, tenant.ID)
	if err != nil {
		return 0, err
	}
	txid, err := findLastReadableTxid(ctx, reader)
	// An owner may have added the gap already, and committed after it.
	if gaps := reader.Manifest().Gaps; len(gaps) > 0 && gaps[len(gaps)-1].Base.Txid > tenant.BackupTxid {
		return gaps[len(gaps)-1].Parent.Txid, nil
	}
	return txid, err
}

// findLastReadableTxid returns the txid from which the tenant continues, which precedes the head if a pack is lost too.
func findLastReadableTxid(ctx context.Context, reader *restore.Reader) (chain.Txid, error) {
	head, _, err := reader.Head(ctx)
	if err == nil {
		head, err = reader.FindLastReadable(ctx, head)
	}
	return head.Txid, err
}

// acceptDamagedTenants adds the tenants that wait for the files on the node of record
// to result, and gives them other owners unless result.DryRun is set.
func (a Acceptor) acceptDamagedTenants(ctx context.Context, record cluster.Record, result *adminapi.AcceptLossResult) error {
	manifests, err := ownership.ListUnclaimedTenants(ctx, a.Store, record.Stream())
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(verifyConcurrency)
	for _, unclaimed := range slices.DeleteFunc(manifests, (*manifest.Manifest).IsTombstone) {
		group.Go(func() error {
			_, err := restore.NewReader(a.Store, unclaimed, nil).Verify(ctx, chain.Point{}, restore.Options{FS: a.FS})
			if !failure.IsDamage(err) {
				return err
			}
			mutex.Lock()
			result.DamagedTenants = append(result.DamagedTenants, adminapi.DamagedTenant{Name: unclaimed.Name, ID: unclaimed.Tenant, Message: err.Error()})
			mutex.Unlock()
			if result.DryRun {
				return nil
			}
			return a.Claims.ClaimDamagedTenant(ctx, unclaimed)
		})
	}
	err = group.Wait()
	slices.SortFunc(result.DamagedTenants, func(x, y adminapi.DamagedTenant) int { return cmp.Compare(x.Name, y.Name) })
	return err
}

// findTenantsAtRisk adds the tenants that the stream owns to result.
func (a Acceptor) findTenantsAtRisk(ctx context.Context, id chain.StreamID, result *adminapi.AcceptLossResult) error {
	index, err := stream.ReadPublishedIndex(ctx, a.Store, id)
	if err != nil {
		return err
	}
	if index.ClosedTime != 0 {
		result.SafeUntil = index.ClosedTime.AsTime()
	}
	// Only the lost log may name a tenant that joined recently, and only the index one whose manifest is damaged.
	manifests, err := ownership.FindOwnedManifests(ctx, a.Store, id)
	if err != nil {
		return err
	}
	candidates := slices.Collect(maps.Keys(index.Tenants))
	for _, owned := range manifests {
		if _, isIndexed := index.Tenants[owned.Tenant]; !isIndexed {
			candidates = append(candidates, owned.Tenant)
		}
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for _, tenantID := range candidates {
		group.Go(func() error {
			tenant, isAtRisk, err := a.assessTenant(ctx, id, tenantID)
			if isAtRisk {
				mutex.Lock()
				defer mutex.Unlock()
				result.Tenants = append(result.Tenants, tenant)
			}
			if failure.IsDamage(err) {
				// One damaged backup must not keep the stream's other tenants unavailable.
				slog.Error("the backup position of a tenant at risk is unknown", "tenant_id", tenantID, "error", err)
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

// assessTenant reports whether the stream id may own tenantID. With an error, tenant has the fields that are known.
func (a Acceptor) assessTenant(ctx context.Context, id chain.StreamID, tenantID chain.TenantID) (tenant adminapi.TenantAtRisk, isAtRisk bool, err error) {
	reader, err := restore.Open(ctx, a.Store, tenantID)
	if errors.Is(err, objectstore.ErrNotFound) || err == nil && (reader.Manifest().Owner.Stream != id || reader.Manifest().IsTombstone()) {
		return tenant, false, nil
	}
	if err != nil {
		return adminapi.TenantAtRisk{ID: tenantID}, true, err
	}
	txid, err := findLastReadableTxid(ctx, reader)
	return adminapi.TenantAtRisk{Name: reader.Manifest().Name, ID: tenantID, BackupTxid: txid}, true, err
}

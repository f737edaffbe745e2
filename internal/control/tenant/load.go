package tenant

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/control/transfer"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// load starts a tenant whose manifest names this node's stream.
type load struct {
	executor *executor
	current  *catalog.Verified
	// mayBeUndeleted is set if an undeletion may have stopped before it fenced the name's binding.
	mayBeUndeleted bool
}

func (l *load) loadTenant(ctx context.Context) (lifecycle.Event, error) {
	shared, local := l.executor.host, l.executor.local
	for _, step := range []func(context.Context) error{
		l.publishEarlierCommits, l.fenceIfDetached, l.renewOwnershipIfAhead, l.migrateManifest, l.attachAtHead,
	} {
		if err := step(ctx); err != nil {
			return lifecycle.Event{}, err
		}
	}
	current, head := l.current.Manifest, local.getLog().Head()
	result := lifecycle.Event{Kind: lifecycle.Loaded, Existence: convertExistence(current), Copy: local.findState()}
	if isAtHead, err := local.Promote(ctx, current, head); err != nil {
		return lifecycle.Event{}, err
	} else if isAtHead {
		result.Copy = lifecycle.CopyComplete
	}
	if pending := current.PendingName; pending != nil && result.Existence == lifecycle.Live {
		isUndeletion := pending.DeletedAt != 0
		l.mayBeUndeleted = isUndeletion
		// Only a tenant that was served, or whose undeletion is committed, has a later transaction.
		if head.Txid == pending.Txid {
			if result.Name = lifecycle.NamePending; isUndeletion {
				result.Existence = lifecycle.Undeleting
			}
		}
	}
	if isUnfinished, err := l.isUnfinishedByEarlierRelease(ctx); err != nil {
		return lifecycle.Event{}, err
	} else if isUnfinished {
		result.Name, l.mayBeUndeleted = lifecycle.NamePending, false
	}
	if err := local.restoreShare(current); err != nil {
		return lifecycle.Event{}, err
	}
	tenant := newTenant(l.executor, current.Name)
	tenant.loadPendingRewrites(current)
	// Adopt starts jobs. One that opened the files without the manifest would skip the check of their role.
	tenant.database.filesMutex.Lock()
	tenant.setBackup(shared.Backups.Adopt(l.current, source{tenant}))
	tenant.database.filesMutex.Unlock()
	tenant.startFeed()
	shared.registry.changes.recordChange(current.Tenant)
	if shared.inherited.removeEntry(current.Tenant).hasHeldName {
		tenant.hasHeldName.Store(true)
	}
	if shared.KnownVersions[current.Tenant].OwnershipEpoch != current.Owner.Epoch {
		shared.SaveVersions() // A copy of the store that still names the former owner would reuse the next txids.
	}
	shared.tasks.Go(tenant.repairListings)
	shared.tasks.Go(tenant.storeLoadBound)
	return result, nil
}

// isUnfinishedByEarlierRelease recognises the interrupted creation of a release that records neither a pending name
// nor a retention: the name refers to another tenant, and this one has no data of its own that a deletion could lose.
func (l *load) isUnfinishedByEarlierRelease(ctx context.Context) (bool, error) {
	current := l.current.Manifest
	if current.IsDeleted() || current.Retention.Period != 0 || len(current.Generations) != 1 || len(current.Archives) > 0 {
		return false, nil
	}
	first := current.Generations[0]
	hasOwnSnapshot := first.Reason != manifest.ReasonCreate && !current.DependsOnSource()
	if hasOwnSnapshot || l.executor.local.getLog().Head() != first.Base {
		return false, nil
	}
	bound, err := catalog.ResolveName(ctx, l.executor.host.Store, current.Name)
	if failure.CodeOf(err) == failure.TenantNotFound || failure.IsDamage(err) {
		return false, nil
	}
	return err == nil && bound != current.Tenant, err
}

// publishEarlierCommits lets the stream's tail stand for the log if the tenant was loaded earlier in this epoch.
func (l *load) publishEarlierCommits(ctx context.Context) error {
	shared, log, owner := l.executor.host, l.executor.local.getLog(), l.current.Manifest.Owner
	if log.OwnershipEpoch() != owner.Epoch || log.Head().Txid <= l.findHead().Position.Txid {
		return nil
	}
	if err := log.WaitDurable(ctx, log.Head().Txid); err != nil {
		return err
	}
	return shared.Stream.Flush(ctx, l.executor.id)
}

// fenceIfDetached rewrites the manifest unless the tenant is attached. A handoff, deletion or
// undeletion that was sent while it was detached, and is still on its way, then fails.
func (l *load) fenceIfDetached(ctx context.Context) error {
	epoch, tail := l.current.Manifest.Owner.Epoch, l.executor.host.Stream.Tail(l.executor.id)
	isPublished := tail.Attached && tail.OwnershipEpoch == epoch
	if isPublished || l.executor.local.getLog().IsAttached(epoch) {
		return nil
	}
	l.mayBeUndeleted = true // An earlier release records no pending name.
	return l.swapManifest(ctx, l.current.Manifest.Clone())
}

// renewOwnershipIfAhead starts an ownership epoch if the tenant's segments or
// snapshots end after its stream does, which lost packs and an accepted loss can
// cause. Within one ownership epoch that gap would make the whole node's log invalid.
func (l *load) renewOwnershipIfAhead(ctx context.Context) error {
	head := l.findHead()
	if !head.IsAheadOfStream {
		return nil
	}
	next, closedTime := l.current.Manifest.Clone(), max(head.ClosedTime, head.Position.Time)
	if writer := l.executor.host.Stream; !writer.Tail(l.executor.id).Found {
		// The index drops a tenant that is detached and compacted, and with it the time that clients saw closed.
		closedTime = max(closedTime, writer.Index().ClosedTime)
	}
	transfer.SetOwner(next, manifest.Ownership{
		Stream: next.Owner.Stream, Epoch: next.Owner.Epoch + 1, Start: head.Position, ClosedTime: closedTime,
	})
	return l.swapManifest(ctx, next)
}

// migrateManifest gives a manifest of a release before format 3 its witness and version bound, before the tenant serves.
func (l *load) migrateManifest(ctx context.Context) error {
	if l.current.Manifest.IsWitnessed {
		return nil
	}
	return l.swapManifest(ctx, l.current.Manifest.Clone())
}

// attachAtHead continues the tenant's chain in this epoch. Every earlier epoch
// is sealed, so the store's metadata gives its end.
func (l *load) attachAtHead(ctx context.Context) error {
	current, head, local := l.current.Manifest, l.findHead(), l.executor.local
	tail := l.executor.host.Stream.Tail(current.Tenant)
	if tail.OwnershipEpoch != current.Owner.Epoch {
		tail = stream.Tail{}
	}
	err := local.DropVoidRecords(ctx, restore.NewReader(l.executor.host.Store, current, &tail), head.Position)
	if err == nil {
		err = local.getLog().Attach(ctx, current.Owner.Epoch, head.Position, head.ClosedTime)
	}
	if err != nil {
		return fmt.Errorf("attach tenant %q at txid %d: %w", current.Name, head.Position.Txid, err)
	}
	return nil
}

func (l *load) findHead() manifest.Head {
	tail := l.executor.host.Stream.Tail(l.executor.id)
	return l.current.Manifest.FindHead(tail.GetEnd())
}

func (l *load) swapManifest(ctx context.Context, next *manifest.Manifest) (err error) {
	l.current, err = l.executor.host.transfers.SwapAsOwner(ctx, l.current, next)
	return err
}

package tenant

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// retainedCopy is the copy that a former owner, or the target of an unfinished move, has of another node's tenant.
type retainedCopy struct {
	local *localCopy
	// reader and records are set by verifyCopy.
	reader  *restore.Reader
	records confirmedRecords
	// checkpoint is the position of the files if the log is ahead of them, or else nil.
	checkpoint *chain.Position
	// isLatestRedundant is set once the store is shown to hold the log and the latest state.
	isLatestRedundant bool
}

// offerRequest describes what a node that is not the owner has of a tenant whose backup is damaged.
type offerRequest struct {
	Tenant chain.TenantID
	Node   string
	// History, if not nil, is an unreferenced segment with the node's log records.
	History *segment.Ref
	// Database, if not nil, is the position of the node's files, which it has just hashed.
	Database *chain.Position
}

// verifyCopy reads the state of the files, and every record of the log, back from the store.
func (r *retainedCopy) verifyCopy(ctx context.Context) (lifecycle.Event, error) {
	shared := r.local.host
	if err := shared.readBacks.Acquire(ctx, 1); err != nil {
		return classifyError(err)
	}
	defer shared.readBacks.Release(1)
	position, err := r.findLatestPosition(ctx)
	if err != nil {
		return classifyError(err)
	}
	if err = cmp.Or(r.records.damage, r.checkLogIsCovered()); err == nil {
		err = shared.Backups.ProveRedundant(ctx, r.local.id, position, r.records)
	}
	r.isLatestRedundant = err == nil
	if err == nil && r.checkpoint != nil {
		err = r.proveCheckpoint(ctx, position.Txid)
	}
	if err == nil {
		err = r.local.removeViews(ctx)
	}
	protection := convertProtection(r.reader.Manifest())
	// An owner without a database never completes the backup, and a state beyond the chain never enters it.
	code := failure.CodeOf(err)
	if code == failure.Conflict || code == failure.NotBackedUp && protection == lifecycle.Unrepairable {
		return lifecycle.Event{Kind: lifecycle.BackupDamaged, Protection: protection}, err
	}
	return classifyVerification(err, protection)
}

// proveCheckpoint restores r.checkpoint, unless the proof of latest and of the log has covered it. That proof may
// have used a snapshot that r.reader predates, or, without the records in between, the merged pages of a damaged segment.
func (r *retainedCopy) proveCheckpoint(ctx context.Context, latest chain.Txid) error {
	shared := r.local.host
	current, err := catalog.ReadManifest(ctx, shared.Store, r.local.id)
	if err != nil {
		return err
	}
	_, hasRecords := r.records.ReadRecords(r.checkpoint.Txid, latest)
	if hasRecords && !maySkipState(current.Manifest, r.checkpoint.Txid, latest) {
		return nil
	}
	return shared.Backups.ProveRedundant(ctx, r.local.id, *r.checkpoint, nil)
}

// maySkipState reports whether a restore of later may start from a snapshot after earlier.
func maySkipState(current *manifest.Manifest, earlier, later chain.Txid) bool {
	generations := current.Generations
	// Archived generations precede the first one.
	return len(generations) == 0 || generations[0].Base.Txid > earlier ||
		slices.ContainsFunc(generations, func(generation manifest.Generation) bool {
			return generation.Base.Txid > earlier && generation.Base.Txid <= later
		})
}

// checkLogIsCovered applies the owner's rule for releasing a record: its segment and its generation's snapshot are committed.
func (r *retainedCopy) checkLogIsCovered() error {
	current, last := r.reader.Manifest(), r.records.last
	if covered := current.FindReleasableTxid(); last != nil && covered < last.Txid {
		return failure.Errorf(failure.NotBackedUp, "the segments and snapshots of tenant %q cover txid %d, expected %d",
			current.Name, covered, last.Txid)
	}
	return nil
}

// findLatestPosition returns the latest state that the copy holds. If it has no readable one, that of the chain stands in.
func (r *retainedCopy) findLatestPosition(ctx context.Context) (position chain.Position, err error) {
	r.checkpoint = nil
	if r.reader, err = restore.Open(ctx, r.local.host.Store, r.local.id); err != nil {
		return position, err
	}
	head, _, err := r.reader.Head(ctx)
	if err == nil {
		r.records, err = r.local.confirmRecords(ctx, r.reader, head)
	}
	if err == nil {
		err = r.local.setAsideRetiredRecords(ctx, r.reader.Manifest(), head)
	}
	if err != nil {
		return position, err
	}
	pages, err := r.local.openPages()
	if needsRestore(err) {
		return *cmp.Or(r.records.last, &head), nil
	} else if err != nil {
		return position, err
	}
	position = pages.Position()
	if _, isRetired := r.reader.Manifest().FindGap(position.Txid-1, position.Txid); isRetired {
		if err := errors.Join(pages.Close(), r.local.removeViews(ctx)); err != nil {
			return position, err
		}
		return *cmp.Or(r.records.last, &head), r.local.setAsideFiles(position.Txid)
	}
	if r.records.last != nil && r.records.last.Txid > position.Txid {
		r.checkpoint, position = new(position), *r.records.last
	}
	return position, pages.Close()
}

// offerCopy returns nil once the owner has used what it can. It returns an error if the owner is moving the tenant here.
func (r *retainedCopy) offerCopy(ctx context.Context) (err error) {
	shared, current := r.local.host, r.reader.Manifest()
	request := offerRequest{Tenant: r.local.id, Node: shared.Config.NodeID}
	if request.History, err = r.uploadHistory(ctx); err != nil {
		return err
	}
	// Applying the log would overwrite the one state that the backup lacks.
	if !r.isLatestRedundant {
		if request.Database, err = r.verifyFiles(ctx); err != nil {
			return err
		}
	}
	slog.Warn("the backup of another node's tenant is damaged, so the local copy is offered for its repair",
		"tenant", current.Name)
	isMoving, err := cluster.Call(ctx, shared.Membership, current.Owner.Stream.Node, offerMethod, request)
	if err == nil && isMoving {
		err = failure.Errorf(failure.NotBackedUp, "tenant %q is moving to node %s for its repair", current.Name, request.Node)
	}
	return err
}

// uploadHistory returns nil if the log has no confirmed record. The owner's orphan sweep deletes the segment later.
func (r *retainedCopy) uploadHistory(ctx context.Context) (*segment.Ref, error) {
	if r.records.last == nil {
		return nil, nil
	}
	shared, after, through := r.local.host, r.records.findStart(), r.records.last.Txid
	records, ok := r.records.ReadRecords(after, through)
	if !ok || after == through {
		return nil, nil
	}
	writer := compaction.Writer{Store: shared.Store, Tenant: r.local.id, Options: segmentstore.UploadOptions{
		FS: NewScratchFS(shared.FS, shared.Resources.Disk), PageSize: r.reader.Manifest().PageSize,
		TempDirectory: filepath.Join(shared.Config.DataDir, TemporaryDirectory),
	}}
	uploaded, err := writer.WriteSegment(ctx, 1, records, through)
	return &uploaded, err
}

// verifyFiles applies the confirmed records to the files and hashes them. It returns nil if they are absent or damaged.
func (r *retainedCopy) verifyFiles(ctx context.Context) (*chain.Position, error) {
	pages, err := r.local.openPages()
	if err == nil {
		err = r.records.applyTo(ctx, pages)
		position := pages.Position()
		if err = errors.Join(err, pages.Verify(ctx), pages.Close()); err == nil {
			return &position, nil
		}
	}
	if needsRestore(err) {
		return nil, nil
	}
	return nil, err
}

// acceptOffer repairs the backup with a former owner's records. If the tenant then still has no database,
// it starts a move to the offering node, which repairs the backup from its files.
func (m *Manager) acceptOffer(ctx context.Context, request offerRequest) (isMoving bool, err error) {
	tenant, err := m.Load(ctx, request.Tenant)
	if err != nil {
		return false, err
	}
	if history := request.History; history != nil {
		read := func(after, through chain.Txid) chain.Records {
			return selectRecords(segmentstore.ReadRecords(ctx, m.host.Store, tenant.id, *history), after, through)
		}
		err := tenant.getBackup().RepairHistory(ctx, history.FirstTxid-1, history.Last.Txid, read)
		if err != nil && !failure.IsDamage(err) {
			return false, markTransient(err)
		}
	}
	tenant.getBackup().RequestVerification()
	if _, err := tenant.verifyBackup(ctx); !failure.IsDamage(err) {
		return false, markTransient(err)
	}
	if isMoving, err = leadsToHead(ctx, tenant, request.Database); isMoving {
		// The move preempts the caller's cleanup, so it cannot run within this call.
		m.host.tasks.Go(func(ctx context.Context) {
			if err := tenant.Move(ctx, request.Node); err != nil {
				slog.Warn("moving a tenant to the node that has its database failed", "tenant", tenant.name, "error", err)
			}
		})
	}
	return isMoving, err
}

// leadsToHead reports whether start is on the tenant's chain, and the store has every later transaction.
func leadsToHead(ctx context.Context, tenant *Tenant, start *chain.Position) (bool, error) {
	head := tenant.log.Head()
	if start == nil || start.Txid >= head.Txid {
		return start != nil && *start == head, nil
	}
	reader := tenant.getBackup().NewReader()
	stored, err := reader.Resolve(ctx, chain.AtTxid(start.Txid))
	if err == nil && stored == *start {
		for _, err = range reader.ReadSurvivingRecords(ctx, start.Txid, head.Txid) {
			if err != nil {
				break
			}
		}
	}
	if failure.IsDamage(err) || failure.CodeOf(err) == failure.PointExpired {
		return false, nil
	}
	return err == nil && stored == *start, err
}

// selectRecords yields the records above after and up to through.
func selectRecords(records chain.Records, after, through chain.Txid) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for record, err := range records {
			if err == nil && record.Txid > through {
				return
			}
			if (err != nil || record.Txid > after) && !yield(record, err) {
				return
			}
		}
	}
}

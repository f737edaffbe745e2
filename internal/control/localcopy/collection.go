package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/backup/compaction"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// proof allows the deletion of directory: each of states has expired, or has just been restored from the store.
type proof struct {
	directory string
	states    []state
}

// deleteFiles reads the states once more, so that it deletes only what was proved.
func (c *Copy) deleteFiles(proved proof) error {
	if c.mayHoldDatabase(proved.directory) {
		c.disk.retiredMutex.Lock()
		defer c.disk.retiredMutex.Unlock()
		states, err := c.readStates(proved.directory)
		if err != nil {
			return err
		}
		for _, found := range states {
			if !slices.Contains(proved.states, found) {
				return fmt.Errorf("%s holds txid %d, which is not proved", proved.directory, found.position.Txid)
			}
		}
		// The database goes first, since what remains without it needs no proof.
		err = c.options.FS.Remove(filepath.Join(proved.directory, pagestore.DatabaseFileName))
		if err == nil {
			err = c.options.FS.Sync(proved.directory)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return c.options.FS.RemoveAll(proved.directory)
}

// DiscardCreation deletes the copy of a creation that can never be committed, and so has no point to retain.
// It fails if the directory holds a database and does not record an unfinished creation.
func (c *Copy) DiscardCreation() (err error) {
	c.Close()
	proved := proof{directory: c.GetDirectory()}
	if _, markerErr := c.ReadCreationMarker(); markerErr == nil {
		if proved.states, err = c.listStates(proved.directory); err != nil {
			return err
		}
	}
	if err := c.deleteFiles(proved); err != nil {
		return err
	}
	c.RetireLog()
	return nil
}

// isMissingFromStore reports whether err, from a proof, states that the store lacks data or has other data.
func isMissingFromStore(err error) bool {
	return failure.IsDamage(err) || errors.Is(err, objectstore.ErrNotFound) || failure.CodeOf(err) == failure.Conflict
}

// collection is one attempt to delete what is retired of a tenant.
type collection struct {
	*Copy
	// logToken is zero unless the log is retired.
	logToken uint64

	// directories has the retired directories that are not deleted.
	directories []string
	// reader is nil until the manifest has been read.
	reader  *restore.Reader
	head    chain.Position
	records confirmedRecords
}

// deleteRedundantData returns nil if nothing retired remains. Files and the records that follow them
// together hold later states, so each stays until both are proved.
func (c *collection) deleteRedundantData(ctx context.Context) (err error) {
	if c.directories, err = c.listRetired(); err != nil || len(c.directories) == 0 && c.logToken == 0 {
		return err
	}
	if c.reader, err = restore.OpenVerified(ctx, c.options.Store, c.id); err != nil {
		return err
	}
	if current := c.reader.Manifest(); !current.IsTombstone() {
		if c.head, _, err = c.reader.Head(ctx); err != nil {
			return err
		}
	}
	// The owner learns of the files from this call, so it does not wait for the log.
	ownerErr := c.checkOwner(ctx)
	if c.logToken != 0 && (ownerErr == nil || failure.IsDamage(ownerErr)) {
		err = c.proveLog(ctx)
	}
	if err := cmp.Or(ownerErr, err); err != nil {
		return err
	}
	return c.deleteDirectories(ctx)
}

// checkOwner keeps the files while an owner that may have started sparse can still need their pages.
func (c *collection) checkOwner(ctx context.Context) error {
	current := c.reader.Manifest()
	if len(c.directories) == 0 || current.IsTombstone() || current.IsShared() || current.IsDormant() {
		return nil
	}
	err := c.options.CheckOwnerIsHydrated(ctx, current)
	if failure.CodeOf(err) == failure.NotBackedUp || failure.IsDamage(err) {
		return err
	}
	// Without the owner's answer, the manifest tells whether it may have started sparse.
	// What counts is the start of the ownership, when any fork may have been shared, and the tenant larger.
	_, isFork := current.FindOrigin()
	restoreBytes := max(estimateRestoreBytes(current, c.head), estimateRestoreBytes(current, current.Owner.Start))
	if !isFork && restoreBytes < c.options.Config.SparseThresholdBytes {
		return nil
	}
	return err
}

func (c *collection) deleteDirectories(ctx context.Context) (err error) {
	isLogNeeded := false
	c.directories = slices.DeleteFunc(c.directories, func(directory string) bool {
		states, proofErr := c.listStates(directory)
		isContinued := proofErr != nil || slices.ContainsFunc(states, c.isContinuedByLog)
		if proofErr == nil && isContinued && c.logToken == 0 {
			proofErr = failure.Errorf(failure.NotBackedUp, "the log has unreleased records that follow %s", directory)
		}
		if proofErr == nil {
			proofErr = c.proveStates(ctx, states)
		}
		if proofErr == nil {
			proofErr = c.deleteFiles(proof{directory, states})
		}
		if isLogNeeded = isLogNeeded || (proofErr != nil && isContinued); isMissingFromStore(err) {
			err = cmp.Or(proofErr, err) // A transient error leaves the outcome open.
		} else {
			err = cmp.Or(err, proofErr)
		}
		return proofErr == nil
	})
	if !isLogNeeded {
		c.disk.Collector.dropLog(c.id, c.logToken)
	}
	return err
}

func (c *collection) isContinuedByLog(held state) bool {
	records := c.getRecords()
	if c.reader.Manifest().IsBeforeHistory(held.position.Txid) {
		records = c.getLog() // Nothing confirms expired records, which may still lead to a pinned txid.
	}
	return compaction.HoldsTxid(records, held.position.Txid+1)
}

// getRecords returns the records that are on the chain, which all those of a log in use are.
func (c *collection) getRecords() compaction.Log {
	if c.logToken == 0 {
		return c.getLog()
	}
	return c.records
}

// proveLog applies the owner's rule for releasing a record: its generation's snapshot and its segment are committed.
func (c *collection) proveLog(ctx context.Context) (err error) {
	if !c.reader.Manifest().IsTombstone() {
		if c.records, err = c.confirmRecords(ctx, c.reader, c.head); err != nil {
			if logfile.IsMediaError(err) && c.isEveryLoggedTxidStored(ctx) {
				c.getLog().KeepUnreadable(false) // The next attempt skips the unreadable records.
			}
			return err
		}
		if err := cmp.Or(c.retireRecordsInGap(ctx, c.reader.Manifest(), c.head), c.records.damage); err != nil {
			return err
		}
	}
	current, last := c.reader.Manifest(), cmp.Or(c.records.last, &chain.Position{}).Txid
	if c.records.last != nil && current.FindReleasableTxid() < last {
		return failure.Errorf(failure.NotBackedUp, "the segments and snapshots of tenant %q cover txid %d, expected %d",
			current.Name, current.FindReleasableTxid(), last)
	}
	if err := c.provePinnedRecords(ctx); err != nil {
		return err
	}
	return c.options.Backups.ProveLogRedundant(ctx, c.id, c.records, last)
}

// isEveryLoggedTxidStored is proveLog without a read of the log, so it takes every record to be on the chain.
func (c *collection) isEveryLoggedTxidStored(ctx context.Context) bool {
	current, last := c.reader.Manifest(), c.getLog().FindLastTxid(c.head.Txid)
	_, isInGap := current.FindGap(last-1, last)
	return !isInGap && last <= current.FindReleasableTxid() && c.provePinnedRecords(ctx) == nil &&
		c.options.Backups.ProveLogRedundant(ctx, c.id, c.getLog(), last) == nil
}

// FindLastTxid is nodelog.TenantLog.FindLastTxid without the records after last.
func (r confirmedRecords) FindLastTxid(maxTxid chain.Txid) chain.Txid {
	if r.last == nil {
		return 0
	}
	return r.log.FindLastTxid(min(maxTxid, r.last.Txid))
}

// proveStates restores each of states. Files that hold none are damaged, and the latest state stands in for theirs.
func (c *collection) proveStates(ctx context.Context, states []state) error {
	if len(states) == 0 {
		return c.options.Backups.ProveRedundant(ctx, c.id, c.head)
	}
	for _, held := range states {
		position := held.position
		// The log may lead from an expired state to a retained one.
		if current := c.reader.Manifest(); !current.IsTombstone() && position.Txid < current.OldestBase().Txid {
			if _, ok := c.getRecords().ReadRecords(position.Txid, current.OldestBase().Txid); ok {
				position = current.OldestBase()
			}
		}
		err := restore.ErrNeedsFullRestore
		if held.isSparse && position == held.position {
			err = c.provePresentPages(ctx, held)
		}
		if errors.Is(err, restore.ErrNeedsFullRestore) {
			err = c.options.Backups.ProveRedundant(ctx, c.id, position)
		}
		if err == nil {
			err = c.provePinnedTxid(ctx, held)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isFinalError reports whether err, from deleteRedundantData, lasts until a repair or an expiry.
func (c *collection) isFinalError(err error) bool {
	// An owner without a database never completes the backup.
	isNeverBackedUp := failure.CodeOf(err) == failure.NotBackedUp && c.reader != nil &&
		c.reader.Manifest().Protection() == manifest.Unrepairable
	return isNeverBackedUp || isMissingFromStore(err)
}

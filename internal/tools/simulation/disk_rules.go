package simulation

// This file holds the rules that look at the disks, because replicas and repairs hide violations from clients.

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// requiredCopyCount is the number of disks on which a commit is durable before a client sees it.
const requiredCopyCount = 2

// checkDurability checks that a power loss on every machine, and then the loss of one disk,
// would keep the txid that call has just returned.
func (r *run) checkDurability(call *history.Call) {
	if err := r.checkCopies(call, call.State.Txid); err != nil {
		r.recorder.reportViolation("not_durable", "%v: %s", err, call)
	}
}

// checkRestoreDurability is checkDurability for an in-place restore or a reset that has selected checksum.
func (r *run) checkRestoreDurability(call *history.Call, checksum chain.Checksum) {
	// A restore of the current content takes no txid.
	if err := r.checkCopies(call, call.UndoTxid+1); err != nil && r.hasOtherChecksum(call.Tenant, call.UndoTxid, checksum) {
		r.recorder.reportViolation("not_durable", "%v: %s", err, call)
	}
}

// checkCopies counts only the copies that a recovery of the log would read.
func (r *run) checkCopies(call *history.Call, txid chain.Txid) error {
	// A read may return a txid that was acknowledged at any earlier time.
	var since time.Time
	if call.Kind != history.Read {
		since = call.Start
	}
	nodes := r.oracle.ListDurableLogCopies(call.Tenant, txid)
	for _, machine := range r.cluster.Machines {
		if r.mayLackFrames(machine, since) && !slices.Contains(nodes, machine.ID) {
			nodes = append(nodes, machine.ID)
		}
	}
	isRollback := func(damage history.Damage) bool { return damage.IsRollback && !strings.HasPrefix(damage.Key, "names/") }
	logNodes := r.listLogNodes(call.Tenant)
	if logNodes != nil && !slices.ContainsFunc(r.recorder.cloneFaults().Damages, isRollback) {
		nodes = slices.DeleteFunc(nodes, func(node string) bool { return !slices.Contains(logNodes, node) })
	}
	if len(nodes) >= requiredCopyCount || r.oracle.WasStored(call.Tenant, txid) {
		return nil
	}
	return fmt.Errorf("the store lacks txid %d, and of the log's nodes %v only %v fsynced it", txid, logNodes, nodes)
}

// mayLackFrames reports whether a fault may have destroyed log frames that machine wrote after since.
func (r *run) mayLackFrames(machine *cluster.Machine, since time.Time) bool {
	return r.recorder.hasDiskFault(func(fault history.DiskFault) bool {
		// The oracle reads no frame after a flipped byte.
		return fault.Node == machine.ID &&
			(fault.Kind == history.LogDamage || (fault.Kind == history.DiskReplacement && !fault.Time.Before(since)))
	})
}

// checkLogRecord checks that a node finds its own files damaged only after a fault. A power loss is none.
func (r *run) checkLogRecord(source, record string) {
	isDamageReport := strings.Contains(record, pagestore.ErrDamaged.Error()) ||
		strings.Contains(record, logfile.ErrCorruptFrame.Error())
	hasInjectedCause := strings.Contains(record, memfs.ErrKilled.Error()) ||
		strings.Contains(record, memfs.PartialSyncError{}.Error())
	// Any disk's fault counts, because the oracle opens the files of every disk in the goroutine of one node.
	if isDamageReport && !hasInjectedCause && !r.recorder.hasDiskFault(func(history.DiskFault) bool { return true }) {
		r.recorder.reportViolation("local_damage", "no fault damaged a disk, but %s logs %s", source, record)
	}
}

// checkDatabaseFiles checks that a power loss now would leave the database in directory intact or absent.
func (r *run) checkDatabaseFiles(machine *cluster.Machine, directory string, powerLossSeed uint64) {
	if r.recorder.hasDiskFault(func(fault history.DiskFault) bool { return fault.Node == machine.ID }) {
		return
	}
	files := machine.Disk.CloneAfterPowerLoss(powerLossSeed).NewProcess(nil)
	if _, err := files.Stat(path.Join(directory, pagestore.DatabaseFileName)); err != nil {
		return // A deletion starts with this file, and a crash may leave any of the others.
	}
	pages, err := pagestore.Open(directory, pagestore.Options{FS: files})
	if err == nil {
		r.recorder.addCount("databases_checked")
		err = errors.Join(pages.Verify(r.lifetime), pages.Close())
	}
	if errors.Is(err, pagestore.ErrDamaged) {
		r.recorder.reportViolation("local_damage", "a power loss of %s would leave: %v", machine.ID, err)
	}
}

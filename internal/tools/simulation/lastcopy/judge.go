package lastcopy

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func (o *Oracle) judgeAction(change action) {
	before, after := o.known.scanStore(change.objectsBefore), graph{}
	for _, objects := range change.objectsAfter {
		maps.Copy(after, o.known.scanStore(objects))
	}
	defer o.reportUndoPoints()
	if !o.mayLosePoints(change, before, after) {
		return
	}
	o.addDiskCopies(change, before, after)
	lost := o.listRetainedLosses(before.findReconstructible(), after.findReconstructible())
	if change.kind == KindUndoPoint {
		for _, at := range lost {
			// A source's database is no copy that its forks are promised.
			if strings.Contains(change.directory, at.tenant.String()) {
				o.overwritten[at] = change.description
			}
		}
	} else if len(lost) > 0 {
		o.reportLoss(change.kind, change.description, formatPoints(lost))
	}
}

func (o *Oracle) listRetainedLosses(before, after map[point]bool) []point {
	return slices.DeleteFunc(listLostPoints(before, after), func(at point) bool { return !o.options.IsRetained(at.tenant, at.txid) })
}

// mayLosePoints spares the scan of all disks if the store alone still gives
// every retained point that a destroyed copy leads to, as a healthy store does.
func (o *Oracle) mayLosePoints(change action, storeBefore, storeAfter graph) bool {
	targets := append(storeBefore.listTargetsOutside(storeAfter), change.diskTargets...)
	if len(targets) == 0 {
		return false
	}
	affected := maps.Clone(storeBefore)
	for _, target := range targets {
		affected.addDatabase(target)
	}
	return len(o.listRetainedLosses(affected.findReconstructible(), storeAfter.findReconstructible())) > 0
}

// scanAction returns the copies below directory before and after change, which leaves disk as it is.
func (o *Oracle) scanAction(change action, disk *memfs.Disk, directory string) (before, after graph) {
	clone := disk.Clone()
	before = o.known.scanDisk(clone, directory)
	change.apply(clone.NewProcess(nil))
	return before, o.known.scanDisk(clone, directory)
}

func (o *Oracle) addDiskCopies(change action, before, after graph) {
	scanNode := func(node string, disk *memfs.Disk) (diskBefore, diskAfter graph) {
		if node == change.node {
			return o.scanAction(change, disk, "/")
		}
		unchanged := o.known.scanDisk(disk, "/")
		return unchanged, unchanged
	}
	for node, disk := range o.options.Disks() {
		diskBefore, diskAfter := scanNode(node, disk)
		maps.Copy(before, diskBefore)
		maps.Copy(after, diskAfter)
	}
	for _, damage := range o.listRecentDamage() {
		if damage.disk != nil {
			_, undamaged := scanNode(damage.node, damage.disk)
			maps.Copy(after, undamaged)
		}
	}
}

func (o *Oracle) reportUndoPoints() {
	for at, description := range o.overwritten {
		if o.known.undoPoints[at] {
			delete(o.overwritten, at)
			lost := fmt.Sprintf("txid %d of tenant %s, the state before an in-place restore", at.txid, at.tenant)
			o.reportLoss(KindUndoPoint, description, lost)
		}
	}
}

func (o *Oracle) reportLoss(kind Kind, actionDescription, lost string) {
	o.options.Report(Violation{kind, actionDescription + ", which destroys the last copy of " + lost})
}

func overwriteFileStart(files *memfs.Process, filePath string, data []byte) error {
	file, err := files.OpenFile(filePath, os.O_WRONLY)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

func truncateFile(files *memfs.Process, filePath string, size int64) error {
	file, err := files.OpenFile(filePath, os.O_WRONLY)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Close())
}

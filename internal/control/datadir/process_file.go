package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/peer"
)

// Peers count a process's log copies only if its lineage has the process id in the node's record. So that
// id is on the disk before it is registered, in a file of one sector that a full disk can overwrite.

const (
	processFileName = "processes"
	processFileSize = 512
)

// ContinueLineage makes the process of location the successor of those that the data directory has recorded.
func (b *Binding) ContinueLineage(location *peer.Location) peer.Lineage {
	var predecessor peer.Lineage
	if content, err := vfs.ReadFile(b.files, filepath.Join(b.settings.DataDir, processFileName)); err == nil {
		_ = json.Unmarshal(content, &predecessor) // Without the file, the binding has all but the latest ids.
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, id := range b.saved.Lineage {
		if !predecessor.Continues(id) {
			predecessor = append(predecessor, id)
		}
	}
	b.lineage = location.SetPredecessor(predecessor)
	return b.lineage
}

// SaveProcessID precedes a registration that replaces registeredID, which it keeps in case that fails.
// A failure of the file only makes peers wait until the next process has registered.
func (b *Binding) SaveProcessID(registeredID string) {
	ids := slices.Clone(b.lineage[:1])
	if registeredID == ids[0] {
		return
	} else if b.lineage.Continues(registeredID) {
		ids = append(ids, registeredID)
	}
	if err := b.writeProcessFile(ids); err != nil {
		slog.Warn("saving the process id failed", "error", err)
	}
}

func (b *Binding) writeProcessFile(ids peer.Lineage) error {
	content, err := json.Marshal(ids)
	if err != nil || len(content) > processFileSize {
		return errors.Join(fmt.Errorf("encode the process ids %q", ids), err)
	}
	file, err := b.files.OpenFile(filepath.Join(b.settings.DataDir, processFileName), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(content, bytes.Repeat([]byte(" "), processFileSize-len(content))...), 0)
	return errors.Join(err, file.Sync(), file.Close(), b.files.Sync(b.settings.DataDir))
}

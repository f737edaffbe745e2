package agent

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const bindingName = "tenant.json"

// binding ties a file's spool to a tenant. It is the content of the file bindingName beside the spool.
type binding struct {
	Path     string            `json:"path"`
	PageSize int               `json:"page_size"`
	Session  sourceapi.Session `json:"session"`
	// InstanceID is that of the agent that has registered Session. Another one needs a new epoch, because the first may still run.
	InstanceID string `json:"instance_id,omitzero"`
	// TxidOffset is added to the spool's txids. It changes when the cluster continues after an accepted loss.
	TxidOffset chain.Txid `json:"txid_offset,omitzero"`
	// FenceAttempt is the cutover for which the agent may have fenced the file. It is stored before the fence.
	FenceAttempt string `json:"fence_attempt,omitzero"`
	// Verified is the start of the last audit that found no difference, or the end of a later resync.
	Verified sourceapi.VerifiedState `json:"verified,omitzero"`
	// Unreported is set from the discovery of a change that bypassed the WAL until its resync is delivered.
	Unreported bypassedChange `json:"unreported_change,omitzero"`
	// Correction is set once a reply has shown that spooled commits may have wrong times.
	Correction clockCorrection `json:"clock_correction,omitzero"`
}

// bypassedChange says that the file was changed without a commit, between Verified and FoundTime.
type bypassedChange struct {
	Verified  sourceapi.VerifiedState `json:"verified"`
	FoundTime chain.Time              `json:"found_time"`
}

func (f *follower) getBinding() binding {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.binding
}

// updateBinding makes the change durable before it takes effect.
func (f *follower) updateBinding(change func(*binding)) error {
	f.bindingMutex.Lock()
	defer f.bindingMutex.Unlock()
	previous := f.getBinding()
	next := previous
	if change(&next); next == previous {
		return nil
	}
	if err := writeJSON(f.agent.options.FS, filepath.Join(f.directory, bindingName), next); err != nil {
		return err
	}
	f.updateStatus(func() { f.binding = next })
	return nil
}

func readJSON(files vfs.FS, path string, value any) error {
	content, err := vfs.ReadFile(files, path)
	if err != nil {
		return err
	}
	if err = json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s is damaged; if the agent has created it, remove it, which starts a resync: %w", path, err)
	}
	return nil
}

func writeJSON(files vfs.FS, path string, value any) error {
	return vfs.ReplaceFile(files, path, func(file vfs.File) error { return json.NewEncoder(file).Encode(value) })
}

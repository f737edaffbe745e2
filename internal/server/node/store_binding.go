package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/localcopy"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
)

const (
	bindingFileName = "store-binding"
	// bindingHeader is followed by the JSON of a bindingState, whose xxh3-64 it holds.
	bindingHeader       = "bilberry store binding, version 1, checksum %016x\n"
	bindingSaveInterval = time.Second
	// maxPeerNodeCount exceeds the number of neighbors that a starting node probes.
	maxPeerNodeCount = 32
)

// bindingState is what a data directory remembers of its store. Any older state is valid too, only less strict.
type bindingState struct {
	NodeID         string          `json:"node_id"`
	StoreURL       string          `json:"store_url"`
	RegistrationID string          `json:"registration_id"`
	LocationID     peer.LocationID `json:"location_id"`
	Stream         streamPosition  `json:"stream"`
	// Cluster is the last cluster record that the node has accepted. It is nil if an earlier release saved the state.
	Cluster *clusterrecord.Record `json:"cluster,omitempty"`
	// Lineage is that of the process that has saved the state.
	Lineage peer.Lineage `json:"process_ids,omitempty"`
	// PeerNodes lists, in id order, some of the nodes that have proved to use the same store.
	PeerNodes []string `json:"peer_nodes,omitempty"`
	// ExpiryTime is a time that expiry has reached, so that a restart does not complete a jump of the clock.
	ExpiryTime chain.Time `json:"expiry_time,omitempty"`
	// ConfirmedTime is a time on which the clocks agreed, so that the commits of the next process really follow it.
	ConfirmedTime chain.Time `json:"confirmed_time,omitempty"`
	// BootAnchor shows the next process of the same boot that every clock was stepped in between.
	BootAnchor clock.BootAnchor `json:"boot_anchor,omitzero"`
	// Manifests is not modified once it is saved.
	Manifests tenant.ManifestVersions `json:"manifests,omitempty"`
}

// streamPosition is a state of the node's own stream that the store has confirmed. A mark is a pack's sequence.
type streamPosition struct {
	Number uint64 `json:"number"`
	Epoch  uint64 `json:"epoch"`
	// WriterID tells Epoch from one with the same number that another process has opened on a copy. It may be zero.
	WriterID uint64 `json:"writer_id,omitempty"`
	// StoredMark is covered by the index, which survives the loss of one object. The pack at PublishedMark does not.
	StoredMark    uint64 `json:"stored_mark"`
	PublishedMark uint64 `json:"published_mark"`
	// IsOpen is set if the pack at StoredMark is known not to be the epoch's seal.
	IsOpen bool `json:"open,omitempty"`
	// AwaitsFirstPack is set while Epoch has no pack, and so has served no request.
	AwaitsFirstPack bool `json:"awaits_first_pack,omitempty"`
	// HasStopMarker is set if the store has confirmed the stop marker of this epoch.
	HasStopMarker bool `json:"stop_marker,omitempty"`
}

// storeBinding ties a data directory to its store.
type storeBinding struct {
	files    vfs.FS
	settings config.Config
	lineage  peer.Lineage

	mutex contextutil.Mutex
	saved bindingState
	// tenants is the latest Manager, even if it is closed. It supplies bindingState.Manifests.
	tenants atomic.Pointer[tenant.Manager]
	// clusterRecord supplies bindingState.Cluster.
	clusterRecord atomic.Pointer[clusterrecord.Record]
	// lastAbandoned is the latest own stream that this process has found abandoned, or nil.
	lastAbandoned atomic.Pointer[abandonedStream]
}

// loadStoreBinding reads the binding of the data directory. If the file is damaged, or the directory
// is one of the first release, the names of the node's own logs give a less exact position.
func loadStoreBinding(files vfs.FS, settings config.Config) (*storeBinding, error) {
	binding := &storeBinding{files: files, settings: settings}
	content, err := vfs.ReadFile(files, binding.getPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err == nil {
		if binding.saved, err = decodeBindingState(content); err == nil {
			binding.clusterRecord.Store(binding.saved.Cluster)
			return binding, nil
		}
		slog.Warn("the store binding is damaged and is derived again", "path", binding.getPath(), "error", err)
	}
	binding.saved.Stream, err = binding.derivePosition()
	return binding, err
}

func (b *storeBinding) getPath() string { return filepath.Join(b.settings.DataDir, bindingFileName) }

func encodeBindingState(state bindingState) ([]byte, error) {
	body, err := json.Marshal(state)
	return append(fmt.Appendf(nil, bindingHeader, xxh3.Hash(body)), body...), err
}

func decodeBindingState(content []byte) (state bindingState, err error) {
	header, body, _ := bytes.Cut(content, []byte("\n"))
	if expected := fmt.Sprintf(bindingHeader, xxh3.Hash(body)); string(header)+"\n" != expected {
		return state, fmt.Errorf("%w: its header is %.100q, expected %q", chain.ErrMalformed, header, expected)
	}
	err = json.Unmarshal(body, &state)
	return state, err
}

// derivePosition returns the epoch before that of the newest own log, which is created before its epoch is opened.
func (b *storeBinding) derivePosition() (position streamPosition, err error) {
	names, err := b.listDirectory("log")
	for _, name := range names {
		var number, epoch uint64
		if _, err := fmt.Sscanf(name, "%d-%d", &number, &epoch); err == nil && epoch > 1 {
			position = streamPosition{Number: number, Epoch: epoch - 1}
		}
	}
	return position, err
}

// listDirectory returns the sorted names in a subdirectory of the data directory.
func (b *storeBinding) listDirectory(subdirectory string) (names []string, err error) {
	entries, err := b.files.ReadDir(filepath.Join(b.settings.DataDir, subdirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (b *storeBinding) getState() bindingState {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.saved
}

// getStreamNumber returns the number of a stream that this node has created, or 0.
func (b *storeBinding) getStreamNumber() uint64 { return b.getState().Stream.Number }

// restoreRecord adds what the data directory knows to the node's record, in case the stored one was destroyed.
func (b *storeBinding) restoreRecord(record *cluster.Record) {
	state := b.getState()
	record.StreamNumber = max(record.StreamNumber, state.Stream.Number)
	record.RegistrationID = cmp.Or(record.RegistrationID, state.RegistrationID)
}

// acceptStore precedes the node's first epoch. It saves the lineage, and the new store_url if that has changed.
func (b *storeBinding) acceptStore(locationID peer.LocationID) {
	state := b.getState()
	if state.StoreURL == "" {
		return
	}
	if state.StoreURL != b.settings.StoreURL {
		state.StoreURL, state.LocationID = b.settings.StoreURL, locationID
	}
	if err := b.save(state); err != nil {
		slog.Warn("saving store_url and the process id in the store binding failed", "error", err)
	}
}

// listManifestVersions returns the latest versions that this process knows, or else those of saved.
func (b *storeBinding) listManifestVersions(saved bindingState) tenant.ManifestVersions {
	if manager := b.tenants.Load(); manager != nil {
		return manager.ListManifestVersions()
	}
	return saved.Manifests
}

// save replaces the state, but keeps the known peers that are unreachable now.
func (b *storeBinding) save(state bindingState) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Callers read their marks before they get the mutex.
	if next, saved := &state.Stream, b.saved.Stream; next.Number == saved.Number && next.Epoch == saved.Epoch {
		next.StoredMark = max(next.StoredMark, saved.StoredMark)
		next.AwaitsFirstPack = next.AwaitsFirstPack && saved.AwaitsFirstPack
	}
	state.Lineage, state.Cluster = b.lineage, b.clusterRecord.Load()
	state.Manifests = b.listManifestVersions(b.saved)
	for _, node := range b.saved.PeerNodes {
		if !slices.Contains(state.PeerNodes, node) {
			state.PeerNodes = append(state.PeerNodes, node)
		}
	}
	state.PeerNodes = state.PeerNodes[:min(len(state.PeerNodes), maxPeerNodeCount)]
	slices.Sort(state.PeerNodes)
	// The passing of time alone causes one write a minute.
	unchanged := b.saved
	if time.Duration(state.ExpiryTime-unchanged.ExpiryTime).Abs() < time.Minute {
		unchanged.ExpiryTime = state.ExpiryTime
		unchanged.ConfirmedTime = max(unchanged.ConfirmedTime, state.ConfirmedTime)
	}
	if reflect.DeepEqual(state, unchanged) {
		return nil
	}
	content, err := encodeBindingState(state)
	if err != nil {
		return err
	}
	// The temporary file is in the directory that start-up empties, since a crash can leave it.
	temporary := filepath.Join(b.settings.DataDir, localcopy.TemporaryDirectory, bindingFileName)
	if err = vfs.WriteFile(b.files, temporary, content); err == nil {
		err = b.files.Sync(temporary)
	}
	if err == nil {
		err = b.files.Rename(temporary, b.getPath())
	}
	if err == nil {
		err = b.files.Sync(b.settings.DataDir)
	}
	if err == nil {
		b.saved = state // Not after a failed fsync, or the retry would skip the write.
	}
	return err
}

package datadir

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
	// BindingFileName is the file of the State in the data directory.
	BindingFileName = "store-binding"
	// bindingHeader is followed by the JSON of a State, whose xxh3-64 it holds.
	bindingHeader = "bilberry store binding, version 1, checksum %016x\n"
	// maxPeerNodeCount exceeds the number of neighbors that a starting node probes.
	maxPeerNodeCount = 32
)

// State is what a data directory remembers of its store. Any older state is valid too, only less strict.
type State struct {
	NodeID         string          `json:"node_id"`
	StoreURL       string          `json:"store_url"`
	RegistrationID string          `json:"registration_id"`
	LocationID     peer.LocationID `json:"location_id"`
	Stream         StreamPosition  `json:"stream"`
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
	// Manifests is empty while the stream is open. Release 0.4 reads only these versions, and not VersionFileName.
	Manifests tenant.ManifestVersions `json:"manifests,omitempty"`
}

// StreamPosition is a state of the node's own stream that the store has confirmed. A mark is a pack's sequence.
type StreamPosition struct {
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

// Binding ties a data directory to its store.
type Binding struct {
	files    vfs.FS
	settings config.Config
	lineage  peer.Lineage

	mutex    contextutil.Mutex
	saved    State
	versions versionLog
	// clusterRecord supplies State.Cluster.
	clusterRecord atomic.Pointer[clusterrecord.Record]
}

// LoadBinding reads the binding of the data directory. If the file is damaged, or the directory
// is one of the first release, the names of the node's own logs give a less exact position.
// The manifest versions count only beside an intact binding, which an operator removes to accept a rollback.
func LoadBinding(files vfs.FS, settings config.Config) (*Binding, error) {
	binding := &Binding{files: files, settings: settings}
	binding.versions = versionLog{files: files, dataDirectory: settings.DataDir, versions: tenant.ManifestVersions{}}
	content, err := vfs.ReadFile(files, binding.getPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err == nil {
		if binding.saved, err = DecodeState(content); err == nil {
			binding.clusterRecord.Store(binding.saved.Cluster)
			return binding, binding.versions.load(binding.saved.Manifests)
		}
		slog.Warn("the store binding is damaged and is derived again", "path", binding.getPath(), "error", err)
	}
	binding.saved.Stream, err = binding.derivePosition()
	return binding, err
}

func (b *Binding) getPath() string { return filepath.Join(b.settings.DataDir, BindingFileName) }

// EncodeState returns the content of the file.
func EncodeState(state State) ([]byte, error) {
	body, err := json.Marshal(state)
	return append(fmt.Appendf(nil, bindingHeader, xxh3.Hash(body)), body...), err
}

// DecodeState checks and parses the content of the file.
func DecodeState(content []byte) (state State, err error) {
	header, body, _ := bytes.Cut(content, []byte("\n"))
	if expected := fmt.Sprintf(bindingHeader, xxh3.Hash(body)); string(header)+"\n" != expected {
		return state, fmt.Errorf("%w: its header is %.100q, expected %q", chain.ErrMalformed, header, expected)
	}
	err = json.Unmarshal(body, &state)
	return state, err
}

// derivePosition returns the epoch before that of the newest own log, which is created before its epoch is opened.
func (b *Binding) derivePosition() (position StreamPosition, err error) {
	names, err := b.listDirectory("log")
	for _, name := range names {
		var number, epoch uint64
		if _, err := fmt.Sscanf(name, "%d-%d", &number, &epoch); err == nil && epoch > 1 {
			position = StreamPosition{Number: number, Epoch: epoch - 1}
		}
	}
	return position, err
}

// listDirectory returns the sorted names in a subdirectory of the data directory.
func (b *Binding) listDirectory(subdirectory string) (names []string, err error) {
	entries, err := b.files.ReadDir(filepath.Join(b.settings.DataDir, subdirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// GetState returns what the file holds.
func (b *Binding) GetState() State {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.saved
}

// GetStreamNumber returns the number of a stream that this node has created, or 0.
func (b *Binding) GetStreamNumber() uint64 { return b.GetState().Stream.Number }

// RestoreRecord adds what the data directory knows to the node's record, in case the stored one was destroyed.
func (b *Binding) RestoreRecord(record *cluster.Record) {
	state := b.GetState()
	record.StreamNumber = max(record.StreamNumber, state.Stream.Number)
	record.RegistrationID = cmp.Or(record.RegistrationID, state.RegistrationID)
}

// AcceptStore precedes the node's first epoch. It saves the lineage, and the new store_url if that has changed.
func (b *Binding) AcceptStore(locationID peer.LocationID) {
	state := b.GetState()
	if state.StoreURL == "" {
		return
	}
	if state.StoreURL != b.settings.StoreURL {
		state.StoreURL, state.LocationID = b.settings.StoreURL, locationID
	}
	if err := b.Save(state); err != nil {
		slog.Warn("saving store_url and the process id in the store binding failed", "error", err)
	}
}

// SetVersionSource makes each later Save record the versions of source.
func (b *Binding) SetVersionSource(source VersionSource) { b.versions.source.Store(&source) }

// ListManifestVersions returns the latest versions that this process knows, or else the saved ones.
func (b *Binding) ListManifestVersions() tenant.ManifestVersions {
	return b.versions.listVersions()
}

// GetClusterRecord returns the last record that the process or its data directory has accepted, or nil.
func (b *Binding) GetClusterRecord() *clusterrecord.Record { return b.clusterRecord.Load() }

// SetClusterRecord accepts record. The next Save stores it.
func (b *Binding) SetClusterRecord(record *clusterrecord.Record) { b.clusterRecord.Store(record) }

// HasOwnLog reports whether a node has ever begun an epoch in the data directory.
func (b *Binding) HasOwnLog() (bool, error) {
	logs, err := b.listDirectory("log")
	return len(logs) > 0, err
}

// Save stores the changed manifest versions and replaces the state, but keeps the known peers that are unreachable now.
func (b *Binding) Save(state State) error {
	versionErr := b.versions.save()
	return errors.Join(versionErr, b.saveState(state))
}

func (b *Binding) saveState(state State) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// Callers read their marks before they get the mutex.
	if next, saved := &state.Stream, b.saved.Stream; next.Number == saved.Number && next.Epoch == saved.Epoch {
		next.StoredMark = max(next.StoredMark, saved.StoredMark)
		next.AwaitsFirstPack = next.AwaitsFirstPack && saved.AwaitsFirstPack
	}
	state.Lineage, state.Cluster = b.lineage, b.clusterRecord.Load()
	if state.Manifests = nil; !state.Stream.IsOpen {
		state.Manifests = b.versions.listVersions()
	}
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
	content, err := EncodeState(state)
	if err != nil {
		return err
	}
	if err = replaceFile(b.files, b.settings.DataDir, BindingFileName, content); err == nil {
		b.saved = state // Not after a failed fsync, or the retry would skip the write.
	}
	return err
}

func replaceFile(files vfs.FS, dataDirectory, name string, content []byte) error {
	// The temporary file is in the directory that start-up empties, since a crash can leave it.
	temporary := filepath.Join(dataDirectory, localcopy.TemporaryDirectory, name)
	err := vfs.WriteFile(files, temporary, content)
	if err == nil {
		err = files.Sync(temporary)
	}
	if err == nil {
		err = files.Rename(temporary, filepath.Join(dataDirectory, name))
	}
	if err == nil {
		err = files.Sync(dataDirectory)
	}
	return err
}

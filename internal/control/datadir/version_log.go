package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// VersionFileName is the log of the manifest versions in the data directory.
	VersionFileName = BindingFileName + "-versions"
	// versionHeader is followed by lines of an xxh3-64 and the JSON that it covers, a tenant.ManifestVersions.
	// A later line replaces an entry, and a zero version removes it.
	versionHeader = "bilberry manifest versions, version 1\n"
	// minRewriteCount is the number of appended entries below which the log is not rewritten.
	minRewriteCount = 1024
)

// VersionSource knows how far the manifests of a node's tenants have got.
type VersionSource interface {
	ListManifestVersions() tenant.ManifestVersions
	// TakeChangedVersions returns the entries that may have changed since its last call. A removed one is zero.
	TakeChangedVersions() tenant.ManifestVersions
}

// versionLog stores manifest versions at a cost that follows their changes, and not their number.
type versionLog struct {
	files         vfs.FS
	dataDirectory string
	// source is nil until the first epoch.
	source atomic.Pointer[VersionSource]

	// mutex makes a group commit: the first of its waiters writes the changes of all.
	mutex    contextutil.Mutex
	versions tenant.ManifestVersions
	// savedSource supplied versions.
	savedSource *VersionSource
	// fileSize is 0 unless this process has written the file, and its last write has succeeded.
	fileSize      int64
	appendedCount int
}

// load reads the file, and keeps those of checkpoint, the versions in the binding, that are later.
func (l *versionLog) load(checkpoint tenant.ManifestVersions) error {
	content, err := vfs.ReadFile(l.files, filepath.Join(l.dataDirectory, VersionFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte(versionHeader))) {
		checksum, body, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		var changes tenant.ManifestVersions
		if string(checksum) != formatChecksum(body) || json.Unmarshal(body, &changes) != nil {
			slog.Warn("a torn or damaged line of the manifest versions is skipped", "file", VersionFileName)
			continue // Older versions are valid too, only less strict.
		}
		l.applyChanges(changes)
	}
	for id, version := range checkpoint {
		if version.Compare(l.versions[id]) > 0 {
			l.versions[id] = version
		}
	}
	return nil
}

func formatChecksum(body []byte) string { return fmt.Sprintf("%016x", xxh3.Hash(body)) }

func encodeVersionLine(versions tenant.ManifestVersions) ([]byte, error) {
	body, err := json.Marshal(versions)
	return fmt.Appendf(nil, "%s %s\n", formatChecksum(body), body), err
}

func (l *versionLog) applyChanges(changes tenant.ManifestVersions) {
	for id, version := range changes {
		if l.versions[id] = version; version == (manifest.Version{}) {
			delete(l.versions, id)
		}
	}
}

// listVersions returns the latest versions that this process knows, or else the loaded ones.
func (l *versionLog) listVersions() tenant.ManifestVersions {
	if source := l.source.Load(); source != nil {
		return (*source).ListManifestVersions()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return maps.Clone(l.versions)
}

// save returns once every change that the source had before the call is durable.
func (l *versionLog) save() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source := l.source.Load()
	var changes tenant.ManifestVersions
	if source != nil {
		changes = (*source).TakeChangedVersions()
	}
	if source != l.savedSource {
		l.versions, l.savedSource, l.fileSize = (*source).ListManifestVersions(), source, 0
	} else {
		maps.DeleteFunc(changes, func(id chain.TenantID, version manifest.Version) bool {
			return version == l.versions[id]
		})
		l.applyChanges(changes)
	}
	l.appendedCount += len(changes)
	switch {
	case l.fileSize == 0 || l.appendedCount > max(minRewriteCount, len(l.versions)):
		return l.rewriteFile()
	case len(changes) > 0:
		return l.appendLine(changes)
	}
	return nil
}

func (l *versionLog) rewriteFile() error {
	l.fileSize = 0
	line, err := encodeVersionLine(l.versions)
	content := append([]byte(versionHeader), line...)
	if err == nil {
		err = replaceFile(l.files, l.dataDirectory, VersionFileName, content)
	}
	if err == nil {
		l.fileSize, l.appendedCount = int64(len(content)), 0
	}
	return err
}

// appendLine leaves the next save a rewrite if it fails, since an fsync after a failed one proves nothing.
func (l *versionLog) appendLine(changes tenant.ManifestVersions) error {
	offset := l.fileSize
	l.fileSize = 0
	line, err := encodeVersionLine(changes)
	if err != nil {
		return err
	}
	file, err := l.files.OpenFile(filepath.Join(l.dataDirectory, VersionFileName), os.O_WRONLY)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(line, offset)
	if err = errors.Join(err, file.SyncData(), file.Close()); err == nil {
		l.fileSize = offset + int64(len(line))
	}
	return err
}

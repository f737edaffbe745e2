// Package residue searches disks and buckets for the data of a tenant. It shares no search code with the purge that it checks.
package residue

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Search describes the data of Tenant. Marker, if not empty, is a value that only its rows have.
type Search struct {
	Tenant chain.TenantID
	Marker []byte
}

// FindObjects returns the keys of the objects that hold the tenant's data, or lie under its prefix apart from its manifest.
func (s Search) FindObjects(ctx context.Context, store objectstore.Store) (keys []string, _ error) {
	for listed, err := range store.List(ctx, "", "") {
		if err != nil {
			return nil, err
		}
		object, err := store.Get(ctx, listed.Key)
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return nil, err
		}
		isOwn := strings.HasPrefix(listed.Key, s.Tenant.KeyPrefix()) && !layout.Manifest.Matches(listed.Key) ||
			strings.HasPrefix(listed.Key, layout.MirrorBranch.FormatKey(s.Tenant))
		if err == nil && (isOwn || s.hasMarker(object.Data) || s.hasBlock(object.Data)) {
			keys = append(keys, listed.Key)
		}
	}
	return keys, nil
}

// FindFiles returns the files under directory that hold the tenant's data, or have its id in their path.
func (s Search) FindFiles(files vfs.FS, directory string) (paths []string, _ error) {
	entries, err := files.ReadDir(directory)
	for _, entry := range entries {
		var found []string
		var readErr error
		if name := path.Join(directory, entry.Name()); entry.IsDir() {
			found, readErr = s.FindFiles(files, name)
		} else if content, contentErr := vfs.ReadFile(files, name); contentErr != nil {
			readErr = contentErr
		} else if s.IsInFile(name, content) {
			found = []string{name}
		}
		if paths = append(paths, found...); !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return paths, err
}

// IsInFile is the condition of FindFiles.
func (s Search) IsInFile(name string, content []byte) bool {
	return strings.Contains(name, s.Tenant.String()) || s.hasMarker(content) || s.hasBlock(content) || s.hasLogRecord(content)
}

func (s Search) hasMarker(content []byte) bool {
	return len(s.Marker) > 0 && bytes.Contains(content, s.Marker)
}

// hasBlock decodes every block in content, since compression may hide the marker.
func (s Search) hasBlock(content []byte) bool {
	return slices.ContainsFunc(findAll(content, []byte(block.Magic)), func(index int) bool {
		parsed, err := block.Parse(content[index:])
		if err != nil || parsed.Tenant == s.Tenant || len(s.Marker) == 0 {
			return err == nil && parsed.Tenant == s.Tenant
		}
		payload, _ := parsed.AppendPayload(nil) // A block that does not decode has no payload to search.
		return s.hasMarker(payload)
	})
}

// hasLogRecord decodes the log frame around each occurrence of the tenant's id.
func (s Search) hasLogRecord(content []byte) bool {
	const frameHeaderSize, kindSize = 12, 1
	return slices.ContainsFunc(findAll(content, s.Tenant[:]), func(index int) bool {
		start := index - kindSize
		if start < frameHeaderSize {
			return false
		}
		end := start + int(binary.BigEndian.Uint32(content[start-frameHeaderSize:]))
		var entry nodelog.Entry
		return end <= len(content) && nodelog.DecodeEntry(content[start:end], &entry) == nil && entry.Kind == nodelog.KindRecord
	})
}

func findAll(content, pattern []byte) (indexes []int) {
	for start := 0; ; {
		index := bytes.Index(content[start:], pattern)
		if index < 0 {
			return indexes
		}
		indexes, start = append(indexes, start+index), start+index+1
	}
}

package nodelog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	searchBatchSize = 1 << 20
	// recordPrefixSize covers the kind and the tenant, with which every entry starts.
	recordPrefixSize = 1 + len(chain.TenantID{})
)

// IsRecordOf reports whether data starts like an encoded KindRecord of tenant.
func IsRecordOf(tenant chain.TenantID, data []byte) bool {
	return len(data) >= recordPrefixSize && Kind(data[0]&(capturedFlag-1)) == KindRecord && bytes.HasPrefix(data[1:], tenant[:])
}

// FindRecordFile returns a file under directory that holds a record of tenant, or "". It searches the bytes,
// so it also finds the records that are released, void or follow a damaged frame. Files may be removed meanwhile.
// After a result of "", no power loss brings a removed file back.
func FindRecordFile(ctx context.Context, disk vfs.FS, directory string, tenant chain.TenantID) (string, error) {
	entries, err := disk.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	for _, entry := range entries {
		search := searchFile
		if entry.IsDir() {
			search = FindRecordFile
		}
		path, searchErr := search(ctx, disk, filepath.Join(directory, entry.Name()), tenant)
		if path != "" || searchErr != nil && !errors.Is(searchErr, fs.ErrNotExist) {
			return path, searchErr
		}
	}
	return "", cmp.Or(err, vfs.SyncRemovals(disk, directory))
}

// searchFile returns path if that file holds a record of tenant.
func searchFile(ctx context.Context, disk vfs.FS, path string, tenant chain.TenantID) (string, error) {
	file, err := vfs.Open(disk, path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	buffer := make([]byte, searchBatchSize+recordPrefixSize)
	for offset := int64(0); ctx.Err() == nil; offset += searchBatchSize {
		size, err := file.ReadAt(buffer, offset)
		for data := buffer[:size]; len(data) > 0; {
			index := bytes.Index(data[1:], tenant[:])
			if index < 0 {
				break
			}
			if IsRecordOf(tenant, data[index:]) {
				return path, nil
			}
			data = data[index+1:]
		}
		if errors.Is(err, io.EOF) {
			return "", nil
		} else if err != nil {
			return "", err
		}
	}
	return "", ctx.Err()
}

// FindRecordFile is the function of that name for the logs of all epochs.
func (l *Log) FindRecordFile(ctx context.Context, tenant chain.TenantID) (string, error) {
	l.reclaimLock.Lock() // A relocation moves records to a directory that the search may have passed.
	defer l.reclaimLock.Unlock()
	if err := l.disk.RemoveAll(l.getRelocationDirectory()); err != nil {
		return "", err
	}
	return FindRecordFile(ctx, l.disk, filepath.Dir(l.directory), tenant)
}

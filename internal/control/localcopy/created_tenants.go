package localcopy

import (
	"errors"
	"io/fs"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// ListCreatedTenants returns the tenants in dataDirectory that the store must know: those
// with a database and no creation marker. An interrupted creation may have uploaded nothing.
func ListCreatedTenants(files vfs.FS, dataDirectory string) (tenants []chain.TenantID, err error) {
	paths, err := listPaths(files, dataDirectory, TenantsDirectory, retiredDirectory)
	for _, path := range paths {
		id, ok := parseTenantID(path)
		_, databaseErr := files.Stat(filepath.Join(path, pagestore.DatabaseFileName))
		_, markerErr := files.Stat(filepath.Join(path, creationMarker))
		// A file that cannot be examined counts as a database.
		if ok && !errors.Is(databaseErr, fs.ErrNotExist) && markerErr != nil {
			tenants = append(tenants, id)
		}
	}
	return tenants, err
}

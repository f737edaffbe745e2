package tenant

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
	directory := filepath.Join(dataDirectory, TenantsDirectory)
	entries, err := files.ReadDir(directory)
	for _, entry := range entries {
		var id chain.TenantID
		if id.UnmarshalText([]byte(entry.Name())) != nil {
			continue
		}
		_, databaseErr := files.Stat(filepath.Join(directory, entry.Name(), pagestore.DatabaseFileName))
		_, markerErr := files.Stat(filepath.Join(directory, entry.Name(), creationMarker))
		// A file that cannot be examined counts as a database.
		if !errors.Is(databaseErr, fs.ErrNotExist) && markerErr != nil {
			tenants = append(tenants, id)
		}
	}
	return tenants, err
}

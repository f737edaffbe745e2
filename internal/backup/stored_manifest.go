package backup

import "bilberry.dev/bilberry/internal/store/catalog"

// GetStoredManifest returns Manifest with its register value. Inside an Update, that is the value which the change replaces.
func (t *Tenant) GetStoredManifest() *catalog.Versioned { return t.committer.Current() }

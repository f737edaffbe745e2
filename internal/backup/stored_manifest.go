package backup

import "bilberry.dev/bilberry/internal/store/catalog"

// GetStoredManifest returns Manifest with its register value. Inside an Update, that is the value which the change replaces.
func (t *Tenant) GetStoredManifest() *catalog.Verified { return t.committer.Current() }

// ForgetUnsentHandoff follows a withdrawn Update, which would otherwise keep a lost manifest from being rewritten.
func (t *Tenant) ForgetUnsentHandoff() { t.committer.ForgetUnsentHandoff() }

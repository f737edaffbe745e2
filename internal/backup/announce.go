package backup

import (
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
)

// announceManifest tells a mirror of each revision once, starting with the one that the tenant is adopted with.
func (t *Tenant) announceManifest(previous, current *manifest.Manifest) {
	revision := t.committer.Current().Revision
	if t.announcedRevision.Swap(revision) != revision {
		announcement := pack.Announcement{Revision: revision, IsUrgent: current.RestrictsAccessOf(previous)}
		t.service.options.Stream.AnnounceManifest(current.Tenant, announcement)
	}
}

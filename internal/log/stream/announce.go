package stream

import (
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
)

// AnnounceManifest adds announcement to the next pack, so that a mirror reads it no later than any commit that follows
// the call. It causes no pack of its own: an idle writer's next one is a heartbeat.
func (w *Writer) AnnounceManifest(tenant chain.TenantID, announcement pack.Announcement) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.announcements == nil {
		w.announcements = pack.Announcements{}
	}
	announcement.IsUrgent = announcement.IsUrgent || w.announcements[tenant].IsUrgent
	w.announcements[tenant] = announcement
}

// addAnnouncements follows the scan of directory's entries. Before format 5, which a pack's times mark, it drops them.
func (w *Writer) addAnnouncements(directory *pack.Pack) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if directory.Times != nil {
		directory.Announcements = w.announcements
	}
	w.announcements = nil
}

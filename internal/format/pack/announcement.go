package pack

import "bilberry.dev/bilberry/internal/base/chain"

// Announcement tells a mirror that a tenant's manifest has changed. It is a hint: a crash or a lost pack drops it.
type Announcement struct {
	Revision uint64 `json:"revision"`
	// IsUrgent is set if a change since the last Announcement has revoked a token or deleted the tenant.
	IsUrgent bool `json:"urgent,omitempty"`
}

// Announcements has the latest Announcement of each tenant.
type Announcements map[chain.TenantID]Announcement

func appendAnnouncements(buffer []byte, announcements Announcements) []byte {
	return appendList(buffer, SortTenants(announcements), func(buffer []byte, tenant chain.TenantID) []byte {
		announcement, urgency := announcements[tenant], uint64(0)
		if announcement.IsUrgent {
			urgency = 1
		}
		return chain.AppendUvarints(append(buffer, tenant[:]...), announcement.Revision, urgency)
	})
}

func readAnnouncements(decoder *chain.Decoder) Announcements {
	return readMap(decoder, tenantIDSize, (*chain.Decoder).ReadTenantID, func(decoder *chain.Decoder) Announcement {
		return Announcement{Revision: decoder.ReadUvarint(), IsUrgent: readBounded(decoder, 0, 1) == 1}
	})
}

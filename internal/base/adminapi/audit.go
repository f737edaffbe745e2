package adminapi

import (
	"encoding/json"
	"time"
)

// AuditRecord is one entry of the audit log.
type AuditRecord struct {
	Time   time.Time `json:"time"`
	Node   string    `json:"node"`
	Action string    `json:"action"`
	// Actor is "admin", "staff:ID" or "token:ID".
	Actor  string `json:"actor"`
	Client string `json:"client"`
	Tenant string `json:"tenant,omitempty"`
	// Outcome is "started", "ok" or an error code.
	Outcome string          `json:"outcome"`
	Details json.RawMessage `json:"details,omitempty"`
	// Holder and Role are those of the staff token that made the call, or through which its token was obtained.
	Holder string `json:"holder,omitempty"`
	Role   Role   `json:"role,omitempty"`
	// ID is unique, and orders the records of one Time.
	ID string `json:"id"`
}

// AuditQuery selects records. An empty field selects all, and the times are inclusive.
type AuditQuery struct {
	Tenant string
	// Holder is compared with the holder and with the actor.
	Holder           string
	FromTime, ToTime *time.Time
}

// AuditPage has records, oldest first. A page may be short or empty and still have NextCursor.
type AuditPage struct {
	Records    List[AuditRecord] `json:"records"`
	NextCursor string            `json:"next_cursor,omitempty"`
	// DamagedObjects has the keys of the unreadable objects that may hold further records of the page.
	DamagedObjects []string `json:"damaged_objects,omitempty"`
	// UnconfirmedNodes, on a first page, did not confirm that the store has their latest records.
	UnconfirmedNodes []string `json:"unconfirmed_nodes,omitempty"`
}

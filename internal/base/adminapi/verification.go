package adminapi

import (
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
)

// VerificationCheck is what a Verification did.
type VerificationCheck string

const (
	// CheckRestore restores one txid from the store alone, and compares the checksum of its pages.
	CheckRestore VerificationCheck = "restore"
	// CheckPageSample reads some of the pages that a shared fork has changed. Its source restores the others.
	CheckPageSample VerificationCheck = "page_sample"
	// CheckObjects is any check that has found damaged objects. It has no txid.
	CheckObjects VerificationCheck = "objects"
	// CheckVerifyCall is a whole verify call, whose restores have records of their own.
	CheckVerifyCall VerificationCheck = "verify"
	// CheckVerifyRange is a verify call for the txids that its message names, and for the latest one.
	CheckVerifyRange VerificationCheck = "verify_range"
)

// VerificationPassed is the Result of a check without an error.
const VerificationPassed = "ok"

// Verification is one check of a tenant's backup.
type Verification struct {
	Time     time.Time         `json:"time"`
	Tenant   string            `json:"tenant"`
	TenantID chain.TenantID    `json:"tenant_id"`
	Node     string            `json:"node"`
	Check    VerificationCheck `json:"check"`
	// Requested is set if a client's call caused the check.
	Requested bool        `json:"requested"`
	Txid      *chain.Txid `json:"txid,omitempty"`
	// Checksum is the database checksum of Txid. A failed restore has none.
	Checksum chain.Checksum `json:"checksum,omitzero"`
	// Result is VerificationPassed or an error code.
	Result  string `json:"result"`
	Message string `json:"message,omitempty"`
}

// VerificationQuery selects verifications. An empty field selects all, and the times are inclusive.
type VerificationQuery struct {
	// Name selects every tenant that has had it.
	Name             string
	ID               chain.TenantID
	FromTime, ToTime *time.Time
}

// VerificationPage has verifications, oldest first. It may be short or empty and still have NextCursor.
type VerificationPage struct {
	Verifications List[Verification] `json:"verifications"`
	NextCursor    string             `json:"next_cursor,omitempty"`
	ReportGaps
}

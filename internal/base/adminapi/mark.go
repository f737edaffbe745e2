package adminapi

import (
	"regexp"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
)

// MarkPrefix precedes a mark's name after the @ of a database name.
const MarkPrefix = "mark:"

var markNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// ValidateMarkName returns failure.InvalidRequest unless a mark may have name.
func ValidateMarkName(name string) error {
	if !markNamePattern.MatchString(name) {
		return failure.Errorf(failure.InvalidRequest,
			"mark name %.140q is invalid: expected 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// MarkRequest gives a name to a point.
type MarkRequest struct {
	Name string `json:"name"`
	Point
	// ExpiresIn, if not empty, is the duration after which the mark is deleted.
	ExpiresIn string `json:"expires_in,omitempty"`
	// DryRun makes every check, and creates no mark.
	DryRun bool `json:"dry_run,omitempty"`
}

// Mark is a named point that stays restorable beyond retention.
type Mark struct {
	Name      string     `json:"name"`
	Receipt   Receipt    `json:"receipt"`
	CreatedAt time.Time  `json:"created_at"`
	ExpiresAt *time.Time `json:"expires_at,omitempty"`
	// Restorable is false if an object that the point needs is known to be damaged.
	Restorable bool `json:"restorable"`
}

// MarkList has every mark of a tenant, ordered by txid.
type MarkList struct {
	Marks []Mark `json:"marks"`
}

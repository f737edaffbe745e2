package adminapi

import (
	"errors"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/timestamp"
)

const (
	// DefaultForkCount is the TenantSettings.MaxForkCount that restores the default quota.
	DefaultForkCount = -1
	// MaxForkCount is the greatest TenantSettings.MaxForkCount. It bounds the size of a manifest.
	MaxForkCount = 5000
	maxSizeBytes = 1 << 50
)

// SettingNames are the fields of TenantSettings, and the query parameters that give them to an import.
var SettingNames = []string{"retention", "double_quoted_strings", "max_size_bytes", "max_fork_count", "block_writes", "delete_protection"}

// TenantSettings are the settings that are stored with a tenant. A request changes only the fields that it has.
type TenantSettings struct {
	// Retention is a duration in Go syntax. In a status it is empty while it is unknown, and then nothing expires.
	Retention string `json:"retention,omitempty"`
	// DoubleQuotedStrings makes SQLite take an unknown name in double quotes for a string.
	DoubleQuotedStrings *bool `json:"double_quoted_strings,omitempty"`
	// MaxSizeBytes is zero for no limit.
	MaxSizeBytes *int64 `json:"max_size_bytes,omitempty"`
	// MaxForkCount is absent from a status while the default quota applies.
	MaxForkCount     *int  `json:"max_fork_count,omitempty"`
	BlockWrites      *bool `json:"block_writes,omitempty"`
	DeleteProtection *bool `json:"delete_protection,omitempty"`
}

// Validate refuses a value that is out of range.
func (s TenantSettings) Validate() error {
	if _, err := s.ParseRetention(); err != nil {
		return err
	}
	if size := s.MaxSizeBytes; size != nil && (*size < 0 || *size > maxSizeBytes) {
		return failure.Errorf(failure.InvalidRequest, "max_size_bytes is %d, expected 0 for no limit, or up to %d", *size, int64(maxSizeBytes))
	}
	if count := s.MaxForkCount; count != nil && (*count < DefaultForkCount || *count > MaxForkCount) {
		return failure.Errorf(failure.InvalidRequest,
			"max_fork_count is %d, expected 0 to %d, or %d for the default", *count, MaxForkCount, DefaultForkCount)
	}
	return nil
}

// ParseRetention returns zero for an empty Retention.
func (s TenantSettings) ParseRetention() (time.Duration, error) {
	if s.Retention == "" {
		return 0, nil
	}
	period, err := timestamp.ParseRetention(s.Retention)
	if err == nil && period < time.Second {
		err = errors.New("expected a duration of at least 1s, such as 30d")
	}
	if err != nil {
		return 0, failure.Errorf(failure.InvalidRequest, "retention is %.100q, %w", s.Retention, err)
	}
	return period, nil
}

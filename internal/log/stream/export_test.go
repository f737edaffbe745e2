package stream

import "testing"

// SetTenantInlineBytes sets the size above which a tenant's records go to a segment.
func SetTenantInlineBytes(limit int) { maxTenantInlineBytes = limit }

// UseDefaultTenantInlineBytes applies the production limit until the test, which must not be parallel, ends.
func UseDefaultTenantInlineBytes(tb testing.TB) {
	previous := maxTenantInlineBytes
	SetTenantInlineBytes(defaultTenantInlineBytes)
	tb.Cleanup(func() { SetTenantInlineBytes(previous) })
}

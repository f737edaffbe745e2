package manifest

import "bilberry.dev/bilberry/internal/base/chain"

// AllowsDoubleQuotedStrings reports whether the live database takes an unknown name in double quotes for a string.
func (m *Manifest) AllowsDoubleQuotedStrings() bool { return m.StrictQuotesAfter == nil }

// RefusesDoubleQuotedStringsAt is false for a txid from before the refusal, whose views may have such strings.
func (m *Manifest) RefusesDoubleQuotedStringsAt(txid chain.Txid) bool {
	return m.StrictQuotesAfter != nil && txid > *m.StrictQuotesAfter
}

// SetDoubleQuotedStrings changes the setting of a tenant whose latest txid is head. A refusal needs format 5.
func (m *Manifest) SetDoubleQuotedStrings(isAllowed bool, head chain.Txid) {
	if isAllowed {
		m.StrictQuotesAfter = nil
	} else if m.StrictQuotesAfter == nil {
		m.StrictQuotesAfter = &head
	}
}

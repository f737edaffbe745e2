package manifest

import (
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// unknownField describes the first field of a decoded record that this release does not know. It is
// empty if there is none. Such a field may reference objects or restrict expiry, so the record may be
// read, but neither rewritten nor used to decide that something can be deleted.
type unknownField string

func (f unknownField) checkEmpty() error {
	if f == "" {
		return nil
	}
	return fmt.Errorf("%s: %w; only a node of that release may change the record", string(f), chain.ErrUnsupportedVersion)
}

// explainError keeps validationErr from counting as damage if the unknown field may make the record valid.
func (f unknownField) explainError(validationErr error) error {
	if err := f.checkEmpty(); err != nil {
		return fmt.Errorf("%w: %w", validationErr, err)
	}
	return validationErr
}

// CheckNoUnknownFields returns chain.ErrUnsupportedVersion if the stored form of m has an unknown field at any depth.
func (m *Manifest) CheckNoUnknownFields() error {
	if err := m.unknown.checkEmpty(); err != nil {
		return err
	}
	// Expiry moves generations from an archive into the manifest.
	for _, garbage := range m.Garbage {
		if err := CheckNoUnknownFields(garbage.Generations); err != nil {
			return err
		}
	}
	return CheckNoUnknownFields(m.Held)
}

// CheckNoUnknownFields returns chain.ErrUnsupportedVersion if the stored form of b has an unknown field.
func (b Binding) CheckNoUnknownFields() error { return b.unknown.checkEmpty() }

// CheckNoUnknownFields returns chain.ErrUnsupportedVersion if any of generations is from an archive with an unknown field.
func CheckNoUnknownFields(generations []Generation) error {
	for index := range generations {
		if err := generations[index].unknown.checkEmpty(); err != nil {
			return err
		}
	}
	return nil
}

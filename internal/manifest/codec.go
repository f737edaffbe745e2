package manifest

import (
	"encoding/json"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/chain"
)

// The magic numbers of a manifest, an archive and a name binding.
const (
	Magic        = "BBMF"
	ArchiveMagic = "BBMA"
	BindingMagic = "BBNM"
)

const (
	formatVersion = 1
	headerSize    = len(Magic) + 1
)

// Binding maps a name to its newest tenant.
type Binding struct {
	Name   string         `json:"name"`
	Tenant chain.TenantID `json:"tenant"`
}

// Encode validates m and returns its stored form.
func Encode(m *Manifest) ([]byte, error) {
	if err := m.Validate(); err != nil {
		return nil, err
	}
	return encodeEnvelope(Magic, m), nil
}

// Decode parses and validates the output of Encode.
func Decode(data []byte) (*Manifest, error) {
	m := new(Manifest)
	if err := decodeEnvelope(Magic, data, m); err != nil {
		return nil, err
	}
	if err := m.Validate(); err != nil {
		return nil, err
	}
	return m, nil
}

// EncodeArchive validates generations and returns their stored form.
func EncodeArchive(generations []Generation) ([]byte, error) {
	if err := validateGenerations(generations); err != nil {
		return nil, err
	}
	return encodeEnvelope(ArchiveMagic, generations), nil
}

// DecodeArchive parses and validates the output of EncodeArchive.
func DecodeArchive(data []byte) ([]Generation, error) {
	var generations []Generation
	if err := decodeEnvelope(ArchiveMagic, data, &generations); err != nil {
		return nil, err
	}
	if err := validateGenerations(generations); err != nil {
		return nil, err
	}
	return generations, nil
}

// EncodeBinding returns the stored form of binding.
func EncodeBinding(binding Binding) []byte { return encodeEnvelope(BindingMagic, binding) }

// DecodeBinding parses the output of EncodeBinding.
func DecodeBinding(data []byte) (Binding, error) {
	var binding Binding
	err := decodeEnvelope(BindingMagic, data, &binding)
	return binding, err
}

// Clone returns a deep copy of m.
func (m *Manifest) Clone() *Manifest {
	clone := new(Manifest)
	if err := json.Unmarshal(mustMarshal(m), clone); err != nil {
		panic(fmt.Sprintf("manifest does not round-trip through JSON: %v", err))
	}
	return clone
}

// mustMarshal encodes a type of this package, none of which has a value that JSON rejects.
func mustMarshal(value any) []byte {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", value, err))
	}
	return body
}

func encodeEnvelope(magic string, value any) []byte {
	data := append([]byte(magic), formatVersion)
	data = append(data, mustMarshal(value)...)
	return chain.HashBytes(data).Append(data)
}

func decodeEnvelope(magic string, data []byte, value any) error {
	bodyEnd := len(data) - chain.ChecksumSize
	switch {
	case bodyEnd < headerSize:
		return chain.ErrMalformed
	case string(data[:len(magic)]) != magic:
		return fmt.Errorf("magic number is %q, expected %q", data[:len(magic)], magic)
	case chain.DecodeChecksum(data[bodyEnd:]) != chain.HashBytes(data[:bodyEnd]):
		return errors.New("checksum mismatch")
	case data[len(magic)] != formatVersion:
		return fmt.Errorf("format version is %d, expected %d", data[len(magic)], formatVersion)
	}
	return json.Unmarshal(data[headerSize:bodyEnd], value)
}

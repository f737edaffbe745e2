package manifest

import (
	"encoding/json"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

var (
	manifestFormat = chain.Format{Name: "manifest", Magic: "BBMF", Version: 1}
	archiveFormat  = chain.Format{Name: "manifest archive", Magic: "BBMA", Version: 1}
	bindingFormat  = chain.Format{Name: "name binding", Magic: "BBNM", Version: 1}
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
	return encodeEnvelope(manifestFormat, m), nil
}

// Decode parses and validates the output of Encode.
func Decode(data []byte) (*Manifest, error) {
	m := new(Manifest)
	if err := decodeEnvelope(manifestFormat, data, m); err != nil {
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
	return encodeEnvelope(archiveFormat, generations), nil
}

// DecodeArchive parses and validates the output of EncodeArchive.
func DecodeArchive(data []byte) ([]Generation, error) {
	var generations []Generation
	if err := decodeEnvelope(archiveFormat, data, &generations); err != nil {
		return nil, err
	}
	if err := validateGenerations(generations); err != nil {
		return nil, err
	}
	return generations, nil
}

// EncodeBinding returns the stored form of binding.
func EncodeBinding(binding Binding) []byte { return encodeEnvelope(bindingFormat, binding) }

// DecodeBinding parses the output of EncodeBinding.
func DecodeBinding(data []byte) (Binding, error) {
	var binding Binding
	err := decodeEnvelope(bindingFormat, data, &binding)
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

func encodeEnvelope(format chain.Format, value any) []byte {
	return chain.AppendChecksum(append(format.EncodeHeader(), mustMarshal(value)...))
}

func decodeEnvelope(format chain.Format, data []byte, value any) error {
	body, err := format.DecodeEnvelope(data)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

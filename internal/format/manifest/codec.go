package manifest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
)

var (
	manifestFormat = chain.Format{Name: "manifest", Magic: "BBMF", Version: 1}
	archiveFormat  = chain.Format{Name: "manifest archive", Magic: "BBMA", Version: 1}
	bindingFormat  = chain.Format{Name: "name binding", Magic: "BBNM", Version: 1}
	// extendedManifestFormat has the body of manifestFormat. The first release refuses it.
	extendedManifestFormat = chain.Format{Name: "manifest", Magic: manifestFormat.Magic, Version: 0x80 | manifestFormat.Version}
	// layerManifestFormat has that body too. A release that cannot read layers refuses it.
	layerManifestFormat = chain.Format{Name: "manifest", Magic: manifestFormat.Magic, Version: 2}
	// sourceManifestFormat has that body too. A release that would resolve the times of a Source like others refuses it.
	sourceManifestFormat = chain.Format{Name: "manifest", Magic: manifestFormat.Magic, Version: 3}
)

// firstReleaseRetention is the default of the first release, which stores no retention.
const firstReleaseRetention = 720 * time.Hour

// Binding maps a name to its newest tenant.
type Binding struct {
	Name   string         `json:"name"`
	Tenant chain.TenantID `json:"tenant"`

	unknown unknownField
}

// Encode validates m and returns its stored form. It refuses a manifest that fails CheckNoUnknownFields.
func Encode(m *Manifest) ([]byte, error) {
	if err := cmp.Or(m.CheckNoUnknownFields(), m.Validate()); err != nil {
		return nil, err
	}
	return encodeEnvelope(m.selectFormat(), m), nil
}

// selectFormat excludes the first release, which drops unknown fields, from a manifest that
// would then forget its retired txids or expire history that an operator asked to keep.
func (m *Manifest) selectFormat() chain.Format {
	if m.Source != nil {
		return sourceManifestFormat
	}
	for _, generation := range m.Generations {
		if slices.ContainsFunc(generation.Segments, segment.Ref.IsLayer) {
			return layerManifestFormat
		}
	}
	if len(m.Gaps) > 0 || (m.Retention.IsExplicit && m.Retention.Period > firstReleaseRetention) {
		return extendedManifestFormat
	}
	return manifestFormat
}

// Decode parses and validates the output of Encode. It accepts unknown fields, so that a restore still works.
func Decode(data []byte) (_ *Manifest, err error) {
	m, format := new(Manifest), manifestFormat
	for _, other := range []chain.Format{extendedManifestFormat, layerManifestFormat, sourceManifestFormat} {
		if bytes.HasPrefix(data, other.EncodeHeader()) {
			format = other
		}
	}
	if m.unknown, err = decodeEnvelope(format, data, m); err != nil {
		return nil, err
	}
	if err := m.Validate(); err != nil {
		return nil, m.unknown.explainError(err)
	}
	return m, nil
}

// EncodeArchive validates generations and returns their stored form. It refuses any that fail CheckNoUnknownFields.
func EncodeArchive(generations []Generation) ([]byte, error) {
	if err := cmp.Or(CheckNoUnknownFields(generations), validateGenerations(generations)); err != nil {
		return nil, err
	}
	return encodeEnvelope(archiveFormat, generations), nil
}

// DecodeArchive parses and validates the output of EncodeArchive.
func DecodeArchive(data []byte) ([]Generation, error) {
	var generations []Generation
	unknown, err := decodeEnvelope(archiveFormat, data, &generations)
	if err != nil {
		return nil, err
	}
	if err := validateGenerations(generations); err != nil {
		return nil, unknown.explainError(err)
	}
	for index := range generations {
		generations[index].unknown = unknown
	}
	return generations, nil
}

// EncodeBinding returns the stored form of binding.
func EncodeBinding(binding Binding) []byte { return encodeEnvelope(bindingFormat, binding) }

// DecodeBinding parses the output of EncodeBinding.
func DecodeBinding(data []byte) (binding Binding, err error) {
	unknown, err := decodeEnvelope(bindingFormat, data, &binding)
	binding.unknown = unknown
	return binding, err
}

// Clone returns a deep copy of m.
func (m *Manifest) Clone() *Manifest {
	clone := &Manifest{unknown: m.unknown}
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

func decodeEnvelope[T any](format chain.Format, data []byte, value *T) (unknownField, error) {
	body, err := format.DecodeEnvelope(data)
	if err != nil {
		return "", err
	}
	strict := json.NewDecoder(bytes.NewReader(body))
	strict.DisallowUnknownFields()
	strictErr := strict.Decode(value)
	if strictErr == nil && strict.InputOffset() == int64(len(body)) {
		return "", nil
	}
	*value = *new(T)
	if err := json.Unmarshal(body, value); err != nil {
		// The checksum matches, so the store has not changed these bytes.
		return "", fmt.Errorf("%s is intact but does not parse: %w: %w", format.Name, err, chain.ErrUnsupportedVersion)
	}
	if strictErr == nil {
		return "", nil
	}
	return unknownField(format.Name + ": " + strictErr.Error()), nil
}

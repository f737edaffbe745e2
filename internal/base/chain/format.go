package chain

import (
	"errors"
	"fmt"
)

// FormatHeaderSize is the size in bytes of a Format's magic number and version.
const FormatHeaderSize = 5

// ErrUnsupportedVersion reports intact data of another format version. It is not damage.
var ErrUnsupportedVersion = errors.New("written by another release")

// Format identifies an encoding that starts with a 4-byte magic number and a version byte.
type Format struct {
	// Name appears in error messages.
	Name    string
	Magic   string
	Version byte
}

// EncodeHeader returns the magic number and the version in a new buffer.
func (f Format) EncodeHeader() []byte { return append([]byte(f.Magic), f.Version) }

// CheckHeader validates the first FormatHeaderSize bytes of encoded. The caller
// verifies their checksum first, so that damage never gives ErrUnsupportedVersion.
func (f Format) CheckHeader(encoded []byte) error {
	if magic := string(encoded[:len(f.Magic)]); magic != f.Magic {
		return fmt.Errorf("%s has magic number %q, expected %q", f.Name, magic, f.Magic)
	}
	if version := encoded[len(f.Magic)]; version != f.Version {
		return fmt.Errorf("unsupported %s format version %d, expected %d: %w", f.Name, version, f.Version, ErrUnsupportedVersion)
	}
	return nil
}

// AppendChecksum appends HashBytes of data to data.
func AppendChecksum(data []byte) []byte { return HashBytes(data).Append(data) }

// DecodeEnvelope validates the header and the trailing checksum of encoded, and returns the bytes between them.
func (f Format) DecodeEnvelope(encoded []byte) ([]byte, error) {
	end := len(encoded) - ChecksumSize
	if end < FormatHeaderSize || HashBytes(encoded[:end]) != DecodeChecksum(encoded[end:]) {
		return nil, fmt.Errorf("%s checksum does not match its %d bytes: %w", f.Name, len(encoded), ErrMalformed)
	}
	if err := f.CheckHeader(encoded); err != nil {
		return nil, err
	}
	return encoded[FormatHeaderSize:end], nil
}

package packcache

import (
	"bytes"
	"encoding/gob"
)

// location is a byte range of a pack.
type location struct {
	Key            string
	Offset, Length int64
}

type piece struct {
	Location location
	Data     []byte
}

// pieceList is sent in binary form: decoding it from JSON took a claimer longer than decoding the pieces.
type pieceList []piece

// MarshalBinary implements encoding.BinaryMarshaler.
func (l pieceList) MarshalBinary() ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode([]piece(l))
	return buffer.Bytes(), err
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *pieceList) UnmarshalBinary(data []byte) error {
	return gob.NewDecoder(bytes.NewReader(data)).Decode((*[]piece)(l))
}

package chain

import "encoding/binary"

// AppendUvarints appends each of values as an unsigned varint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendString appends the length of text as a varint, then its bytes.
func AppendString(buffer []byte, text string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(text))), text...)
}

// AppendPosition appends txid, time and page count as varints, then the checksum.
func AppendPosition(buffer []byte, position Position) []byte {
	return position.Checksum.Append(AppendUvarints(buffer, uint64(position.Txid), uint64(position.Time), uint64(position.PageCount)))
}

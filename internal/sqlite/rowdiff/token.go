package rowdiff

import (
	"encoding/base64"
	"encoding/binary"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// PageToken is the content of the cursor of an adminapi.DiffPage.
type PageToken struct {
	FromTxid, ToTxid chain.Txid
	Cursor           Cursor
}

// Encode returns t with a hash that binds it to subject, which names everything else that selects the pages.
// The hash detects mistakes. A forged token selects only rows of the same points.
func (t PageToken) Encode(subject string) string {
	location := uint64(t.Cursor.CellIndex) << 1
	if t.Cursor.IsInSecondState {
		location++
	}
	var data []byte
	for _, field := range []uint64{uint64(t.FromTxid), uint64(t.ToTxid), uint64(t.Cursor.TableIndex), uint64(t.Cursor.Page), location} {
		data = binary.AppendUvarint(data, field)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(data, chain.HashBytes(append([]byte(subject), data...)).Lo))
}

// Decode sets t from a result of Encode with the same subject.
func (t *PageToken) Decode(text, subject string) error {
	data, _ := base64.RawURLEncoding.DecodeString(text) // Encode detects every error.
	var fields [5]uint64
	for index := range fields {
		var size int
		fields[index], size = binary.Uvarint(data)
		data = data[max(size, 0):]
	}
	*t = PageToken{FromTxid: chain.Txid(fields[0]), ToTxid: chain.Txid(fields[1]), Cursor: Cursor{
		TableIndex: int(fields[2]), Page: uint32(fields[3]), CellIndex: int(fields[4] >> 1), IsInSecondState: fields[4]&1 != 0,
	}}
	if t.Encode(subject) != text {
		return failure.Errorf(failure.InvalidRequest,
			"cursor is %.100q, expected the next_cursor of a diff with the same tenant, table and format", text)
	}
	return nil
}

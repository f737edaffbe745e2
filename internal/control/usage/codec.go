package usage

import (
	"encoding/binary"
	"fmt"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

// An entry is the 16 bytes of its id, its name and account, each after a byte with its length, and numberCount varints.
const numberCount = 8

// The flags of an entry.
const (
	hasSizesFlag = 1 << iota
	isDeletedFlag
)

var errTruncatedEntry = fmt.Errorf("an entry of usage is truncated: %w", chain.ErrMalformed)

func encodeEntries(entries []entry) (data []byte) {
	for _, e := range entries {
		var flags int64
		var sizes adminapi.UsageSizes
		if e.Sizes != nil {
			if flags, sizes = hasSizesFlag, *e.Sizes; sizes.Deleted {
				flags |= isDeletedFlag
			}
		}
		data = append(data, e.ID[:]...)
		data = append(append(data, byte(len(e.Name))), e.Name...)
		data = append(append(data, byte(len(e.Account))), e.Account...)
		for _, number := range [numberCount]int64{
			int64(e.Time), int64(e.Epoch), e.Requests, e.Commits, e.RowsWritten, flags, sizes.DatabaseBytes, sizes.BackupBytes,
		} {
			data = binary.AppendUvarint(data, uint64(number))
		}
	}
	return data
}

// decodeEntries returns the entries of data for which isSelected is true.
func decodeEntries(data []byte, isSelected func(id chain.TenantID, name []byte) bool) (entries []entry, _ error) {
	for len(data) > 0 {
		var id chain.TenantID
		data = data[copy(id[:], data):]
		var names [2][]byte
		for index := range names {
			if len(data) == 0 || len(data) <= int(data[0]) {
				return nil, errTruncatedEntry
			}
			end := 1 + int(data[0])
			names[index], data = data[1:end], data[end:]
		}
		var numbers [numberCount]int64
		for index := range numbers {
			number, byteCount := binary.Uvarint(data)
			if byteCount <= 0 {
				return nil, errTruncatedEntry
			}
			numbers[index], data = int64(number), data[byteCount:]
		}
		if !isSelected(id, names[0]) {
			continue
		}
		decoded := entry{
			ID: id, Name: string(names[0]), Account: string(names[1]), Time: chain.Time(numbers[0]), Epoch: uint64(numbers[1]),
			Requests: numbers[2], Commits: numbers[3], RowsWritten: numbers[4],
		}
		if flags := numbers[5]; flags&hasSizesFlag != 0 {
			decoded.Sizes = &adminapi.UsageSizes{DatabaseBytes: numbers[6], BackupBytes: numbers[7], Deleted: flags&isDeletedFlag != 0}
		}
		entries = append(entries, decoded)
	}
	return entries, nil
}
